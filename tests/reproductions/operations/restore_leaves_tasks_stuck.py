"""After a restore, tasks stay `running` for ever and never start, because of outcomes from before the
restore.

Steps: a stopped pilot has queued tasks when `store backup` runs. The pilot is started, and its tasks run.
    Every daemon is stopped, the agents too, and the backup is restored. The pilot is started again. In the
    control run, the agents' run directories are deleted as well, which the manual does not ask for.
Promise: STORE-7 (tasks run again after a restore), TASK-1, TASK-2.
Expected: every task runs again and succeeds.
Got (0.4.0): `task list` shows the tasks as `running`, but no process exists, and they never end.
Cause: a restore repeats task ids and attempt numbers. The agent's spool still has an unconfirmed outcome of
    each attempt, so agent/fence.py:385 drops the new `Launch` as a duplicate, without an answer:
    agent/outcome_delivery.py:29 ignores the epoch. The pilot discards that outcome for its unknown epoch
    (pilot/dispatch/dispatcher.py:412), and never asks the node again.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import (
    Result,
    create_array,
    poll_until,
    read_words,
    require_control,
    run_reproduction,
    wait_until,
)

TASK_COUNT = 4
SCRIPT = "echo $NODELEASE_TASK_ID >> starts; test -e restored || exec sleep 900"
END_TIMEOUT_S = 60  # Above `node_lease_s` plus `lease_margin_s`.


def check_restore(deletes_spools):
    with start_site(1, slots=TASK_COUNT) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.stop_pilot("tomo")
        client.wait_for_pilot_end("tomo", timeout_s=30)
        client.submit_tasks("tomo", create_array(TASK_COUNT, "sh", "-c", SCRIPT))
        backup_path = site.create_backup()
        site.start_pilot("tomo", 1)
        wait_until(lambda: len(read_words("starts")) == TASK_COUNT, "every task had started")
        site.stop_daemons(site.services)
        site.stop_daemons(site.processes)
        if deletes_spools:
            shutil.rmtree(site.get_data_directory("node1"))
        Path("starts").unlink()
        Path("restored").touch()
        site.start_daemons(site.nodes)
        site.restore_backup(backup_path)
        site.start_pilot("tomo", 1)
        poll_until(lambda: client.get_task_summary("tomo").counts["succeeded"] == TASK_COUNT, END_TIMEOUT_S)
        counts, start_count = client.get_task_summary("tomo").counts, len(read_words("starts"))
        return Result(counts["succeeded"] == TASK_COUNT, f"after the restore, {start_count=} and {counts=}")


def check_stale_outcomes():
    require_control(check_restore(deletes_spools=True))
    for _ in range(3):  # The confirmation of the outcomes can precede the launches.
        if not (result := check_restore(deletes_spools=False)).is_correct:
            break
    return result


run_reproduction(check_stale_outcomes)
