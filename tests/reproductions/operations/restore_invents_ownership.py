"""After a restore, `node history` and `usage` give the time since the backup to the backup's owners.

Steps: a pilot has the node when the operator makes a backup. Its user stops it at once, and a job then has
    the node for 15 s. The operator restores the backup. The control is the same queries before the restore.
Promise: DASH-1 (`node history` names every owner), DASH-5 (node time is exact).
Expected: the history says that the log does not cover the job's time, and the pilot is not charged for it.
Got: it names the pilot as the owner while the job ran, and `usage` charges the pilot until the restore.
Cause: `end_restored_grants` in scheduler/nodes.py records an ordinary `lost` event at the time of the
    restore, and scheduler/events/history.py has no notion of the gap that precedes it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Result, require_control, run_reproduction

JOB_DURATION_S = 15


def check_history(client, job_time, max_node_s):
    node_s = sum(usage.node_s for usage in client.get_usage().allocations if usage.pilot)
    history = call_or_none(client.get_node_history, "node1", at=job_time)
    owner = history and history.owner
    return Result(
        owner != "pilot:tomo" and node_s <= max_node_s,
        f"the history has {owner=} while the job ran, and the pilot has {node_s=:.1f} of {max_node_s=:.1f}",
    )


def check_restore():
    with start_site(1, store_count=1, policy={"urgent_headroom_nodes": 0}) as site:
        client, started_at_s = site.client, time.monotonic()
        site.start_pilot("tomo", 1)
        backup_path = site.create_backup()
        client.stop_pilot("tomo")
        client.wait_for_pilot_end("tomo", timeout_s=30)
        max_node_s = time.monotonic() - started_at_s
        client.submit_job(["sleep", str(JOB_DURATION_S)], nodes=1, walltime_s=60, id="next")
        client.wait_for_job("next", timeout_s=60)
        job_time = time.time() - JOB_DURATION_S / 2
        require_control(check_history(client, job_time, max_node_s))
        site.restore_backup(backup_path)
        return check_history(client, job_time, max_node_s)


run_reproduction(check_restore)
