"""The endpoints that start or resize a pilot by a deadline. Both are answered like an urgent request."""

import functools
import secrets

from msgspec.structs import replace

from nodelease.api.authentication import require_user
from nodelease.api.endpoints import MAX_WAIT_S, Index, Wait
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.limits import validate_labels
from nodelease.protocol.resources import UrgentPilotSpec, UrgentRequest, UrgentResize
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.api.upgrade_checks import require_feature, require_spec_features
from nodelease.scheduler.api.urgent_answer import ANSWER_MARGIN_S, record_call, wait_for_answer
from nodelease.scheduler.api.urgent_entry import wait_for_entry
from nodelease.scheduler.entities import Run
from nodelease.scheduler.owners.run_history import find_user_run
from nodelease.scheduler.owners.urgent_pilots import create_request_spec, find_same_start


async def start_urgent_pilot(
    call: Call, body: UrgentPilotSpec, wait: Wait = MAX_WAIT_S, clock_id: Index | None = None
) -> UrgentRequest:
    validate_labels(body.labels)
    return await _request_nodes(call, body, wait, clock_id)


async def resize_urgent_pilot(
    call: Call, body: UrgentResize, wait: Wait = MAX_WAIT_S, clock_id: Index | None = None
) -> UrgentRequest:
    user = call.scheduler.get_pilot(body.name).record.user
    require_user(call.principal, user)
    call.principal = replace(call.principal, user=user)  # An administrator requests on behalf of that user.
    return await _request_nodes(call, body, wait, clock_id)


async def _request_nodes(
    call: Call, body: UrgentPilotSpec | UrgentResize, wait_s: float, clock_id: int | None
) -> UrgentRequest:
    if body.sent_cluster_time_s is None:
        body = replace(body, sent_cluster_time_s=call.now_s)
    if refusal := await wait_for_entry(call, create_request_spec(call.scheduler.ledger, body)):
        return replace(refusal, pilot=body.name)
    end_time_s = call.now_s + wait_s
    await _wait_for_same_start(call, body, end_time_s)
    if find_user_run(call.scheduler.ledger, "urgent", body.id, call.principal.user) is None:
        require_feature(call, "a pilot with a deadline", "service host")
        if isinstance(body, UrgentPilotSpec):
            require_spec_features(call, body)
    run = call.scheduler.request_pilot_nodes(
        body, call.principal, secrets.token_bytes(32), call.now_s, clock_id
    )
    is_replay = record_call(run, repr(body.sent_cluster_time_s))
    return replace(await wait_for_answer(call, run, max(0.0, end_time_s - call.now_s)), is_replay=is_replay)


async def _wait_for_same_start(call: Call, body: UrgentPilotSpec | UrgentResize, end_time_s: float) -> None:
    """Wait for the answer to an equal start with another id, because a pilot has one request at a time."""
    ledger, user = call.scheduler.ledger, call.principal.user
    answer_time_s = (body.sent_cluster_time_s or 0.0) + body.deadline_s - ANSWER_MARGIN_S

    def find_other_start() -> Run | None:
        is_recorded = find_user_run(ledger, "urgent", body.id, user) is not None
        return None if is_recorded else find_same_start(ledger, body, user)

    while (other := find_other_start()) and call.now_s < answer_time_s:
        if call.now_s >= end_time_s:
            raise UnavailableError(
                f"pilot {body.name!r} waits for the answer to {other.owner}; repeat the call"
            )
        timeout_s = (
            min(end_time_s, answer_time_s, max(other.deadline_time_s, call.now_s + ANSWER_MARGIN_S))
            - call.now_s
        )
        await call.wait_until(other.owner, functools.partial(_is_answered, call, other), timeout_s)


def _is_answered(call: Call, run: Run) -> bool:
    return run.pilot is None or run.pilot.find_unanswered_request(call.now_s) is not run
