"""The only writer of `Node.state`: one table from a state and an event to the next state."""

from collections.abc import Callable
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from nodelease.protocol.errors import NodeleaseError
from nodelease.scheduler.entities import Node, Pilot, Run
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


class Event(Struct, frozen=True, gc=False):
    pass


class GrantNode(Event, frozen=True):
    state: Owned


class AmendGrant(Event, frozen=True):
    """Sends the grant again with a higher version."""

    end_time_s: float
    loan: Loan | None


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


def _start_reclaim(state: Granted, event: ReclaimNode) -> OwnershipState | None:
    if state.loan is not None or not state.owner.startswith("pilot:"):
        return None
    grant = (state.epoch, state.version, state.owner, state.boot_id, state.end_time_s, None)
    return Reclaiming(*grant, event.cause, event.kill_time_s)


def _withdraw_reclaim(state: Reclaiming, _: WithdrawReclaim) -> OwnershipState:
    return Owned(state.epoch, state.version, state.owner, state.boot_id, state.end_time_s, None)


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
    (Owned, ReclaimNode): _start_reclaim,
    (Owned, FenceNode): _start_epoch,
    (Reclaiming, AmendGrant): _amend_grant,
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


def apply_event(ledger: Ledger, node: Node, event: Event) -> None:
    """Change the node's state. The step's output stores it, and tells the node's agent and its pilot."""
    previous = node.state
    transition = TRANSITIONS.get((type(previous), type(event)))
    state = transition(previous, event) if transition else None
    if state is None:
        history = [entry for entry in ledger.transition_log if entry[1] == node.name]
        raise InvalidTransitionError(f"node {node.name!r} in {previous} got {event}, after {history=}")
    ledger.transition_log.append((ledger.now_s, node.name, event))
    node.state = state
    if type(event) in (AcceptProof, DiscardProof):
        ledger.availability.mark_node_dirty(node)
        return
    if state.epoch != previous.epoch:
        if node.offer is not None:
            ledger.rescind_offer(node)
        if isinstance(previous, Granted):
            _remove_from_owner(ledger, node, previous)
        if isinstance(state, Granted):
            ledger.owners[state.owner].nodes[node.name] = node
    ledger.mark_node_dirty(node)
    if isinstance(state, Granted) and state.loan is not None:
        track_loan(ledger, node, state)


def _remove_from_owner(ledger: Ledger, node: Node, grant: Granted) -> None:
    owner = ledger.owners[grant.owner]
    del owner.nodes[node.name]
    node.cost = None
    ledger.outbox.revoked_nodes[node.name] = grant.owner
    if (overdue_s := ledger.now_s - grant.end_time_s) > MIN_OVERDUE_S:
        ledger.outbox.overdue_s[node.name] = round(overdue_s, 3)
    if isinstance(owner, Pilot):
        ledger.mark_removed_grant(owner, node)
        if owner.loaned_nodes.pop(node.name, None):
            ledger.timers.cancel(f"loan/{node.name}")


def track_loan(ledger: Ledger, node: Node, grant: Granted) -> None:
    """Schedule the loan's return. Every other ownership ends with its owner, or by a reclaim."""
    if pilot := ledger.get_pilot_of(node):
        pilot.loaned_nodes[node.name] = node
        ledger.timers.set(
            f"loan/{node.name}", grant.end_time_s, lambda: fence_node(ledger, node, ledger.now_s)
        )


def grant_node(
    ledger: Ledger, node: Node, owner: Pilot | Run, epoch: int, end_time_s: float, loan_id: str | None = None
) -> None:
    loan = None if loan_id is None else Loan(loan_id, ledger.clock_id)
    state = Owned(epoch, 0, owner.owner, node.boot_id or "", min(end_time_s, node.leave_time_s), loan)
    if node.has_open_notice:
        record_notice_ends(ledger)
    apply_event(ledger, node, GrantNode(state))
    if isinstance(owner, Pilot) or owner.record.urgent is None:
        ledger.set_preferred_pilot(node, None)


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


def fence_node(
    ledger: Ledger, node: Node, kill_time_s: float, signal_number: int = SIGTERM, *, has_notice: bool = True
) -> None:
    """End the node's ownership. Its processes get SIGKILL at `kill_time_s`, and `signal_number` now."""
    if isinstance(node.state, Granted):
        kill_time_s = min(kill_time_s, node.state.end_time_s)
    if node.drain is not None and ledger.get_reclaimable_pilot(node):
        node.drain = replace(node.drain, kill_time_s=compute_drain_kill_time(ledger, node, node.drain))
        kill_time_s = min(kill_time_s, node.drain.kill_time_s)
    kill_time_s = max(kill_time_s, ledger.now_s)
    signal_time_s = ledger.now_s if has_notice else kill_time_s
    state = Fenced(ledger.get_fence_epoch(node), 0, signal_time_s, kill_time_s, signal_number)
    has_owner = node.owner is not None
    apply_event(ledger, node, FenceNode(state))
    if has_owner and kill_time_s > signal_time_s:
        open_notice(ledger, node)
    if node.demand_id is not None:
        ledger.handoffs[node.demand_id].await_report(node, ledger.step, ledger.now_s)


def resend_terms(ledger: Ledger, node: Node, end_time_s: float = 0.0) -> None:
    """Send the grant or the revocation of the current epoch again. `end_time_s` can extend a grant."""
    state = node.state
    if isinstance(state, Revoked):
        apply_event(ledger, node, AmendRevocation(state.kill_time_s))
    else:
        end_time_s = max(state.end_time_s, min(end_time_s, node.leave_time_s))
        apply_event(ledger, node, AmendGrant(end_time_s, state.loan))
