"""The only writer of `Node.state`: one table from a state and an event to the next state."""

import itertools
from collections.abc import Callable, Iterator
from operator import attrgetter
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from nodelease.protocol.errors import NodeleaseError
from nodelease.scheduler.accounting.meters import record_grant_ends, record_grant_start
from nodelease.scheduler.entities import Node, Pilot, Run, split_nodes
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.notices import open_notice, record_notice_ends
from nodelease.scheduler.ownership.states import (
    Clean,
    Drain,
    Fenced,
    Granted,
    Loan,
    Owned,
    OwnershipState,
    Reclaiming,
    Revoked,
)
from nodelease.scheduler.planning.demands import DRAIN

SIGTERM = 15
MIN_OVERDUE_S = 1.0  # A leader that runs ends an expired grant sooner.
MAX_LOGGED_NODE_COUNT = 100  # Of one transition, for the message of an error.


class Event(Struct, frozen=True, gc=False):
    pass


class GrantNode(Event, frozen=True):
    state: Owned


class AmendGrant(Event, frozen=True):
    """Sends the grant again with a higher version."""

    end_time_s: float
    loan: Loan | None


class AssignRequest(Event, frozen=True):
    """Sets `Owned.request`, which the agent does not know."""

    request: str | None


class MoveGrantEnd(Event, frozen=True):
    """The same for a maintenance window, which can also shorten the grant of a pilot's own node."""

    end_time_s: float


class ReclaimNode(Event, frozen=True):
    cause: str
    kill_time_s: float


class WithdrawReclaim(Event, frozen=True):
    pass


class FenceNode(Event, frozen=True):
    state: Fenced


class AmendRevocation(Event, frozen=True):
    """Sends the revocation again with a higher version."""

    kill_time_s: float


class AcceptProof(Event, frozen=True):
    epoch: int


class DiscardProof(Event, frozen=True):
    pass


class InvalidTransitionError(NodeleaseError):
    """A bug would have broken exclusive ownership. The leader stops before it stores or sends anything."""


def _start_epoch(state: OwnershipState, event: GrantNode | FenceNode) -> OwnershipState | None:
    return event.state if event.state.epoch > state.epoch else None


def _amend_grant(state: Owned | Reclaiming, event: AmendGrant) -> OwnershipState | None:
    if event.end_time_s < state.end_time_s:
        return None
    return replace(state, version=state.version + 1, end_time_s=event.end_time_s, loan=event.loan)


def _move_grant_end(state: Owned | Reclaiming, event: MoveGrantEnd) -> OwnershipState | None:
    if state.loan is not None or state.request is not None or not state.owner.startswith("pilot:"):
        return None
    return replace(state, version=state.version + 1, end_time_s=event.end_time_s)


def _assign_request(state: Owned, event: AssignRequest) -> OwnershipState | None:
    is_regular = state.loan is None and state.owner.startswith("pilot:")
    return replace(state, request=event.request) if is_regular else None


def _start_reclaim(state: Owned | Reclaiming, event: ReclaimNode) -> OwnershipState | None:
    if state.loan is not None or state.request is not None or not state.owner.startswith("pilot:"):
        return None
    grant = (state.epoch, state.version, state.owner, state.end_time_s, None)
    return Reclaiming(*grant, event.cause, event.kill_time_s)


def _withdraw_reclaim(state: Reclaiming, _: WithdrawReclaim) -> OwnershipState:
    return Owned(state.epoch, state.version, state.owner, state.end_time_s, None)


def _amend_revocation(state: Fenced | Clean, event: AmendRevocation) -> OwnershipState:
    return replace(state, version=state.version + 1, kill_time_s=min(state.kill_time_s, event.kill_time_s))


def _accept_proof(state: Fenced, event: AcceptProof) -> OwnershipState | None:
    if event.epoch != state.epoch:
        return None
    return Clean(state.epoch, state.version, state.signal_time_s, state.kill_time_s, state.signal_number)


def _discard_proof(state: Clean, _: DiscardProof) -> OwnershipState:
    return Fenced(state.epoch, state.version, state.signal_time_s, state.kill_time_s, state.signal_number)


# A missing row, or a function that returns None, is an invalid transition.
TRANSITIONS: dict[tuple[type, type], Callable[[Any, Any], OwnershipState | None]] = {
    (Owned, AmendGrant): _amend_grant,
    (Owned, AssignRequest): _assign_request,
    (Owned, MoveGrantEnd): _move_grant_end,
    (Owned, ReclaimNode): _start_reclaim,
    (Owned, FenceNode): _start_epoch,
    (Reclaiming, AmendGrant): _amend_grant,
    (Reclaiming, MoveGrantEnd): _move_grant_end,
    (Reclaiming, ReclaimNode): _start_reclaim,
    (Reclaiming, WithdrawReclaim): _withdraw_reclaim,
    (Reclaiming, FenceNode): _start_epoch,
    (Fenced, AmendRevocation): _amend_revocation,
    (Fenced, AcceptProof): _accept_proof,
    (Fenced, FenceNode): _start_epoch,
    (Clean, AmendRevocation): _amend_revocation,
    (Clean, DiscardProof): _discard_proof,
    (Clean, FenceNode): _start_epoch,
    (Clean, GrantNode): _start_epoch,
}


_get_state = attrgetter("state")
_get_epoch = attrgetter("state.epoch")
_get_demand_id = attrgetter("demand_id")
_get_end_limits = attrgetter("leave_time_s", "windows")
_get_state_and_limits = attrgetter("state", "leave_time_s", "windows")
_get_fence_inputs = attrgetter("state.owner", "state.end_time_s", "state.loan", "state.request", "drain")


def apply_event(ledger: Ledger, nodes: list[Node], event: Event) -> None:
    """Change the nodes' states. The step's output stores them, and tells their agents and their pilots."""
    for group in split_nodes(nodes, _get_state):
        _change_state(ledger, group, event)


def _change_state(ledger: Ledger, nodes: list[Node], event: Event) -> None:
    """`nodes` have equal states. For an event that starts an epoch, equal `_get_fence_inputs` suffice."""
    for previous, members in itertools.groupby(nodes, _get_state):
        transition = TRANSITIONS.get((type(previous), type(event)))
        if (state := transition(previous, event) if transition else None) is None:
            history = ledger.list_transitions(node := next(members))
            raise InvalidTransitionError(f"node {node.name!r} in {previous} got {event}, after {history=}")
    assert state is not None
    ledger.transition_log.append((ledger.now_s, event, nodes[:MAX_LOGGED_NODE_COUNT]))
    for node in nodes:
        node.state = state
    if type(event) in (AcceptProof, DiscardProof):
        ledger.availability.mark_nodes_dirty(nodes)
        return
    if state.epoch != previous.epoch:
        for node in nodes:
            if node.offer is not None:
                ledger.rescind_offer(node)
        if isinstance(previous, Granted):
            _remove_from_owner(ledger, nodes, previous)
        if isinstance(state, Granted):
            owned_nodes = ledger.owners[state.owner].nodes
            ledger.accounting.changed_owners[state.owner] = None
            for node in nodes:
                owned_nodes[node.name], node.granted_boot_id = node, node.boot_id or ""
    if state.request != previous.request:
        ledger.move_urgent_nodes(nodes, previous.request, state.request)
    ledger.mark_nodes_dirty(nodes)
    if isinstance(state, Granted) and state.loan is not None:
        track_loans(ledger, nodes, state)


def _remove_from_owner(ledger: Ledger, nodes: list[Node], grant: Granted) -> None:
    owner, revoked_nodes = ledger.owners[grant.owner], ledger.outbox.revoked_nodes
    ledger.accounting.changed_owners[grant.owner] = None
    for node in nodes:
        del owner.nodes[node.name]
        node.cost, revoked_nodes[node.name] = None, grant.owner
    if (overdue_s := ledger.now_s - grant.end_time_s) > MIN_OVERDUE_S:
        ledger.outbox.overdue_s |= {node.name: round(overdue_s, 3) for node in nodes}
    if isinstance(owner, Pilot):
        ledger.mark_removed_grants(owner, nodes)
        for node in nodes if grant.loan is not None else ():
            del owner.loaned_nodes[node.name]


def track_loans(ledger: Ledger, nodes: list[Node], grant: Granted) -> None:
    """Schedule the loans' return. Every other ownership ends with its owner, or by a reclaim."""
    if pilot := ledger.get_pilot_of(nodes[0]):
        pilot.loaned_nodes |= {node.name: node for node in nodes}
        state = nodes[0].state  # Each change of it has a timer of its own.
        ledger.timers.set(
            f"loans/{nodes[0].name}/{grant.epoch}/{grant.version}",
            grant.end_time_s,
            lambda: fence_nodes(ledger, [node for node in nodes if node.state == state], ledger.now_s),
        )


def grant_nodes(
    ledger: Ledger,
    nodes: list[Node],
    owner: Pilot | Run,
    epoch: int,
    end_time_s: float,
    loan_id: str | None = None,
    request: str | None = None,
) -> None:
    loan = None if loan_id is None else Loan(loan_id, ledger.clock_id)
    if ledger.notice_proof_times_s and any(node.has_open_notice for node in nodes):
        record_notice_ends(ledger)
    for group in split_nodes(nodes, _get_end_limits):
        _change_state(
            ledger,
            group,
            GrantNode(Owned(epoch, 0, owner.owner, min(end_time_s, group[0].end_limit_s), loan, request)),
        )
    if isinstance(owner, Pilot):
        record_grant_start(ledger, owner, epoch)
    if request is None and (isinstance(owner, Pilot) or owner.record.urgent is None):
        ledger.set_preferred_pilot(nodes, None)


def compute_drain_kill_time(ledger: Ledger, node: Node, drain: Drain) -> float:
    """Return `drain.kill_time_s`, postponed if no leader has sent the signal of the notice in time.

    A node is `Reclaiming` for a drain only if the grace was longer than its pilot's notice.
    """
    state, pilot = node.state, ledger.get_reclaimable_pilot(node)
    if (
        pilot
        and isinstance(state, Reclaiming)
        and (state.cause, state.kill_time_s) == (DRAIN.id, drain.kill_time_s)
    ):
        return max(drain.kill_time_s, min(ledger.now_s + pilot.record.spec.notice_s, node.leave_time_s))
    return drain.kill_time_s


def fence_nodes(
    ledger: Ledger,
    nodes: list[Node],
    kill_time_s: float,
    signal_number: int = SIGTERM,
    *,
    has_notice: bool = True,
) -> None:
    """End the nodes' ownership. Their processes get SIGKILL at `kill_time_s`, and `signal_number` now."""
    for group in _split_fenced_nodes(nodes):
        first_node, previous = group[0], group[0].state
        time_s = min(kill_time_s, previous.end_time_s) if previous.owner else kill_time_s
        if (drain := first_node.drain) is not None and ledger.get_reclaimable_pilot(first_node):
            drain = replace(drain, kill_time_s=compute_drain_kill_time(ledger, first_node, drain))
            time_s = min(time_s, drain.kill_time_s)
            for node in group:
                node.drain = drain
        time_s = max(time_s, ledger.now_s)
        signal_time_s = ledger.now_s if has_notice else time_s
        state = Fenced(
            ledger.get_fence_epoch(max(map(_get_epoch, group))), 0, signal_time_s, time_s, signal_number
        )
        if pilot := ledger.get_pilot_of(first_node):
            record_grant_ends(ledger, pilot, group)
        _change_state(ledger, group, FenceNode(state))
        for node in group if previous.owner and time_s > signal_time_s else ():
            open_notice(ledger, node)
    for group in split_nodes(nodes, _get_demand_id):
        if group[0].demand_id is not None:
            ledger.handoffs[group[0].demand_id].await_reports(group, ledger.step, ledger.now_s)


def _split_fenced_nodes(nodes: list[Node]) -> Iterator[list[Node]]:
    """Yield the sequences that get one `Fenced` state. The kill time of a drain depends on more inputs."""
    for group in split_nodes(nodes, _get_fence_inputs):
        yield from [group] if group[0].drain is None else split_nodes(group, _get_state_and_limits)


def resend_terms(ledger: Ledger, nodes: list[Node], end_time_s: float = 0.0) -> None:
    """Send the grant or the revocation of the current epoch again. `end_time_s` can extend a grant."""
    for group in split_nodes(nodes, _get_state_and_limits):
        if isinstance(state := group[0].state, Revoked):
            _change_state(ledger, group, AmendRevocation(state.kill_time_s))
        else:
            time_s = max(state.end_time_s, min(end_time_s, group[0].end_limit_s))
            _change_state(ledger, group, AmendGrant(time_s, state.loan))
