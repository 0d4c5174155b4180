"""The way of a new urgent request into the ledger, and the answer to one that overload keeps out."""

from nodelease.protocol.errors import ExpiredError, NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import format_owner, validate_name
from nodelease.protocol.resources import UrgentRequest, UrgentSpec
from nodelease.scheduler.accounting.budgets import select_account
from nodelease.scheduler.api.admission import FIXED_COST_S
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.owners.limits import check_urgent_limits
from nodelease.scheduler.owners.run_history import describe_summary, find_user_run
from nodelease.scheduler.records import RunSummary
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.overload_refusals import Refusal
from nodelease.scheduler.service.urgent_intake import Arrival

REASON = (
    "the scheduler is overloaded, and could not have served it by its deadline; no task was killed. "
    "Send it again with a new id"
)


def create_arrival(user: str, spec: UrgentSpec, now_s: float, command_cost_s: float = 0.0) -> Arrival:
    sent_time_s = now_s if spec.sent_cluster_time_s is None else min(spec.sent_cluster_time_s, now_s)
    run_id, deadline_time_s = validate_name("id", spec.id), sent_time_s + spec.deadline_s
    times_s = (deadline_time_s, sent_time_s, spec.walltime_s, command_cost_s)
    return Arrival(user, run_id, spec.nodes, spec.priority, *times_s)


def _is_known(leader: Leader, arrival: Arrival) -> bool:
    """Another copy of a call can be decided whenever this one waits."""
    run = find_user_run(leader.scheduler.ledger, "urgent", arrival.id, arrival.user)
    refusals = leader.overload_refusals
    return bool(run or refusals.find_refusal(*arrival.key)) or refusals.has_digest(*arrival.key)


def _is_permitted(call: Call, spec: UrgentSpec) -> bool:
    try:
        check_urgent_limits(call.scheduler.ledger, spec, call.principal)
        select_account(call.scheduler.ledger, spec.account, call.principal)
    except NodeleaseError:
        return False
    return True


def _can_refuse(leader: Leader, user: str) -> bool:
    """Return whether a refusal would stay final. A leader of release 0.5.0 reads none."""
    return leader.codec.node_sets.is_enabled and leader.overload_refusals.has_space(user)


def _require_no_digest(leader: Leader, user: str, run_id: str) -> None:
    run = find_user_run(leader.scheduler.ledger, "urgent", run_id, user)
    if run is None and leader.overload_refusals.has_digest(user, run_id):
        raise ExpiredError(
            f"urgent:{run_id} of user {user!r} was refused for overload, and its details are deleted; "
            "use a new id to run it"
        )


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
    user, intake = call.principal.user, leader.urgent_intake
    arrival = create_arrival(user, spec, call.now_s, call.command_cost_s)
    await refusals.load_refusals(call.replica.store_client)
    # A retry, or a request that its submission rejects, takes no turn from a new one.
    if is_admitted := _is_known(leader, arrival) or not (intake.can_enter(user) or _is_permitted(call, spec)):
        call.admission.charge_user(user, FIXED_COST_S)
    else:
        is_admitted = await intake.wait_for_turn(arrival)
        call.open_call.require_token()
    if not is_admitted and not _is_known(leader, arrival):
        if summary := _find_summary(leader, arrival):
            raise ExpiredError(f"{describe_summary(leader.scheduler.ledger, summary)}; use a new id")
        if not _can_refuse(leader, user):
            raise UnavailableError(
                f"the scheduler is overloaded, and can store no refusal for {user=}; retry later"
            )
        refusals.add_refusal(Refusal(arrival, call.now_s))
    if (refusal := _find_refusal(leader, arrival)) is None:
        _require_no_digest(leader, *arrival.key)
    return None if refusal is None else build_refusal_answer(refusal, call.view.unix_offset_s)


def screen_arrival(leader: Leader, arrival: Arrival) -> Refusal | None:
    """Refuse `arrival` now if `wait_for_entry` would do so at once. The refusals are loaded."""
    is_new = not _is_known(leader, arrival) and _find_summary(leader, arrival) is None
    if is_new and _can_refuse(leader, arrival.user) and not leader.urgent_intake.announce_arrival(arrival):
        leader.overload_refusals.add_refusal(Refusal(arrival, leader.read_time_s()))
    return _find_refusal(leader, arrival)


async def find_overload_refusal(call: Call) -> UrgentRequest | None:
    """Look up the `ID` or `ID@USER` of the path."""
    run_id, _, user = call.target.path_parameters["id"].partition("@")
    user, refusals = user or call.principal.user, call.leader.overload_refusals
    if not call.is_visible(user) or find_user_run(call.scheduler.ledger, "urgent", run_id, user):
        return None
    await refusals.load_refusals(call.replica.store_client)
    if (refusal := refusals.find_refusal(user, run_id)) is None:
        _require_no_digest(call.leader, user, run_id)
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
