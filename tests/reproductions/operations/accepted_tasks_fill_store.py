"""The results of accepted tasks fill the store beyond its quota, and then every handoff stops.

Steps: a site has no `archive_directory`, which is the default, and `store_quota_mb = 16`. While the store is
    almost empty, one user submits an array of 13,000 tasks, each of which prints 4,000 random bytes to each
    stream. When no further task finishes, an urgent request asks for a free node. The control run has an
    `archive_directory`.
Promise: STORE-9 (above 60% of the quota "handoffs continue"), STORE-11, CALL-6.
Expected: the request is granted, and the user can purge the finished tasks.
Got (0.4.0): etcd reaches its own limit and rejects every write. No scheduler can lead, so the request,
    `status` and `task purge` end with `unavailable`. A higher quota with a restart of the daemons ends that.
Cause: only submissions check the store's usage (pilot/queue/submissions.py:187). The pilot goes on starting
    tasks and storing up to 8 KiB for each (pilot/log/segments.py:82), also in the ledger's reserve.
    store/maintenance.py:103 then frees nothing, because the data is live.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Client, Result, create_array, require_control, run_reproduction

TASK_COUNT = 13_000
SCRIPT = "head -c 4000 /dev/urandom; exec head -c 4000 /dev/urandom >&2"
STALL_TIMEOUT_S = 20


def wait_for_stall(client):
    """Return the number of succeeded tasks when all have succeeded, or none has for `STALL_TIMEOUT_S`."""
    succeeded_count, changed_at_s = 0, time.monotonic()
    while succeeded_count < TASK_COUNT and time.monotonic() < changed_at_s + STALL_TIMEOUT_S:
        summary = call_or_none(client.get_task_summary, "tomo")
        if summary and summary.counts["succeeded"] > succeeded_count:
            succeeded_count, changed_at_s = summary.counts["succeeded"], time.monotonic()
        time.sleep(0.5)
    return succeeded_count


def check_request(archive_directory):
    with start_site(2, slots=4, store_quota_mb=16, archive_directory=archive_directory) as site:
        site.start_pilot("tomo", 1, max_nodes=1)
        call_or_none(site.client.submit_tasks, "tomo", create_array(TASK_COUNT, "sh", "-c", SCRIPT))
        client = Client(site.client_config_path, timeout_s=10)
        succeeded_count = wait_for_stall(client)
        request = call_or_none(client.request_urgent, ["true"], nodes=1, deadline_s=20, walltime_s=10)
        answer = request.status if request else "unavailable"
        status = site.get_store_status()
        usage = max(member["used_bytes"] or 0 for member in status["members"]) / status["quota_bytes"]
        is_purged = call_or_none(client.purge_tasks, "tomo", None) is not None
        return Result(
            answer == "granted" and is_purged,
            f"with {succeeded_count=} and the store at {usage:.0%} of its "
            "quota, the request for a free node is "
            f"{answer}, and {is_purged=}",
        )


def check_full_store():
    require_control(check_request(archive_directory="archive"))
    return check_request(archive_directory=None)


run_reproduction(check_full_store)
