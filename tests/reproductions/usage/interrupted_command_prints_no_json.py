"""After Ctrl-C, `--json task submit --wait`, `task wait` and `pilot start --wait` print no JSON value.

Steps: each command gets SIGINT while it waits. The control run is `--json job submit --wait`.
Promise: CLI-2 (with --json, every command prints one JSON value on standard output, errors included).
Expected: one JSON value, as the control's {"error": "interrupted", ...}.
Got (0.4.0): exit code 130 and no output, so nothing says that the tasks or the pilot go on.
Cause: only cli/run_output.py:168 handles KeyboardInterrupt. Typer turns it into an exit code before
    cli/main.py:72.
"""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster
from usage._helpers import PILOT

CONTROL_COMMAND = "job submit --nodes 1 --walltime 5m --wait -- sleep 200"
COMMANDS = (
    f"task submit --pilot {PILOT} --wait -- sleep 200",
    f"task wait --pilot {PILOT}",
    "pilot start second --nodes 3 --min-nodes 3 --wait",
)


def has_json_after_interrupt(cluster, command):
    process = cluster.start_cli(
        "--json",
        *command.split(),
        stdout=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    time.sleep(4)
    require_setup(process.poll() is None, f"{command=} did not wait")
    process.send_signal(signal.SIGINT)
    try:
        json.loads(process.communicate(timeout=20)[0])
    except ValueError:
        return False
    return True


def check_output():
    with start_cluster(4) as cluster:
        cluster.start_pilot(PILOT, 1)
        require_setup(has_json_after_interrupt(cluster, CONTROL_COMMAND), "the control run printed no JSON")
        silent_commands = [command for command in COMMANDS if not has_json_after_interrupt(cluster, command)]
        return Result(not silent_commands, f"{len(silent_commands)} of 3 print no JSON: {silent_commands}")


run_reproduction(check_output)
