"""An urgent script that exits with 0 in time is `failed` if slurmctld is down until after its time limit.

Steps: slurmctld stops while a granted script runs. The script exits with 0, and slurmctld starts again after
    the job's end time. To be short, the administrator has first set an earlier end time with `scontrol`; a
    walltime of 60 s and an outage of 75 s give the same. In the control the end time is not moved.
Promise: JOB-5, "A rank that exited in time becomes neither timed_out by a report in transit nor lost".
Expected: the request is `succeeded`, as the wrapper has recorded in `output_directory/scripts/`.
Got (0063adee): it is `failed`, "job N: TIMEOUT (TimeLimit)".
Cause: integrations/slurm/transfers.py let the recorded success override only the job state FAILED.
"""

import signal
import time
from pathlib import Path

from _helpers import read_job, run_command, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, require_setup, wait_until

OUTAGE_S = 10


def run_script(*, is_limit_near):
    # A lower MessageTimeout only shortens the bridge's calls during the outage.
    with start_site(1, ["MessageTimeout=3"], min_nodes=1, poll_interval_s=1) as site:
        site.wait_for_free_nodes(1)
        script = write_script("scan.sh", "until [ -e end ]; do sleep 0.1; done", "touch finished")
        request = site.request_script(script, 1, 20)
        require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
        if is_limit_near:
            run_command("scontrol", "update", f"JobId={request.batch_job_id}", f"EndTime=now+{OUTAGE_S - 2}")
        end_time = int(read_job(request.batch_job_id)["EndTime"])
        site.slurm.stop_process("slurmctld", signal.SIGTERM)
        Path("end").touch()
        wait_until(Path("finished").exists, "the script finished")
        require_setup(time.time() < end_time - 1, f"the script has not finished before {end_time=}")
        time.sleep(OUTAGE_S)
        site.slurm.start_controller()
        request = site.client.wait_for_urgent(request.id, timeout_s=60)
        return Result(request.state == "succeeded", f"the request is {request.state}: {request.reason}")


def check_outcome():
    require_control(run_script(is_limit_near=False))
    return run_script(is_limit_near=True)


run_slurm_reproduction(check_outcome)
