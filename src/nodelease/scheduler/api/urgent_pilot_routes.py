"""The endpoints that start or resize a pilot by a deadline. Both are answered like an urgent request."""

import secrets

from msgspec.structs import replace

from nodelease.api.authentication import require_user
from nodelease.api.endpoints import MAX_WAIT_S, Index, Wait
from nodelease.protocol.limits import validate_labels
from nodelease.protocol.resources import UrgentPilotSpec, UrgentRequest, UrgentResize
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.api.upgrade_checks import require_feature, require_spec_features
from nodelease.scheduler.api.urgent_answer import record_call, wait_for_answer
from nodelease.scheduler.api.urgent_entry import wait_for_entry
from nodelease.scheduler.owners.run_history import find_user_run
from nodelease.scheduler.owners.urgent_pilots import create_request_spec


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
    if find_user_run(call.scheduler.ledger, "urgent", body.id, call.principal.user) is None:
        require_feature(call, "a pilot with a deadline", "service host")
        if isinstance(body, UrgentPilotSpec):
            require_spec_features(call, body)
    run = call.scheduler.request_pilot_nodes(
        body, call.principal, secrets.token_bytes(32), call.now_s, clock_id
    )
    is_replay = record_call(run, repr(body.sent_cluster_time_s))
    return replace(await wait_for_answer(call, run, wait_s), is_replay=is_replay)
