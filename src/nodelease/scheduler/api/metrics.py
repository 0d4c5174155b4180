"""Prometheus metrics. Only the leader reports the state of the cluster, so that sums count it once."""

from collections.abc import Mapping
from typing import get_args

from prometheus_client import CollectorRegistry, Gauge, ProcessCollector, generate_latest

from nodelease.protocol.resources import NodeState, PilotState, RunState, Status
from nodelease.protocol.tasks import TaskState

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


def render_metrics(status: Status | None, store_usage_fraction: float | None) -> bytes:
    """Both arguments are None on a follower."""
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)

    def add_gauge(name: str, description: str, value: float) -> None:
        Gauge(f"nodelease_{name}", description, registry=registry).set(value)

    def add_counts(name: str, state_type: object, counts: Mapping[str, int]) -> None:
        description = f"{name.replace('_', ' ').capitalize()} by state."
        gauge = Gauge(f"nodelease_{name}", description, ["state"], registry=registry)
        for state in get_args(state_type):
            gauge.labels(state).set(counts.get(state, 0))

    add_gauge("is_leader", "1 on the replica that leads.", status is not None)
    if store_usage_fraction is not None:
        add_gauge("store_usage_ratio", "The store's size divided by its quota.", store_usage_fraction)
    if status is not None:
        add_gauge("urgent_available_nodes", "Nodes that can be had now.", status.urgent_available_node_count)
        add_gauge("urgent_headroom_nodes", "The configured headroom.", status.urgent_headroom_nodes)
        add_gauge("loaned_nodes", "Nodes of accepted loans.", status.loaned_node_count)
        add_gauge("service_hosts", "Connected service hosts.", status.service_host_count)
        add_counts("nodes", NodeState, status.node_counts)
        add_counts("pilots", PilotState, status.pilot_counts)
        add_counts("urgent_requests", RunState, status.urgent_counts)
        add_counts("jobs", RunState, status.job_counts)
        add_counts("tasks", TaskState, status.task_counts)
    return generate_latest(registry)
