"""An urgent script that changes its Slurm job's name or comment is `failed` while it runs and succeeds.

Steps: a granted script runs `scontrol update JobId=$SLURM_JOB_ID Comment=...`, or `JobName=...`, as scripts
    do to show their sample or progress; every job of nodelease has the same name. It exits with 0 some
    seconds later. No fault is needed. The control changes nothing.
Promises: SLURM-5, and the truth of a run's outcome (JOB-5); SEC-3, because the ended request no longer counts
    against the quota. `urgent release` no longer cancels the job either.
Expected: the request is `running` until the script ends, and then `succeeded`.
Got (0063adee): it is `failed`, "the batch system no longer lists job N", while that job is running.
Cause: integrations/slurm/commands.py:132 lists jobs by name, and transfers.py:212 also requires the comment
    of a job whose id is recorded. The job's user can change both.
"""

import time
from pathlib import Path

from _helpers import read_job, run_slurm_reproduction, start_site, wait_for_job_end, write_script
from support import Result, require_control, require_setup, wait_until

POLL_INTERVAL_S = 1


def run_script(site, command):
    site.wait_for_free_nodes(1)
    for name in ("granted", "updated", "end"):
        Path(name).unlink(missing_ok=True)
    script = write_script(
        "scan.sh",
        "until [ -e granted ]; do sleep 0.1; done",
        f"{command} && touch updated",
        "until [ -e end ]; do sleep 0.1; done",
    )
    request = site.request_script(script, 1, 30)
    require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
    Path("granted").touch()
    wait_until(Path("updated").exists, "the script updated its job")
    time.sleep(4 * POLL_INTERVAL_S)
    early_state, job_state = (
        site.client.get_urgent(request.id).state,
        read_job(request.batch_job_id)["JobState"],
    )
    Path("end").touch()
    require_setup(wait_for_job_end(request.batch_job_id)[0] == "COMPLETED", "the script has failed")
    request = site.client.wait_for_urgent(request.id, timeout_s=30)
    return Result(
        (early_state, request.state) == ("running", "succeeded"),
        f"{command.split()[-1]}: {early_state} while {job_state}, then {request.state}: {request.reason}",
    )


def check_outcomes():
    with start_site(3, min_nodes=3, poll_interval_s=POLL_INTERVAL_S) as site:
        require_control(run_script(site, "true"))
        fields = ("Comment=half", "JobName=sample7")
        results = [run_script(site, f"scontrol update JobId=$SLURM_JOB_ID {field}") for field in fields]
        errors = [result.message for result in results if not result.is_correct]
        return Result(not errors, f"{len(errors)} of 2 scripts have a false outcome {errors}")


run_slurm_reproduction(check_outcomes)
