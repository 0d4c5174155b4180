"""After a restore, a job without `--restarts` starts again while its first execution still runs.

Steps: a backup is made while a job is queued, and then the job starts. The backup is restored while the
    agent of the job's node is paused, until 3 s after another node has registered. The control run has
    no pause.
Promise: STORE-7 (a restore kills what runs), JOB-9 (a run starts again only with `--restarts`, after its
    ranks are proven ended).
Expected: the job starts again only after its first execution has been killed, as a task does.
Got: both executions run at once, on two nodes, and write to the same files.
Cause: `end_restored_grants` in scheduler/nodes.py leaves a job that is queued in the backup as it is. No
    counterpart of `may_have_unlogged_attempts` makes it wait for the nodes that have not reported yet.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Result, poll_until, read_words, require_control, run_reproduction, wait_until

SCRIPT = "exec 9>> lock; flock -n 9 || echo 1 >> overlaps; echo $NODELEASE_NODE >> starts; sleep 200"


def check_executions(*, is_agent_paused):
    with start_site(3, store_count=1, policy={"urgent_headroom_nodes": 0}) as site:
        client = site.client
        blocking_job = client.submit_job(["sleep", "200"], nodes=3, walltime_s=200)
        wait_until(lambda: client.get_job(blocking_job.id).state == "running", "the first job ran")
        client.submit_job(["sh", "-c", SCRIPT], nodes=1, walltime_s=200)
        backup_path = site.create_backup()
        client.cancel_job(blocking_job.id)
        (node_name,) = wait_until(lambda: read_words("starts"), "the second job ran")
        site.stop_daemons(site.stores + site.schedulers + site.services)
        site.restore_member(site.stores[0], backup_path)
        if is_agent_paused:
            site.processes[node_name].send_signal(signal.SIGSTOP)
        site.start_daemons(site.stores + site.schedulers + site.services)
        wait_until(
            lambda: any(node.state == "free" for node in call_or_none(client.list_nodes) or []),
            "a node had registered",
        )
        poll_until(lambda: len(read_words("starts")) > 1, 3)
        site.processes[node_name].send_signal(signal.SIGCONT)
        poll_until(lambda: len(read_words("starts")) > 1, 10)
        has_overlap = bool(read_words("overlaps"))
        return Result(not has_overlap, f"the job has started on {read_words('starts')}, with {has_overlap=}")


def check_restore():
    require_control(check_executions(is_agent_paused=False))
    return check_executions(is_agent_paused=True)


run_reproduction(check_restore)
