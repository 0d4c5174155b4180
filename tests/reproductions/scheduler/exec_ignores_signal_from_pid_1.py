"""`job exec` and `urgent exec` ignore a signal from process 1, such as systemd or the init of a container.

Steps: a shell that is process 1 of a new PID namespace starts `job exec ID -- sleep 15`, and sends it SIGTERM
    once the step runs. The control shell is not process 1. It needs root and `unshare`.
Promise: MPI-6 (`job exec` passes on signals).
Expected: the step is killed, and `job exec` exits with 143.
Got (0.4.0): the signal has no effect, and `job exec` exits with 0 after the whole 15 s.
Cause: `_forward_signals` takes every sender with pid 1 for the run's own init, also outside a run
    (launch/foreground.py:106).
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import wait_for_running_ranks
from support import CLI, Result, require_control, require_setup, run_reproduction, start_cluster

SCRIPT = """
rm -f started
"$@" job exec job -- sh -c 'touch started; exec sleep 15' &
until test -e started; do sleep 0.1; done
kill $!; wait $!; echo $?
"""


def signal_step(*prefix):
    process = subprocess.run(
        [*prefix, "sh", "-c", SCRIPT, "sh", *CLI], capture_output=True, text=True, timeout=90
    )
    require_setup(process.returncode == 0, f"the shell has failed: {process.stderr}")
    return Result(
        int(process.stdout) == 143, f"with {prefix=}, `job exec` exited with {process.stdout} after SIGTERM"
    )


def check_signal():
    with start_cluster(2) as cluster:
        cluster.client.submit_job(["sleep", "600"], id="job", nodes=1, walltime_s=600)
        wait_for_running_ranks(cluster.client.get_job, "job")
        require_control(signal_step())
        return signal_step("unshare", "--pid", "--fork", "--kill-child")


run_reproduction(check_signal)
