"""After the restore of an old backup, the restore of a newer one lacks most of its archived events.

Steps: the operator makes a backup, jobs run, and the operator makes another. The operator restores the older
    one by mistake, the site runs briefly, and the operator then restores the newer one. The control run
    restores only the newer one. A low `history_event_count` makes the log reach the archive sooner.
Promise: STORE-7, DASH-1 (`node history` names every owner, and the event log never changes).
Expected: `events` and `node history` have everything that they had at the newer backup.
Got: both silently omit the jobs between the backups, although the archive still has their files.
Cause: `list_segments` in scheduler/events/archive.py drops every segment whose term is below that of the
    previous one. One segment of the abandoned generation thus hides all later ones of the restored log.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction

JOB_COUNT = 15
POLICY = {"history_event_count": 10, "urgent_headroom_nodes": 0}


def run_jobs(site, prefix, job_count):
    for index in range(job_count):
        site.client.submit_job(["true"], nodes=1, walltime_s=20, id=f"{prefix}{index}")
        site.client.wait_for_job(f"{prefix}{index}", timeout_s=30)
    time.sleep(2)  # The leader archives once a second.


def read_history(site):
    sequences = {event.sequence for event in site.client.list_events(after=0, limit=1000)}
    return sequences, {each.owner for each in site.client.get_node_history("node1").ownerships}


def check_restore(restores_older_backup):
    with start_site(1, store_count=1, policy=POLICY) as site:
        site.run_cli("store", "backup", "older.db", "--config", site.config_path)
        run_jobs(site, "kept", JOB_COUNT)
        expected_sequences, expected_owners = read_history(site)
        newer_path = site.create_backup()
        if restores_older_backup:
            site.restore_backup(Path("older.db"))
            run_jobs(site, "undone", 7)
        site.restore_backup(newer_path)
        sequences, owners = read_history(site)
        return Result(
            expected_sequences <= sequences and expected_owners == owners,
            f"with {restores_older_backup=}, {len(expected_sequences - sequences)} of "
            f"{len(expected_sequences)} events and {len(expected_owners - owners)} of {len(expected_owners)} "
            f"owners are missing, and the further owners are {sorted(owners - expected_owners)}",
        )


def check_restores():
    require_control(check_restore(restores_older_backup=False))
    return check_restore(restores_older_backup=True)


run_reproduction(check_restores)
