"""An extension during the walltime's notice makes a request succeed with a truncated checkpoint.

Steps: a request with `--signal USR1 --notice 17 --walltime 20` runs a script with a solver in the background.
    At USR1, the solver writes a checkpoint for 6 s, and the script cleans up for 2 s and exits. The user
    extends the request after the notice. The control run has no extension. There is no fault.
Promise: JOB-1 (the notice is time for the command to save its work), JOB-2 (an extension adds time).
Expected: the checkpoint is complete, as without the extension and as in release 0.4.0.
Got: the solver is killed after 2 s, and the request has `succeeded`.
Cause: `WithdrawWarning` in agent/supervisor/init.py ends the wait for every process that had the signal,
    also for one that is still in its handler.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = """
save() { for part in 1 2 3 4 5 6; do echo $part >> checkpoint; sleep 1; done; exit; }
(trap save USR1; while :; do sleep 0.1; done) &
trap 'sleep 2; exit 0' USR1
wait
"""


def check_checkpoint(is_extended):
    with start_cluster(1) as cluster:
        client = cluster.client
        options = {"signal_number": int(signal.SIGUSR1), "notice_s": 17, "walltime_s": 20}
        client.request_urgent(["sh", "-c", SCRIPT], id="scan", nodes=1, deadline_s=20, **options)
        wait_until(Path("checkpoint").exists, "the solver had its notice")
        if is_extended:
            client.extend_urgent("scan", 3600)
        state, parts = client.wait_for_urgent("scan", timeout_s=30).state, read_words("checkpoint")
        return Result(
            len(parts) == 6, f"the request is {state} with {len(parts)} of 6 parts of its checkpoint"
        )


def check_extension():
    require_control(check_checkpoint(is_extended=False))
    return check_checkpoint(is_extended=True)


run_reproduction(check_extension)
