"""After a walltime notice and an extension, a command's exit goes unreported while a helper process lives.

Steps: a request with `--signal USR1 --notice 17 --walltime 20` runs a script with a monitor in the
    background. Both handle USR1. After the notice, the user extends the request to an hour, and the script
    then exits with 0. In the control run the extension precedes the notice. There is no fault.
Promise: JOB-6 (a node whose command succeeds goes back at once), JOB-1. docs/containment.md: when the main
    process ends, whatever it has left behind is killed.
Expected: the request succeeds within seconds of the exit.
Got: it stays `running`, and keeps its node from pilots and other requests until the new walltime.
Cause: `Notice._signal_attempt` in agent/containment/notice.py makes the attempt await every process with a
    handler, also for a warning. Only a kill ends that wait, and an extension does not.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, poll_until, require_control, run_reproduction, start_cluster, wait_until

EXIT_TIMEOUT_S = 25
SCRIPT = """
(trap : USR1; while :; do sleep 1; done) &
trap 'touch notified' USR1
until test -e finish; do sleep 0.1; done
touch exited
"""


def check_exit(notice_s):
    with start_cluster(1) as cluster:
        client = cluster.client
        options = {"signal_number": int(signal.SIGUSR1), "notice_s": notice_s, "walltime_s": 20}
        client.request_urgent(["sh", "-c", SCRIPT], id="scan", nodes=1, deadline_s=20, **options)
        if notice_s > 1:
            wait_until(Path("notified").exists, "the command had its notice")
        client.extend_urgent("scan", 3600)
        Path("finish").touch()
        wait_until(Path("exited").exists, "the command exited")
        poll_until(lambda: client.get_urgent("scan").state != "running", EXIT_TIMEOUT_S)
        state = client.get_urgent("scan").state
        return Result(state == "succeeded", f"up to {EXIT_TIMEOUT_S} s after its exit the request is {state}")


def check_exit_after_notice():
    require_control(check_exit(1))
    return check_exit(17)


run_reproduction(check_exit_after_notice)
