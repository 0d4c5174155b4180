"""After a restore, the purge of one task deletes all of the queue's files that are newer than the backup.

Steps: after a backup, 20 tasks finish, 5 more are queued, and the pilot stops. Two of the store's disks are
    lost. The operator restores the backup, sees that the tasks are missing, and then restores from the
    survivor's data directory, which step 1 of the first restore has moved away. In between, a user purges
    task 1 only. The control run restores from the survivor at once.
Promise: STORE-6, TASK-1, TASK-11.
Expected: the second restore has the 20 results and the 5 queued tasks.
Got: the queue never opens again, because its segment is gone.
Cause: `delete_unused` in pilot/log/segments.py deletes every file of an earlier term that the restored
    snapshot does not name, and so also those written after the backup. They are the only copy.
"""

import json
import re
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import (
    Result,
    TaskSpec,
    create_array,
    require_control,
    require_setup,
    run_reproduction,
    wait_until,
)


def run_pilot(site, queued_count):
    """Finish 20 tasks, and stop the pilot, which archives its queue."""
    former_paths = set(Path("archive").glob("tomo-*"))
    site.start_pilot("tomo", 1)
    site.client.submit_tasks("tomo", create_array(20, "head", "-c", "4000", "/dev/urandom"))
    site.client.wait_for_tasks("tomo", timeout_s=60)
    if queued_count:
        site.client.submit_tasks("tomo", [TaskSpec(command=("sleep", "900"))] * queued_count)
    site.client.stop_pilot("tomo")
    wait_until(lambda: set(Path("archive").glob("tomo-*")) - former_paths, "the queue was archived")
    site.client.wait_for_pilot_end("tomo", timeout_s=30)
    site.client.get_task_summary("tomo")


def check_restore(restores_backup):
    with start_site(1, slots=4) as site:
        run_pilot(site, 0)
        backup_path = site.create_backup()
        run_pilot(site, 5)
        site.stop_daemons(site.services + site.schedulers)
        site.stop_daemons(site.stores, signal.SIGKILL)
        survivor_path = site.get_data_directory("store1").rename(site.directory / "survivor")
        if restores_backup:
            site.restore_backup(backup_path)
            site.client.purge_tasks("tomo", [1])
            site.stop_daemons(site.stores, signal.SIGKILL)
        site.restore_backup(survivor_path)
        process = site.run_cli("--json", "task", "list", "--pilot", "tomo", check=False)
        if process.returncode:
            logs = "".join(path.read_text() for path in Path("data").glob("service*/pilot-*.log"))
            errors = re.findall(r"cannot read the segment tomo\S+", logs)
            require_setup(errors, f"`task list` has failed: {process.stdout[:200]}")
            return Result(False, f"`task list` has exit code {process.returncode}; the pilot {errors[0]}")
        task_count = len(json.loads(process.stdout))
        return Result(task_count == 45, f"with {restores_backup=}, the queue has {task_count=}")


def check_restores():
    require_control(check_restore(restores_backup=False))
    return check_restore(restores_backup=True)


run_reproduction(check_restores)
