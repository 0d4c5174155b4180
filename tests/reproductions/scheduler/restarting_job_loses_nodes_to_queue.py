"""A job that restarts after a lost node is overtaken by a later job of lower priority, which takes its nodes.

Steps: on 6 nodes, a job with `--restarts 1` and priority 10 runs on 4. Its last rank needs over 1 s to exit
    after SIGTERM. A job of priority 0 for 2 nodes and one hour waits, because 1 node is the headroom. The
    agent of rank 0 gets SIGKILL and is started again. In the control run no other job waits.
Promise: JOB-9 (a restarting job goes to the head of the queue), JOB-10 (no later entry delays the head).
Expected: the first job starts again within seconds, and the second one keeps waiting.
Got (0.4.0): the second job starts on the first one's nodes, and the restart is planned one hour later.
Cause: `_advance_run` frees the nodes at once (scheduler/owners/supervision.py:183), but the run becomes a
    demand only when its last rank is proven ended (scheduler/owners/run_ends.py:53). Plans in between give
    its nodes away.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import kill_daemon, wait_for_running_ranks
from support import (
    Result,
    poll_until,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

SCRIPT = 'test "$NODELEASE_RANK" = 3 && trap "" TERM; sleep 3000'


def restart_job(*, has_waiting_job):
    with start_cluster(6, settings=["policy.urgent_headroom_nodes=1"]) as cluster:
        client = cluster.client
        client.submit_job(["sh", "-c", SCRIPT], id="first", nodes=4, walltime_s=3600, restarts=1, priority=10)
        node_name = wait_for_running_ranks(client.get_job, "first").nodes[0]
        if has_waiting_job:
            client.submit_job(["sleep", "3000"], id="second", nodes=2, walltime_s=3600)
            time.sleep(1)
            require_setup(client.get_job("second").state == "queued", "the second job did not wait")
        kill_daemon(cluster, node_name)
        cluster.run_local("start", node_name)
        wait_until(lambda: client.get_job("first").restart_count == 1, "the first job was queued again", 60)
        poll_until(lambda: client.get_job("first").state == "running", 20)
        job = client.get_job("first")
        delay_s = (job.planned_start_time or time.time()) - time.time()
        states = {other.id: other.state for other in client.list_jobs()}
        return Result(
            job.state == "running",
            f"after the loss of a node: {states}; the restart is due in {delay_s:.0f} s",
        )


def check_restart_order():
    require_control(restart_job(has_waiting_job=False))
    return restart_job(has_waiting_job=True)


run_reproduction(check_restart_order)
