"""`Executor()` raises in a read-only directory if its program has many arguments, as with `*.tif`.

Steps: a program with 2,000 file names in `sys.argv` submits one small call from a directory that it cannot
    write. The control has 10 names.
Promise: INT-4 (only calls above 16 KiB pass through `payload_directory`).
Expected: the call succeeds, as in 0.4.0 and 28bc089.
Got (ebbcec7): the constructor raises PermissionError for `.nodelease-call-...`.
Cause: `encode_arguments` in functions/caller_state.py writes a `sys.argv` above 16 KiB to that directory.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, get_last_line, require_control, run_reproduction, start_cluster

PROGRAM = """
from nodelease import Executor
with Executor("tomo") as executor:
    executor.submit(abs, -1).result(30)
"""


def check_program(argument_count):
    names = [f"scan{index:05}.tif" for index in range(argument_count)]
    command = ["setpriv", "--bounding-set=-dac_override", sys.executable, "-c", PROGRAM, *names]
    process = subprocess.run(command, cwd="scans", capture_output=True, text=True, timeout=60)
    exit_code = process.returncode
    return Result(exit_code == 0, f"the program has {exit_code=}: {get_last_line(process.stderr)}")


def check_arguments():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("scans").mkdir(mode=0o555)
        require_control(check_program(10))
        return check_program(2000)


run_reproduction(check_arguments)
