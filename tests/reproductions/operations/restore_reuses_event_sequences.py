"""After a restore, `events --follow` and `events --after` silently skip new events.

Steps: the operator makes a backup, jobs run, and a reader of the event log reaches the newest event. The
    operator restores the backup and drains a node. The control is a drain before the restore.
Promise: DASH-1 (the event log never changes).
Expected: the reader gets the drain's event, or an error, as a reader with a result cursor does.
Got: it gets nothing, because the new events have sequence numbers that it has already seen.
Cause: scheduler/ledger.py raises `counters.epoch` to the generation's base, but not `counters.sequence`, and
    `list_events` in scheduler/api/history_routes.py accepts an `after` beyond the newest event.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction


def check_drain_event(site, after):
    site.client.drain_nodes("node1", reason="broken fan")
    site.client.resume_nodes("node1")
    process = site.run_cli("--json", "events", "--after", after, check=False)
    has_event = "broken fan" in process.stdout
    newest_sequence = site.client.list_events()[-1].sequence
    message = f"`events --after {after}` has exit code {process.returncode}, {has_event=}, {newest_sequence=}"
    return Result(has_event or "not_found" in process.stdout, message)


def check_restore():
    with start_site(1, store_count=1, policy={"urgent_headroom_nodes": 0}) as site:
        client, backup_path = site.client, site.create_backup()
        for _ in range(10):
            client.wait_for_job(client.submit_job(["true"], nodes=1, walltime_s=20).id, timeout_s=30)
        require_control(check_drain_event(site, client.list_events()[-1].sequence))
        after = client.list_events()[-1].sequence
        site.restore_backup(backup_path)
        return check_drain_event(site, after)


run_reproduction(check_restore)
