"""A pilot's decisions toward the scheduler: renewals, offers, releases and counter-proposals."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import assert_never

from nodelease.allocation.workload import Progress, Workload, is_useful_size
from nodelease.config import Policy, Timeouts
from nodelease.protocol.allocation import (
    Accept,
    Allocation,
    AllocationDelta,
    LeaseRenewed,
    NodeGrant,
    Offer,
    OfferOutcome,
    PilotFenced,
    PilotToScheduler,
    Propose,
    Release,
    ReleaseReason,
    Renew,
    SchedulerToPilot,
)
from nodelease.protocol.clock import PeerClock
from nodelease.protocol.message import LeaderAnnouncement
from nodelease.protocol.node import NodeSize
from nodelease.protocol.resources import MAX_NODE_COUNT

# A replacement is proposed if it loses less than this fraction of the reclaimed node's loss.
PROPOSAL_LOSS_FRACTION = 0.8
MIN_PROPOSAL_GAIN_SLOT_S = 0.1
LAST_PROPOSAL_LEAD_S = 1.5  # Before the signal.
NEEDED_TIME_LEAD_S = 1.0  # Before `needed_time_s`, because the estimated cluster time lags.
FAULTY_NODE_DECLINE_S = 30.0


class Negotiator:
    """Every `now_s` is the local clock. `take_messages` returns what to send to the leader.

    `workload` is None while the pilot recovers. The lease is renewed meanwhile, and no node is released.
    """

    def __init__(self, timeouts: Timeouts, policy: Policy) -> None:
        self.workload: Workload | None = None
        # Gets an offer and the nodes that the demand fills. Returns those to accept, or None to defer.
        self.review_offer: Callable[[Offer, list[str]], list[str] | None] = lambda _, nodes: nodes
        self.allocation: Allocation | None = None
        self.grants: dict[str, NodeGrant] = {}  # Without the nodes that are being released.
        self.grants_version = 0  # Rises with each change of `grants`.
        self.clock_offset_s = 0.0  # Cluster time minus the local clock.
        self.lease_renewed_at_s = -math.inf  # When the latest confirmed `Renew` was sent.
        self.node_sizes: list[NodeSize] = []  # Of the latest `LeaseRenewed`.
        self.is_fenced = False
        self.is_idle = False
        self.is_store_unreachable = False  # The lease then expires, so that the pilot moves to another host.
        self.open_submission_count = 0  # Of the calls that may still add tasks.
        self._timeouts = timeouts
        self.policy = policy
        self._cluster_clock = PeerClock()
        self._messages: list[PilotToScheduler] = []
        self._reclaimed_nodes: set[str] = set()
        self._evaluation_times_s: dict[str, float] = {}  # When each reclaim is next compared; cluster time.
        self._releases: dict[str, tuple[int, ReleaseReason, str]] = {}  # With the epoch and the detail.
        self._release_sent_at_s: dict[str, float] = {}  # By node: the time of its latest `Release`.
        self._declined_until_s: dict[str, float] = {}  # By node that was released as faulty.
        self._released_sizes: dict[str, NodeSize] = {}  # An offer has only the names of its nodes.
        self._pending_accepts: dict[str, Accept] = {}
        self._answered_offer_ids: set[str] = set()
        self._first_tick_s: float | None = None
        self._next_renewal_s = -math.inf
        self._reported_demand = (0, False, list[NodeSize](), 0)  # As `_get_demand` returns it.
        self._needs_all_costs = True
        self._attached_version = (0, 0)  # Of the latest `Allocation` whose attachment it has reported.

    def is_releasing(self, node: str) -> bool:
        """Return whether `node` is given up, and the scheduler has not revoked it yet."""
        return node in self._releases

    def take_messages(self) -> list[PilotToScheduler]:
        messages, self._messages = self._messages, []
        return messages

    def handle_message(self, message: SchedulerToPilot, now_s: float) -> None:
        match message:
            case LeaderAnnouncement():
                self._cluster_clock = PeerClock()
                self._needs_all_costs = True
                self._resend_state(now_s)
            case Allocation():
                if self.allocation is None or message.version >= self.allocation.version:
                    self._record_cluster_time(message.cluster_time_s, now_s)
                    self._apply_allocation(message)
                    # It answers the hello, so node leases can be renewed even if no `LeaseRenewed` follows.
                    if self._first_tick_s is not None:
                        self.lease_renewed_at_s = max(self.lease_renewed_at_s, self._first_tick_s)
            case AllocationDelta():
                if self.allocation is not None and self.allocation.version == message.base_version:
                    self.handle_message(message.apply_to(self.allocation), now_s)
            case OfferOutcome():
                self._pending_accepts.pop(message.offer_id, None)
            case LeaseRenewed():
                self._record_cluster_time(message.cluster_time_s, now_s)
                self.lease_renewed_at_s = max(self.lease_renewed_at_s, message.clock_s)
                self.node_sizes = message.node_sizes
            case PilotFenced():
                self.is_fenced = True
            case _:
                assert_never(message)

    def negotiate(self, now_s: float) -> None:
        """Answer offers and reclaims. Call it after the workload has seen `grants`, and after outcomes."""
        allocation, workload = self.allocation, self.workload
        if allocation is None or workload is None or allocation.phase != "active":
            return
        is_awaited = allocation.awaits_attachment and allocation.version != self._attached_version
        if is_awaited and not any(self._iterate_unattached_nodes(workload)):
            self._attached_version = allocation.version
            self._renew_lease(now_s)
        if self._reclaimed_nodes:
            drained = [
                node
                for node in self._reclaimed_nodes
                if workload.get_idle_time_s(node) is not None
                and self.grants[node].needed_time_s <= now_s + self.clock_offset_s + NEEDED_TIME_LEAD_S
            ]
            self._release_nodes(drained, "drained", now_s)
            self._propose_replacements(workload, allocation.spec.notice_s, now_s)
        for offer in allocation.offers:
            if offer.id not in self._answered_offer_ids:
                nodes = self.review_offer(offer, self._select_offered_nodes(workload, offer, now_s))
                if nodes is None:
                    continue
                accept = Accept(offer.id, nodes)
                self._answered_offer_ids.add(offer.id)
                self._pending_accepts[offer.id] = accept
                self._messages.append(accept)

    def handle_tick(self, now_s: float) -> None:
        """The first call must precede the pilot's hello."""
        if self._first_tick_s is None:
            self._first_tick_s = now_s
        if now_s >= self._next_renewal_s:
            self._resend_state(now_s)
            self._release_unused_nodes(now_s)
            self._withdraw_releases()  # Last, because the workload has not seen the nodes that it adds.
        elif self._get_demand(self._get_progress()) != self._reported_demand:
            self._renew_lease(now_s)

    def _iterate_unattached_nodes(self, workload: Workload) -> Iterator[str]:
        grants = self.allocation.nodes if self.allocation and self.allocation.awaits_attachment else ()
        return (grant.node for grant in grants if grant.is_urgent and not workload.is_attached(grant.node))

    def _record_cluster_time(self, cluster_time_s: float, now_s: float) -> None:
        self._cluster_clock.record_reading(cluster_time_s, now_s)
        self.clock_offset_s = self._cluster_clock.convert_time(now_s) - now_s

    def _apply_allocation(self, allocation: Allocation) -> None:
        self.allocation = allocation
        grants = {grant.node: grant for grant in allocation.nodes}
        self._releases = {
            node: release
            for node, release in self._releases.items()
            if node in grants and grants[node].epoch == release[0]
        }
        self.grants = {node: grant for node, grant in grants.items() if node not in self._releases}
        self.grants_version += 1
        self._reclaimed_nodes = {
            node for node, grant in self.grants.items() if grant.reclaim_time_s is not None
        }
        self._evaluation_times_s = {
            node: self._evaluation_times_s.get(node, -math.inf) for node in sorted(self._reclaimed_nodes)
        }
        self._answered_offer_ids &= {offer.id for offer in allocation.offers}

    def _resend_state(self, now_s: float) -> None:
        """Renew the lease and repeat every unanswered message."""
        self._next_renewal_s = now_s + self._timeouts.pilot_renewal_interval_s
        self._renew_lease(now_s)
        self._messages += self._pending_accepts.values()
        nodes_by_cause: dict[tuple[ReleaseReason, str], dict[str, int]] = defaultdict(dict)
        needed_nodes = self._find_needed_nodes()
        for node, (epoch, reason, detail) in self._releases.items():
            if node not in needed_nodes:
                nodes_by_cause[reason, detail][node], self._release_sent_at_s[node] = epoch, now_s
        self._messages += [Release(nodes, *cause) for cause, nodes in nodes_by_cause.items()]

    def _find_needed_nodes(self) -> set[str]:
        """Return the nodes whose release for idleness is still open, although the backlog could use them."""
        nodes = [node for node, (_, reason, _) in self._releases.items() if reason == "idle"]
        if not nodes or self._get_desired_node_count() <= len(self.grants):
            return set()
        required_sizes = self._get_progress().required_sizes
        return {node for node in nodes if is_useful_size(self._released_sizes[node], required_sizes)}

    def _withdraw_releases(self) -> None:
        """Use needed nodes again whose release the leader has withheld, as it does for a reservation.

        It must have answered a `Renew` that followed the last `Release`. One in transit would kill tasks.
        """
        nodes = [n for n in self._find_needed_nodes() if self._release_sent_at_s[n] < self.lease_renewed_at_s]
        if nodes and self.allocation is not None:
            for node in nodes:
                del self._releases[node]
            self._apply_allocation(self.allocation)

    def _get_demand(self, progress: Progress) -> tuple[int, bool, list[NodeSize], int]:
        """Return the part of a `Renew` whose change is sent at once."""
        seal_id = self._get_confirmed_seal_id()
        return (self._get_desired_node_count(), progress.is_settled, progress.required_sizes, seal_id)

    def _get_confirmed_seal_id(self) -> int:
        """The recovery of `workload` has fenced the earlier incarnations, so only this one can add tasks."""
        if self.allocation is None or self.workload is None or self.open_submission_count:
            return 0
        return self.allocation.seal_id

    def _renew_lease(self, now_s: float) -> None:
        if self.is_store_unreachable:
            return
        progress = self._get_progress()
        self._reported_demand = self._get_demand(progress)
        desired_node_count = self._reported_demand[0]
        renew = Renew(
            now_s, desired_node_count, is_idle=self.is_idle, accepts_deltas=True, **progress._asdict()
        )
        if self.workload is not None:
            renew.allocation_version = self.allocation.version if self.allocation else None
            renew.seal_id = self._get_confirmed_seal_id()
            renew.unattached_nodes = list(self._iterate_unattached_nodes(self.workload))
            renew.losses = self.workload.take_losses()
            nodes = self.workload.take_changed_nodes()
            if self._needs_all_costs:
                nodes, self._needs_all_costs = set(self.grants), False
            renew.costs = [
                self.workload.get_cost(node, self.clock_offset_s)
                for node in sorted(nodes)
                if node in self.grants
            ]
        self._messages.append(renew)

    def get_end_margin_s(self, *, is_loan: bool) -> float:
        """Return the time from the first signal until the end of the walltime, or a loan's return time."""
        notice_s = self.allocation.spec.get_end_notice_s() if self.allocation else 0.0
        return notice_s + (self._timeouts.return_margin_s if is_loan else 0.0)

    def _get_progress(self) -> Progress:
        return Progress({}, False, 0.0, 0.0) if self.workload is None else self.workload.get_progress()

    def _get_desired_node_count(self, max_duration_s: float = math.inf) -> int:
        if self.workload is None:
            return len(self.grants)
        return min(self.workload.get_node_demand(max_duration_s), MAX_NODE_COUNT)

    def _select_offered_nodes(self, workload: Workload, offer: Offer, now_s: float) -> list[str]:
        required_sizes = workload.get_progress().required_sizes
        useful_nodes = [
            node
            for node in offer.nodes
            if now_s >= self._declined_until_s.get(node, -math.inf)
            and (
                node not in self._released_sizes or is_useful_size(self._released_sizes[node], required_sizes)
            )
        ]
        if offer.kind == "regrow":
            return useful_nodes
        window_s = math.inf
        if offer.return_time_s is not None:
            window_s = offer.return_time_s - self.get_end_margin_s(is_loan=True) - now_s - self.clock_offset_s
        if window_s <= 0:
            return []
        held_nodes = self.grants.keys() - self._reclaimed_nodes
        held_nodes.update(*(accept.nodes for accept in self._pending_accepts.values()))
        if offer.kind != "extension":
            return useful_nodes[: max(0, self._get_desired_node_count(window_s) - len(held_nodes))]
        nodes = [node for node in offer.nodes if node in self.grants]
        empty_nodes = [node for node in nodes if workload.get_idle_time_s(node) is not None]
        needed_count = self._get_desired_node_count(window_s) - len(held_nodes) + len(empty_nodes)
        declined_nodes = set(empty_nodes[max(0, needed_count) :])
        return [node for node in nodes if node not in declined_nodes]

    def _propose_replacements(self, workload: Workload, notice_s: float, now_s: float) -> None:
        """Evaluate each reclaim on arrival, and again before its signal, when no prediction is needed."""
        cluster_time_s = now_s + self.clock_offset_s
        nodes_by_time: dict[float, list[str]] = defaultdict(list)
        for node, time_s in self._evaluation_times_s.items():
            if time_s <= cluster_time_s and node in self._reclaimed_nodes:
                reclaim_time_s = self.grants[node].reclaim_time_s or 0.0
                last_time_s = reclaim_time_s - notice_s - LAST_PROPOSAL_LEAD_S
                self._evaluation_times_s[node] = last_time_s if last_time_s > cluster_time_s else math.inf
                if reclaim_time_s > cluster_time_s:
                    nodes_by_time[reclaim_time_s].append(node)
        if not nodes_by_time:
            return
        costs = {node: workload.get_cost(node, self.clock_offset_s) for node in self.grants}
        candidates = {
            node
            for node, grant in self.grants.items()
            if grant.reclaim_time_s is None and grant.is_reachable and not (grant.is_loan or grant.is_urgent)
        }
        replacements: dict[str, str] = {}
        for kill_time_s, nodes in nodes_by_time.items():
            losses = {
                node: (cost.estimate_waste(cluster_time_s, kill_time_s, notice_s) + cost.penalty_s, node)
                for node, cost in costs.items()
            }
            for (loss, node), (candidate_loss, candidate) in zip(
                sorted((losses[node] for node in nodes), reverse=True),
                sorted(losses[node] for node in candidates),
                strict=False,
            ):
                if candidate_loss + MIN_PROPOSAL_GAIN_SLOT_S < PROPOSAL_LOSS_FRACTION * loss:
                    replacements[node] = candidate
                    candidates.remove(candidate)
        if replacements:
            self._messages.append(Propose(replacements))

    def _release_unused_nodes(self, now_s: float) -> None:
        allocation, workload = self.allocation, self.workload
        if allocation is None or workload is None or allocation.phase != "active":
            return
        unfit_nodes = set()
        for node, reason, detail in workload.list_unusable_nodes():
            if reason == "idle":
                unfit_nodes.add(node)
            elif node in self.grants:
                self._release_nodes([node], reason, now_s, detail)
                if reason == "faulty":  # The scheduler limits the nodes that it takes out of use.
                    self._declined_until_s[node] = now_s + FAULTY_NODE_DECLINE_S
        if not allocation.is_contended and not unfit_nodes:
            return
        kept_nodes = [node for node in self.grants if node not in self._reclaimed_nodes]
        surplus_count = sum(not self.grants[node].is_loan for node in kept_nodes) - allocation.spec.min_nodes
        idle_nodes = []
        for node in sorted(kept_nodes, key=lambda node: node not in unfit_nodes):
            is_loan = self.grants[node].is_loan
            is_idle = (workload.get_idle_time_s(node) or 0.0) >= self.policy.idle_release_s
            is_unused = node in unfit_nodes or (is_idle and allocation.is_contended)
            if is_unused and (is_loan or surplus_count > 0) and not self.grants[node].is_urgent:
                idle_nodes.append(node)
                surplus_count -= not is_loan
                description = self.grants[node].description
                self._released_sizes[node] = (description.slots, description.memory_mb, description.gpus)
        self._release_nodes(idle_nodes, "idle", now_s)

    def _release_nodes(self, nodes: list[str], reason: ReleaseReason, now_s: float, detail: str = "") -> None:
        if nodes:
            epochs = {node: self.grants.pop(node).epoch for node in sorted(nodes)}
            self.grants_version += 1
            self._reclaimed_nodes.difference_update(nodes)
            self._releases.update((node, (epoch, reason, detail)) for node, epoch in epochs.items())
            self._release_sent_at_s.update(dict.fromkeys(nodes, now_s))
            self._messages.append(Release(epochs, reason, detail))
