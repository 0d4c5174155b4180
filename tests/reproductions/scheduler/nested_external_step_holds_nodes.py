"""A step from outside keeps a finished job's node until the walltime, if it has started a step itself.

Steps: a job's command exits with 0 after 4 s of a walltime of 25 s. Meanwhile its user runs
    `job exec ID -- nodelease exec -- sleep 600`, as from an interactive step. In a second run, another
    job runs `job exec ID -- sleep 600`. The control runs that plain step from outside any job.
Promise: JOB-6 (a node whose command succeeds goes back at once). docs/parallel.md: "A step from outside is
    killed on a node when the run's command ends there."
Expected: the job ends with its command.
Got: it stays `running`, and holds its node, until its walltime.
Cause: `StepClient.run` in launch/step_client.py derives `is_external` from the absence of
    NODELEASE_LAUNCH_SOCKET, which an external step and the ranks of other runs have too. launch/server.py
    then waits for the step.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    CLI,
    NO_HEADROOM,
    Result,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

WALLTIME_S, COMMAND_DURATION_S, MAX_DURATION_S = 25, 4, 12
SUBMIT = ("job", "submit", "--nodes", 1, "--walltime", WALLTIME_S)


def check_job(cluster, job_id, *step_arguments):
    run_cli(*SUBMIT, "--id", job_id, "--", "sleep", COMMAND_DURATION_S, check=True)
    wait_until(lambda: cluster.client.get_job(job_id).state == "running", f"job {job_id} ran")
    start_s = time.monotonic()
    cluster.start_cli(*step_arguments, "sh", "-c", f"touch {job_id}; exec sleep 600")
    wait_until(Path(job_id).exists, "the step started")
    wait_until(lambda: cluster.client.get_job(job_id).state != "running", f"job {job_id} ended", 40)
    duration_s = time.monotonic() - start_s
    return Result(
        duration_s < MAX_DURATION_S,
        f"job {job_id} has held its node for {duration_s:.0f} s with a command of {COMMAND_DURATION_S} s",
    )


def check_steps():
    with start_cluster(2, settings=[NO_HEADROOM]) as cluster:
        require_control(check_job(cluster, "plain", "job", "exec", "plain", "--"))
        results = [
            check_job(cluster, "nested", "job", "exec", "nested", "--", *CLI, "exec", "--"),
            check_job(cluster, "monitored", *SUBMIT, "--", *CLI, "job", "exec", "monitored", "--"),
        ]
        return Result(all(each.is_correct for each in results), "; ".join(each.message for each in results))


run_reproduction(check_steps)
