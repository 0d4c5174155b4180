"""A rank that exits with 0 during a scheduler outage is `lost` if its agent is restarted at any later time of
the outage.

Steps: the only scheduler gets SIGKILL. A job's command then exits with 0. 10 s later its agent is stopped
    with SIGTERM and started again, and then the scheduler is started. The control run restarts no agent.
Promise: JOB-5 (a rank that exited in time does not become `lost` by an agent's restart).
    journal/rank-results.md limits the exception to an agent and a leader that both die within 1 s of the
    exit.
Expected: the job succeeds, and its command runs once.
Got (0.4.0): the rank is lost, so with `--restarts 1` the command that had succeeded runs again.
Cause: a rank's exit code is only in the agent's memory (agent/fence.py:408). Unlike a task's outcome it is
    not spooled, also not at an orderly shutdown.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import kill_daemon, wait_for_running_ranks
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = "until test -e finish; do sleep 0.1; done; echo succeeded >> exits"


def run_job(*, restarts_agent):
    with start_cluster(3) as cluster:
        client = cluster.client
        client.submit_job(["sh", "-c", SCRIPT], id="job", nodes=1, walltime_s=600, restarts=1)
        node_name, leader_name = (
            wait_for_running_ranks(client.get_job, "job").nodes[0],
            client.get_status().leader,
        )
        kill_daemon(cluster, leader_name)
        Path("finish").touch()
        wait_until(lambda: read_words("exits"), "the command exited")
        time.sleep(10)
        if restarts_agent:
            os.kill(cluster.get_pid(node_name), signal.SIGTERM)
            wait_until(
                lambda: all(p["name"] != node_name for p in cluster.list_processes()), "the agent exited"
            )
            cluster.run_local("start", node_name)
        cluster.run_local("start", leader_name)
        job = client.wait_for_job("job", timeout_s=90)
        exit_count = len(read_words("exits"))
        return Result(
            job.state == "succeeded" and exit_count == 1,
            f"with {restarts_agent=}, the job is {job.state} with restart_count={job.restart_count}, "
            f"and its command has succeeded {exit_count} times",
        )


def check_exit_code():
    require_control(run_job(restarts_agent=False))
    return run_job(restarts_agent=True)


run_reproduction(check_exit_code)
