"""The grants and revocations that agents should have, as one `SetTerms` for the nodes that have the same."""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterable
from operator import attrgetter

from nodelease.protocol.node import Grant, Revoke
from nodelease.scheduler.agents.messages import SetTerms
from nodelease.scheduler.entities import Node, Pilot, Run, split_nodes
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.pilots import derive_credential
from nodelease.scheduler.owners.runs import add_run_terms, get_rank_state
from nodelease.scheduler.ownership.states import Decommission, Granted, Revoked

REFRESH_FRACTION = 0.05
MIN_REFRESHED_DURATION_S = 300.0

_get_terms_inputs = attrgetter("state", "sent_version", "demand_id", "drain")


def build_unsent_terms(ledger: Ledger, nodes: Iterable[Node]) -> list[SetTerms[str]]:
    """Return the terms that the reporting agents of `nodes` lack, and record them as sent."""
    groups: dict[Hashable, list[Node]] = defaultdict(list)
    for group in split_nodes([node for node in nodes if node.report is not None], _get_terms_inputs):
        if not group[0].needs_terms:
            continue
        state, run = group[0].state, ledger.runs.get(group[0].owner or "")
        if isinstance(state, Revoked) and isinstance(group[0].drain, Decommission):
            for node in group:
                groups[state, node.demand_id, _get_decommissioned_holder_id(node)].append(node)
        elif isinstance(state, Revoked):
            groups[state, group[0].demand_id] += group
        elif run is None or run.starting_rank_count == len(run.record.nodes):
            groups[state] += group
        else:
            for node in group:
                groups[state, get_rank_state(run, node)].append(node)
    terms = []
    for group in groups.values():
        record_sent_terms(ledger, group)
        state = group[0].state
        terms.append(
            _build_revoke(ledger, state, group)
            if isinstance(state, Revoked)
            else _build_grant(ledger, state, group)
        )
    return terms


def record_sent_terms(ledger: Ledger, nodes: list[Node]) -> None:
    """`nodes` have the same terms.

    The allowance for clock drift makes a distant end time early by up to 17 s a day, so it is sent again when
    it is near.
    """
    version, end_time_s = (nodes[0].state.epoch, nodes[0].state.version), nodes[0].end_time_s
    remaining_s = end_time_s - ledger.now_s
    is_distant = remaining_s > MIN_REFRESHED_DURATION_S
    refresh_time_s = end_time_s - REFRESH_FRACTION * remaining_s if is_distant else math.inf
    for node in nodes:
        node.sent_version, node.refresh_time_s = version, refresh_time_s


def _get_decommissioned_holder_id(node: Node) -> str:
    return holder.id if isinstance(node.drain, Decommission) and (holder := node.description.holder) else ""


def _build_revoke(ledger: Ledger, state: Revoked, nodes: list[Node]) -> SetTerms[str]:
    recipient = ledger.owners.get(nodes[0].demand_id or "")
    revoke = Revoke(
        state.epoch,
        min(state.signal_time_s, state.kill_time_s),
        state.kill_time_s,
        state.signal_number,
        _get_decommissioned_holder_id(nodes[0]),
        ledger.now_s,
        recipient.record.user if isinstance(recipient, Run) else "",
    )
    return SetTerms(revoke, [node.name for node in nodes])


def _build_grant(ledger: Ledger, state: Granted, nodes: list[Node]) -> SetTerms[str]:
    owner, end_time_s = ledger.owners[state.owner], state.end_time_s
    if state.loan is not None and state.loan.clock_id not in (None, ledger.clock_id):
        # Cluster time may have lost a part of an outage. The agent keeps the end that it has, if any.
        end_time_s = min(end_time_s, ledger.now_s)
    grant = Grant(
        state.epoch, state.version, "", state.owner, owner.record.user, end_time_s, state.loan is not None
    )
    grant.exact_signal_target = owner.record.spec.signal_target
    grant.signal_target = "main" if grant.exact_signal_target == "main" else "all"
    terms = SetTerms(grant, [node.name for node in nodes])
    if isinstance(owner, Pilot):
        grant.lease_until_s = ledger.now_s + ledger.timeouts.node_lease_s
        has_window = any(node.maintenance_time_s <= state.end_time_s for node in nodes)
        grant.replaces_end = state.loan is None and has_window
        grant.queue_id, grant.incarnation = owner.record.queue_id, owner.record.incarnation_number
        grant.notice_s, grant.signal_number = (
            owner.record.spec.get_end_notice_s(),
            owner.record.spec.signal_number,
        )
        terms.grants = [(node.granted_boot_id, derive_credential(owner, node), 0, math.inf) for node in nodes]
    else:
        add_run_terms(ledger, owner, nodes, terms, grant)
    return terms
