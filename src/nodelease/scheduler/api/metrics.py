"""Prometheus metrics. Only the leader reports the state of the cluster, so that sums count it once."""

import math
from collections.abc import Iterator, Mapping
from typing import cast, get_args

from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.resources import NodeState, PilotState, RunState, Status, UrgentRequest
from nodelease.protocol.tasks import TaskState
from nodelease.scheduler.api.health import Health
from nodelease.scheduler.leadership.ranking import PARTS
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.replica import Replica

METRICS_LIFETIME_S = 0.1  # So that a flood of scrapes does not load the leader.
OBSERVATION_INTERVAL_S = 1.0
LATENCY_BUCKETS_S = (0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 120, 300)


class Metrics(Collector):
    def __init__(self, replica: Replica, health: Health) -> None:
        self._replica, self._health = replica, health
        self._status: Status | None = None  # None on a follower, as is the next.
        self._store_usage_fraction: float | None = None
        self._text, self._rendered_at_s = b"", -math.inf
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)
        self._refusals = Counter(
            "nodelease_urgent_refusals", "Urgent requests that were refused.", registry=self._registry
        )
        self._latencies = Histogram(
            "nodelease_urgent_start_latency_seconds",
            "From the first send, or the end of the advance notice, until the command ran on the last node.",
            buckets=LATENCY_BUCKETS_S,
            registry=self._registry,
        )

    async def run(self) -> None:
        """Count the answers of each term of this replica. They are read from its events, off the handoff."""
        while True:
            await self._replica.wait_until(lambda: self._replica.leader is not None, OBSERVATION_INTERVAL_S)
            if leader := self._replica.leader:
                await self._observe_term(leader)

    async def _observe_term(self, leader: Leader) -> None:
        ledger = leader.scheduler.ledger
        inherited_events = (e for e in reversed(ledger.events) if e.time_s < ledger.elected_time_s)
        sequence = next((event.sequence for event in inherited_events), 0)
        unstarted_owners: set[str] = set()
        counted_refusal_count = 0  # Of those for overload, which have no event.
        while self._replica.leader is leader:
            # The last pass follows the end of the term, whose events the next leader does not count.
            await self._replica.wait_until(lambda: self._replica.leader is not leader, OBSERVATION_INTERVAL_S)
            self._refusals.inc(leader.overload_refusals.added_count - counted_refusal_count)
            view, counted_refusal_count = leader.create_view(), leader.overload_refusals.added_count
            for event in view.list_events(sequence, len(ledger.events), None):
                sequence, owner = event.sequence, event.owner or ""
                if owner.startswith("urgent:") and event.kind == "refused":
                    self._refusals.inc()
                elif owner.startswith("urgent:") and event.kind in ("granted", "transferred"):
                    unstarted_owners.add(owner)
            unstarted_owners = {owner for owner in unstarted_owners if not self._observe_start(leader, owner)}

    def _observe_start(self, leader: Leader, owner: str) -> bool:
        """Return False while the request's command may still start."""
        if (run := leader.scheduler.ledger.runs.get(owner)) is None:
            return True
        request = cast(UrgentRequest, leader.create_view().build_run(run, with_ranks=False))
        if "started" in request.timeline:
            self._latencies.observe(request.timeline["started"] - request.start_after_s)
        return "started" in request.timeline or request.state not in ("starting", "running")

    async def render_metrics(self) -> bytes:
        if read_clock_s() > self._rendered_at_s + METRICS_LIFETIME_S:
            replica, status, usage_fraction = self._replica, None, None
            if (leader := replica.leader) and leader.has_authority:
                usage_fraction = await replica.store_client.get_usage_fraction(METRICS_LIFETIME_S)
                status = leader.create_view().build_status(replica.name)
            self._status, self._store_usage_fraction = status, usage_fraction
            self._text, self._rendered_at_s = generate_latest(self._registry), read_clock_s()
        return self._text

    def collect(self) -> Iterator[GaugeMetricFamily]:
        status, health = self._status, self._health
        yield _create_gauge("is_leader", "1 on the replica that leads.", status is not None)
        yield _create_gauges(
            "store_member_up",
            "1 if it answers this replica and has a leader.",
            "member",
            health.store_members_up,
        )
        yield _create_gauges(
            "certificate_expiry_timestamp_seconds",
            "When a certificate of this replica, or its authority, expires.",
            "certificate",
            health.certificate_expiry_times,
        )
        yield _create_gauges(
            "urgent_token_expiry_timestamp_seconds",
            "When the last of a user's tokens with the role urgent expires.",
            "user",
            health.token_expiry_times,
        )
        if status is None or self._store_usage_fraction is None:
            return
        yield from self._collect_faults()
        for name, description, value in (
            ("store_usage_ratio", "The store's size divided by its quota.", self._store_usage_fraction),
            ("urgent_available_nodes", "Nodes that can be had now.", status.urgent_available_node_count),
            ("urgent_headroom_nodes", "The configured headroom.", status.urgent_headroom_nodes),
            ("loaned_nodes", "Nodes of accepted loans.", status.loaned_node_count),
            ("service_hosts", "Connected service hosts that report.", status.service_host_count),
        ):
            yield _create_gauge(name, description, value)
        for name, state_type, counts in (
            ("nodes", NodeState, status.node_counts),
            ("pilots", PilotState, status.pilot_counts),
            ("urgent_requests", RunState, status.urgent_counts),
            ("jobs", RunState, status.job_counts),
            ("tasks", TaskState, status.task_counts),
        ):
            values = {state: counts.get(state, 0) for state in get_args(state_type)}
            yield _create_gauges(name, f"{name.replace('_', ' ').capitalize()} by state.", "state", values)

    def _collect_faults(self) -> Iterator[GaugeMetricFamily]:
        replica, disks = self._replica, self._replica.disks.comparison
        faults = {(name, fault.part) for name, fault in replica.leadership.decision.faults}
        family = GaugeMetricFamily(
            "nodelease_replica_fault",
            "1 if the replica is clearly worse than another in this part.",
            labels=["replica", "part"],
        )
        for key in ((other.name, part) for other in replica.config.scheduler for part in PARTS):
            family.add_metric(key, key in faults)
        yield family
        yield _create_gauges(
            "store_member_slow_disk",
            "1 if its syncs are clearly slower than another member's.",
            "member",
            {member.name: member.name in disks.list_slow_members() for member in replica.config.store},
        )


def _create_gauge(name: str, description: str, value: float) -> GaugeMetricFamily:
    return GaugeMetricFamily(f"nodelease_{name}", description, value)


def _create_gauges(name: str, description: str, label: str, values: Mapping[str, float]) -> GaugeMetricFamily:
    family = GaugeMetricFamily(f"nodelease_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
