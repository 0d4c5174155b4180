"""A `--once` run whose command exited with 0 in time is `failed` if the scheduler is down until after the
walltime.

Steps: three `--once` jobs run on 4 nodes each, with a walltime of 15 s. The only scheduler gets SIGKILL, and
    the commands then exit with 0. The scheduler is started again 1 s after the walltime. In the control run
    it is started at once.
Promise: MPI-5 (a `--once` run ends with its command's exit code), JOB-5 (no `timed_out` by a report in
    transit), OWN-14 (a restart never costs a right answer).
Expected: all jobs succeed.
Got (0.4.0): jobs are `failed` with "node N on ...: timed out", although rank 0 is shown as `exited` with code
    0.
Cause: the nodes that run no command report `end_time`. Unless the first node's report happens to arrive
    first, `_close_rank` records that as the first failure (scheduler/owners/supervision.py:153-156), and
    `_describe_failures` then disregards the exit code (scheduler/owners/run_ends.py:101-104).
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import describe_ranks, kill_daemon, wait_for_running_ranks
from support import (
    Result,
    read_words,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

JOB_IDS = ("first", "second", "third")
OUTAGE_COUNT = 3
SCRIPT = "until test -e finish; do sleep 0.1; done; echo exiting >> exits; exit 0"


def run_jobs(*, outlasts_walltime):
    with start_cluster(14) as cluster:
        client, walltime_s = cluster.client, 15 if outlasts_walltime else 60
        for job_id in JOB_IDS:
            client.submit_job(["sh", "-c", SCRIPT], id=job_id, nodes=4, walltime_s=walltime_s, is_once=True)
        end_times = [wait_for_running_ranks(client.get_job, job_id).end_time for job_id in JOB_IDS]
        leader_name = client.get_status().leader
        kill_daemon(cluster, leader_name)
        Path("finish").touch()
        wait_until(lambda: len(read_words("exits")) == len(JOB_IDS), "the commands exited")
        require_setup(min(end_times) - time.time() > 5, "a command exited near the walltime")
        if outlasts_walltime:
            time.sleep(max(end_times) + 1 - time.time())
        cluster.run_local("start", leader_name)
        jobs = [client.wait_for_job(job_id, timeout_s=90) for job_id in JOB_IDS]
        failures = [(job.reason, describe_ranks(job)) for job in jobs if job.state != "succeeded"]
        return Result(
            not failures,
            f"{len(failures)} of {len(jobs)} jobs whose command exited with 0 have failed {failures[:1]}",
        )


def check_job_results():
    require_control(run_jobs(outlasts_walltime=False))
    for _ in range(OUTAGE_COUNT):  # The order in which the agents reconnect varies.
        if not (result := run_jobs(outlasts_walltime=True)).is_correct:
            break
    return result


run_reproduction(check_job_results)
