"""With `--json`, `job exec`, `urgent exec` and `exec` discard their standard input, and report success.

Steps: 6 bytes are piped into `nodelease --json job exec ID -- wc -c`. The control run has no `--json`.
Promise: MPI-6 (a step gets the caller's input), CLI-2 (`--json` selects the form of the output).
Expected: the step counts 6 bytes, or the call is rejected.
Got (0.4.0): {"exit_code": 0, "stdout": "0\\n"}. `-- sh -c 'cat > FILE'` would leave an empty file in the same
    way.
Cause: `_execute_step` passes b"" to `capture_step` (cli/exec.py:111).
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import wait_for_running_ranks
from support import Result, require_setup, run_cli, run_reproduction, start_cluster

ARGUMENTS = ("job", "exec", "job", "--", "wc", "-c")


def check_input():
    with start_cluster(2) as cluster:
        cluster.client.submit_job(["sleep", "600"], id="job", nodes=1, walltime_s=600)
        wait_for_running_ranks(cluster.client.get_job, "job")
        process = run_cli(*ARGUMENTS, stdin=None, input="hello\n", check=True)
        require_setup(process.stdout.strip() == "6", f"the control step printed {process.stdout!r}")
        process = run_cli("--json", *ARGUMENTS, stdin=None, input="hello\n")
        is_correct = process.returncode == 2 or json.loads(process.stdout)["stdout"].strip() == "6"
        return Result(
            is_correct, f"with 6 bytes of input, `--json job exec -- wc -c` printed {process.stdout}"
        )


run_reproduction(check_input)
