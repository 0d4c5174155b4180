"""An urgent script that exits with 0 is reported as `failed` if Slurm purges its job before the bridge's next
poll.

Steps: an urgent script runs for 5 s and exits with 0. The bridge is stopped while the script runs, and
    started again once Slurm has purged the job. That takes `MinJobAge`, which is 10 s here and 300 s by
    default, and up to 60 s more. In the control run the bridge is started again as soon as the job has ended.
Promises: JOB-1, a command's "exit code is reported"; OWN-14, a restart "may cost time, but never a right
    answer"; SLURM-7.
Expected: the request ends as `succeeded`, or in a state that claims no failure.
Got (0.4.0): it ends as `failed`, although the script ran to its end and exited with 0. With `MinJobAge=2`,
    which is below `poll_interval_s`, that also happened to 9 of 24 scripts without any fault.
Cause: the only source of the outcome is `squeue` (integrations/slurm/commands.py:96). transfers.py:78 reports
    a missing job as "unknown", which scheduler/batch_pool/transfers.py:75 records as `failed`.
"""

import signal
import subprocess

from _helpers import read_job, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, require_setup, wait_until


def is_purged(job_id):
    return subprocess.run(["scontrol", "show", "job", job_id], capture_output=True).returncode != 0


def read_outcome(waits_for_purge):
    with start_site(2, ["MinJobAge=10"], min_nodes=2) as site:
        site.wait_for_free_nodes(2)
        request = site.request_script(write_script("scan.sh", "sleep 5"), 1, deadline_s=30)
        require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
        site.slurm.stop_process("bridge", signal.SIGTERM)
        wait_until(lambda: read_job(request.batch_job_id)["JobState"] == "COMPLETED", "the job succeeded")
        if waits_for_purge:
            wait_until(lambda: is_purged(request.batch_job_id), "Slurm purged the job", 120)
        site.start_bridge()
        request = site.client.wait_for_urgent(request.id, timeout_s=60)
        return Result(request.state != "failed", f"the request is {request.state}: {request.reason}")


def check_outcome():
    require_control(read_outcome(waits_for_purge=False))
    return read_outcome(waits_for_purge=True)


run_slurm_reproduction(check_outcome)
