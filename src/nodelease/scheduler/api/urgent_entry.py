"""The way of a new urgent request into the ledger, and the answer to one that overload keeps out."""

from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import UrgentRequest, UrgentSpec
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.owners.run_history import find_user_run
from nodelease.scheduler.service.overload_refusals import Refusal
from nodelease.scheduler.service.urgent_intake import Arrival

REASON = (
    "the scheduler is overloaded, and could not have served it by its deadline; no task was killed. "
    "Send it again with a new id"
)


async def wait_for_entry(call: Call, spec: UrgentSpec, sent_time_s: float) -> UrgentRequest | None:
    """Return the refusal, or None if the caller submits `spec` before it next suspends."""
    leader, user, refusals = call.leader, call.principal.user, call.leader.overload_refusals

    def is_known() -> bool:
        """Another copy of the call can be decided whenever this one waits."""
        run = find_user_run(call.scheduler.ledger, "urgent", spec.id, user)
        return run is not None or refusals.find_refusal(user, spec.id) is not None

    if not is_known():
        await refusals.load_refusals(call.replica.store_client)
        await call.replica.quorum_check.wait_for_quorum(call.now_s - sent_time_s)
    if not is_known():
        submit_time_s = min(sent_time_s, call.now_s)
        deadline_time_s = submit_time_s + spec.deadline_s
        arrival = Arrival(user, validate_name("id", spec.id), spec.nodes, spec.priority, deadline_time_s)
        if not await leader.urgent_intake.wait_for_turn(arrival) and not is_known():
            refusals.add_refusal(
                Refusal(
                    user, spec.id, spec.nodes, spec.walltime_s, submit_time_s, deadline_time_s, call.now_s
                )
            )
    return _build_answer(call, refusals.find_refusal(user, spec.id))


async def find_overload_refusal(call: Call) -> UrgentRequest | None:
    """Look up the `ID` or `ID@USER` of the path."""
    run_id, _, user = call.target.path_parameters["id"].partition("@")
    user, refusals = user or call.principal.user, call.leader.overload_refusals
    if not call.is_visible(user) or find_user_run(call.scheduler.ledger, "urgent", run_id, user):
        return None
    await refusals.load_refusals(call.replica.store_client)
    return _build_answer(call, refusals.find_refusal(user, run_id))


def _build_answer(call: Call, refusal: Refusal | None) -> UrgentRequest | None:
    if refusal is None:
        return None
    offset_s = call.view.unix_offset_s
    return UrgentRequest(
        id=refusal.id,
        user=refusal.user,
        state="refused",
        status="refused",
        requested_node_count=refusal.node_count,
        secured_node_count=0,
        nodes=[],
        argv=(),
        walltime_s=refusal.walltime_s,
        reason=REASON,
        submit_time=max(0.0, round(refusal.submit_time_s + offset_s, 3)),
        deadline_time=max(0.0, round(refusal.deadline_time_s + offset_s, 3)),
        start_time=None,
        end_time=round(refusal.end_time_s + offset_s, 3),
        ranks=[],
        is_loss_complete=True,
    )
