"""The way of a new urgent request into the ledger, and the answer to one that overload keeps out."""

from nodelease.protocol.errors import ExpiredError
from nodelease.protocol.identifiers import format_owner, validate_name
from nodelease.protocol.resources import UrgentRequest, UrgentSpec
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.owners.run_history import describe_summary, find_user_run
from nodelease.scheduler.records import RunSummary
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.overload_refusals import Refusal
from nodelease.scheduler.service.urgent_intake import Arrival

REASON = (
    "the scheduler is overloaded, and could not have served it by its deadline; no task was killed. "
    "Send it again with a new id"
)


def create_arrival(user: str, spec: UrgentSpec, now_s: float) -> Arrival:
    sent_time_s = now_s if spec.sent_cluster_time_s is None else min(spec.sent_cluster_time_s, now_s)
    run_id, deadline_time_s = validate_name("id", spec.id), sent_time_s + spec.deadline_s
    return Arrival(user, run_id, spec.nodes, spec.priority, deadline_time_s, sent_time_s, spec.walltime_s)


def _is_known(leader: Leader, arrival: Arrival) -> bool:
    """Another copy of a call can be decided whenever this one waits."""
    run = find_user_run(leader.scheduler.ledger, "urgent", arrival.id, arrival.user)
    return run is not None or leader.overload_refusals.find_refusal(arrival.user, arrival.id) is not None


def _find_summary(leader: Leader, arrival: Arrival) -> RunSummary | None:
    """`arrival` may be a retry of that ended run, which a refusal would contradict."""
    return leader.scheduler.ledger.run_summaries.get((format_owner("urgent", arrival.id), arrival.user))


def _find_refusal(leader: Leader, arrival: Arrival) -> Refusal | None:
    """A run takes precedence. A leader of release 0.5.0 reads no refusals, and can have granted a retry."""
    run = find_user_run(leader.scheduler.ledger, "urgent", arrival.id, arrival.user)
    return None if run else leader.overload_refusals.find_refusal(arrival.user, arrival.id)


async def wait_for_entry(call: Call, spec: UrgentSpec) -> UrgentRequest | None:
    """Return the refusal, or None if the caller submits `spec` before it next suspends."""
    leader, refusals = call.leader, call.leader.overload_refusals
    arrival = create_arrival(call.principal.user, spec, call.now_s)
    await refusals.load_refusals(call.replica.store_client)
    is_admitted = _is_known(leader, arrival) or await leader.urgent_intake.wait_for_turn(arrival)
    if not is_admitted and not _is_known(leader, arrival):
        if summary := _find_summary(leader, arrival):
            raise ExpiredError(f"{describe_summary(leader.scheduler.ledger, summary)}; use a new id")
        refusals.add_refusal(Refusal(arrival, call.now_s))
    refusal = _find_refusal(leader, arrival)
    return None if refusal is None else build_refusal_answer(refusal, call.view.unix_offset_s)


def screen_arrival(leader: Leader, arrival: Arrival) -> Refusal | None:
    """Refuse `arrival` now if `wait_for_entry` would do so at once. The refusals are loaded."""
    is_new = not _is_known(leader, arrival) and _find_summary(leader, arrival) is None
    if is_new and not leader.urgent_intake.announce_arrival(arrival):
        leader.overload_refusals.add_refusal(Refusal(arrival, leader.read_time_s()))
    return _find_refusal(leader, arrival)


async def find_overload_refusal(call: Call) -> UrgentRequest | None:
    """Look up the `ID` or `ID@USER` of the path."""
    run_id, _, user = call.target.path_parameters["id"].partition("@")
    user, refusals = user or call.principal.user, call.leader.overload_refusals
    if not call.is_visible(user) or find_user_run(call.scheduler.ledger, "urgent", run_id, user):
        return None
    await refusals.load_refusals(call.replica.store_client)
    refusal = refusals.find_refusal(user, run_id)
    return None if refusal is None else build_refusal_answer(refusal, call.view.unix_offset_s)


def build_refusal_answer(refusal: Refusal, unix_offset_s: float) -> UrgentRequest:
    arrival = refusal.arrival
    return UrgentRequest(
        id=arrival.id,
        user=arrival.user,
        state="refused",
        status="refused",
        requested_node_count=arrival.node_count,
        secured_node_count=0,
        nodes=[],
        argv=(),
        walltime_s=arrival.walltime_s,
        reason=REASON,
        submit_time=max(0.0, round(arrival.sent_time_s + unix_offset_s, 3)),
        deadline_time=max(0.0, round(arrival.deadline_time_s + unix_offset_s, 3)),
        start_time=None,
        end_time=round(refusal.end_time_s + unix_offset_s, 3),
        ranks=[],
        is_loss_complete=True,
    )
