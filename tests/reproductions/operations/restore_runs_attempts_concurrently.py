"""After a restore, two attempts of one task run at once, and both write to the published result.

Steps: a pilot has two busy nodes and a queued task with a result directory when `store backup` runs. The task
    then starts on node2. The operator restores the backup as docs/store.md says, in less than `node_lease_s`,
    and node1 becomes free. In the control run, the agents are restarted with the restore.
Promise: STORE-7 ("A restore kills what is running"), TASK-5, TASK-22.
Expected: the attempt on node2 is dead before the next one starts, and the result is from one attempt.
Got (0.4.0): the task runs on both nodes at once, as attempt 1 on each. They share one result directory, and
    the published result has the lines of both.
Cause: a new generation keeps each grant of the backup (scheduler/ledger.py:162 raises only the counter). The
    pilot ignores running attempts that its log lacks (pilot/dispatch/dispatcher.py:372-376), and renews their
    lease.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, TaskSpec, read_words, require_control, require_setup, run_reproduction, wait_until

BLOCKER_SCRIPT = "touch $NODELEASE_NODE.busy; until test -e $NODELEASE_NODE.release; do sleep 0.1; done"
WRITER_SCRIPT = """echo $NODELEASE_NODE >> starts
until test -e writer.release; do echo $NODELEASE_NODE >> $NODELEASE_RESULT_DIRECTORY/nodes; sleep 0.1; done"""
MAX_RESTORE_S = 22  # Three quarters of the default `node_lease_s`, below which a lease is renewed.


def check_restore(restarts_agents):
    with start_site(2) as site:
        client = site.client
        site.start_pilot("tomo", 2)
        client.submit_tasks("tomo", [("sh", "-c", BLOCKER_SCRIPT)] * 2)
        wait_until(lambda: len(list(Path().glob("*.busy"))) == 2, "both nodes were busy")
        [parent_id] = [id for id in (1, 2) if client.get_task("tomo", id).attempts[0].node == "node2"]
        writer = TaskSpec(command=("sh", "-c", WRITER_SCRIPT), after=(parent_id,))
        client.submit_tasks("tomo", [writer], result_directory="results")
        backup_path = site.create_backup()
        Path("node2.release").touch()
        wait_until(lambda: read_words("starts") == ["node2"], "task 3 had started on node2")
        started_at_s = time.monotonic()
        if restarts_agents:
            site.stop_daemons(site.nodes)
            site.start_daemons(site.nodes)
        site.restore_backup(backup_path)
        client.get_task_summary("tomo")
        restore_s = time.monotonic() - started_at_s
        require_setup(restore_s < MAX_RESTORE_S, f"{restore_s=:.0f} exceeds {MAX_RESTORE_S=}")
        Path("node1.release").touch()
        wait_until(lambda: len(read_words("starts")) == 2, "task 3 had started again", 60)
        time.sleep(2)
        Path("writer.release").touch()
        client.wait_for_tasks("tomo", timeout_s=30)
        writer_nodes = sorted(set(read_words("results/3/nodes")))
        return Result(len(writer_nodes) == 1, f"the published result of task 3 has {writer_nodes=}")


def check_concurrent_attempts():
    require_control(check_restore(restarts_agents=True))
    return check_restore(restarts_agents=False)


run_reproduction(check_concurrent_attempts)
