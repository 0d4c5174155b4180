"""After a restore, a task's rerun reuses the path of the undone attempt's output.

Steps: a task is queued at a backup, and then prints 100 kB. After the restore it runs again and prints
    other bytes.
Promise: STORE-7, and that saved output does not change.
Expected: the rerun has its own file.
Got (0.4.0): both attempts have one path, so each copy of their output replaces the other.
Cause: the path had only the attempt's id, which a restore repeats.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, create_array, require_setup, run_reproduction


def run_task(site):
    site.start_pilot("tomo", 1)
    require_setup(site.client.wait_for_tasks("tomo", timeout_s=90).counts["succeeded"], "the task failed")
    return site.client.read_task_logs("tomo", 1)


def check_restore():
    with start_site(1, store_count=1, timeouts={"heartbeat_interval_s": 2, "node_lease_s": 6}) as site:
        site.start_pilot("tomo", 1)
        site.client.stop_pilot("tomo")
        site.client.submit_tasks("tomo", create_array(1, "head", "-c", "100000", "/dev/urandom"))
        backup_path = site.create_backup()
        outputs = [run_task(site)]
        site.restore_backup(backup_path)
        outputs.append(run_task(site))
        saved = [path.read_bytes() for path in Path("output/tasks").glob("*/*.stdout")]
        return Result(sorted(saved) == sorted(outputs), f"two attempts have left {len(saved)} output files")


run_reproduction(check_restore)
