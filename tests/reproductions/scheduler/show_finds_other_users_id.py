"""`urgent show ID` does not say `not_found` for a request that was never recorded, if another user has that
id.

Steps: one user's request "scan-1" succeeds. A second user, who has sent no request, looks up "scan-1", as
    after an `unavailable` answer. That is repeated once the first request has left the history
    (`history_record_count = 2`). The control looks up an id that nobody has.
Promise: URG-2 (`not_found` means that the request was never recorded), URG-11 (each user has their own ids).
Expected: `not_found` both times.
Got (0.4.0): first `forbidden`, and then `expired` with "state='succeeded'", which is the other user's
    outcome.
Cause: `get_run` falls back to other users' runs and summaries for every role
    (scheduler/owners/run_history.py:46-54).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import NodeleaseError, NotFoundError


def look_up_request(client, request_id):
    try:
        return Result(False, f"the state is {client.get_urgent(request_id).state}")
    except NodeleaseError as error:
        return Result(type(error) is NotFoundError, f"{type(error).__name__}: {str(error)[:80]}")


def run_request(client, request_id):
    client.request_urgent(["true"], id=request_id, nodes=1, deadline_s=20, walltime_s=20)
    client.wait_for_urgent(request_id, timeout_s=30)


def check_lookup():
    with start_cluster(2, settings=["policy.history_record_count=2"]) as cluster:
        second_client = create_user_client(cluster, "nobody")
        run_request(cluster.client, "scan-1")
        require_control(look_up_request(second_client, "unused"))
        results = [look_up_request(second_client, "scan-1")]
        for request_id in ("scan-2", "scan-3"):
            run_request(cluster.client, request_id)
        results.append(look_up_request(second_client, "scan-1"))
        return Result(
            all(result.is_correct for result in results), "; ".join(result.message for result in results)
        )


run_reproduction(check_lookup)
