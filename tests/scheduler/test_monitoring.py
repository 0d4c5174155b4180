"""What the metrics count at a failover, and which certificates a status covers."""

import asyncio
import datetime
from types import SimpleNamespace
from unittest.mock import Mock

from nodelease.config import load_site_config
from nodelease.protocol.resources import Principal
from nodelease.scheduler.api import health
from nodelease.scheduler.api.metrics import Metrics
from nodelease.scheduler.service.replica import Replica
from tests.scheduler.harness import Cluster
from tests.waiting import poll_until


def test_refusals_just_before_the_end_of_a_term_are_counted():
    async def refuse_requests_and_end_term(*_):
        for _ in range(3):
            assert cluster.get_run(cluster.request_urgent(5)).status == "refused"
        replica.leader = None

    cluster = Cluster(1)
    leader = SimpleNamespace(scheduler=cluster.scheduler, create_view=lambda: cluster.view)
    leader.overload_refusals = SimpleNamespace(added_count=2)
    replica = SimpleNamespace(leader=leader, wait_until=refuse_requests_and_end_term)
    metrics = Metrics(
        replica, SimpleNamespace(store_members_up={}, certificate_expiry_times={}, token_expiry_times={})
    )
    asyncio.run(metrics._observe_term(leader))
    assert metrics._registry.get_sample_value("nodelease_urgent_refusals_total") == 3 + 2


def test_replica_warns_of_the_certificates_of_the_other_replicas(start_cluster, monkeypatch):
    config = load_site_config(start_cluster(1, 1, replicas=3).site_config_path)
    monkeypatch.setattr(health, "PROBE_INTERVAL_S", 0.1)
    monkeypatch.setattr(health, "EXPIRY_WARNING_PERIOD", datetime.timedelta(days=1000))
    monitor = health.Health(Replica(config, "scheduler1", Mock(channels=[])), None)

    def count_warnings():
        warnings = monitor.list_warnings(Principal("user", "viewer"))
        return sum(warning.startswith("the certificate scheduler/") for warning in warnings)

    async def run_test():
        task = asyncio.create_task(monitor.run())
        await poll_until(lambda: count_warnings() == 3, 60, 0.05)
        task.cancel()

    asyncio.run(run_test())
