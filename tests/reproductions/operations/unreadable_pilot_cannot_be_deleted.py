"""A pilot that has lost an archived file restarts forever, and can be neither stopped nor deleted.

Steps: a pilot's results move to `archive_directory`. That file and its copy are lost, and the operator
    restores a backup with an empty copy, as docs/store.md describes. The user starts the pilot, asks for its
    tasks, stops it, and deletes it with force. In the control run, the file is not lost.
Promise: STORE-6 (each recovery procedure works as written), TASK-11.
Expected: the call's error names the file, and the deletion frees the pilot's name.
Got: the error lists only closed connections. The pilot stays `stopping`, so the deletion is refused.
Cause: only a process that has read its queue ends a stop, in `apply_renewal` in scheduler/owners/pilots.py.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import archive_results, call_or_none, start_site
from support import Client, Result, poll_until, require_control, run_reproduction

from nodelease.protocol.errors import NodeleaseError


def has_summary_or_cause(site):
    """A call that ends between two processes has only their closed connections to report."""
    try:
        with Client(site.client_config_path, timeout_s=3) as client:
            client.get_task_summary("tomo")
    except NodeleaseError as error:
        return "cannot read the segment" in str(error)
    return True


def check_deletion(is_lost):
    with start_site(1, slots=4, store_count=1) as site:
        archive_results(site, "tomo")
        backup_path = site.create_backup()
        if is_lost:
            shutil.rmtree(copy_path := Path(f"{backup_path}.archive"))
            copy_path.mkdir()
            for path in Path("archive").glob("tomo-*"):
                path.unlink()
        site.restore_backup(backup_path)
        site.client.start_pilot("tomo", 1)
        has_answer = poll_until(lambda: has_summary_or_cause(site), 90)
        site.client.stop_pilot("tomo")

        def is_deleted():
            call_or_none(site.client.delete_pilot, "tomo", force=True)
            return call_or_none(site.client.list_pilots) == []

        is_gone = bool(poll_until(is_deleted, 90))
        return Result(has_answer and is_gone, f"with {is_lost=}, the pilot {has_answer=} and {is_gone=}")


def check_deletions():
    require_control(check_deletion(is_lost=False))
    return check_deletion(is_lost=True)


run_reproduction(check_deletions)
