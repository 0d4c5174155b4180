"""A new store shows the archived events of the former one instead of its own.

Steps: jobs run on a trial site. The operator stops it, empties every daemon's data directory, and creates the
    store again with `--new-cluster`. Other jobs run. The control run also deletes the archived events. A low
    `history_event_count` makes the log reach the archive sooner.
Promise: DASH-1 (`node history` names every owner, and the event log never changes).
Expected: the log has the new jobs only, or the scheduler refuses the foreign archive.
Got: as the new events are archived, `events` replaces them by those of the former store.
Cause: a segment's name does not identify its store, and `list_segments` in scheduler/events/archive.py
    prefers the highest term, which is the former store's.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction

JOB_COUNT = 15
POLICY = {"history_event_count": 10, "urgent_headroom_nodes": 0}


def run_jobs(site, prefix):
    for index in range(JOB_COUNT):
        site.client.submit_job(["true"], nodes=1, walltime_s=20, id=f"{prefix}{index}")
        site.client.wait_for_job(f"{prefix}{index}", timeout_s=30)
    time.sleep(2)  # The leader archives once a second.


def check_new_store(keeps_archive):
    with start_site(1, store_count=1, policy=POLICY) as site:
        site.stop_daemons(site.schedulers)  # Any restart raises the term.
        site.start_daemons(site.schedulers)
        run_jobs(site, "former")
        site.stop_daemons(site.processes)
        for path in (*Path("data").iterdir(), *([] if keeps_archive else [Path("archive/events")])):
            shutil.rmtree(path)
        site.start_daemon("store1", "--new-cluster")
        site.start_cluster()
        run_jobs(site, "new")
        owners = {event.owner or "" for event in site.client.list_events(after=0, limit=1000)}
        new_count, former_count = (sum(name in owner for owner in owners) for name in ("new", "former"))
        message = f"after {JOB_COUNT} new jobs, the log has {new_count=} and {former_count=}"
        return Result((new_count, former_count) == (JOB_COUNT, 0), message)


def check_new_stores():
    require_control(check_new_store(keeps_archive=False))
    return check_new_store(keeps_archive=True)


run_reproduction(check_new_stores)
