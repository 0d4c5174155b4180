"""A new leader knows the costs of a pilot's nodes only once that pilot has sent them."""

import pytest

from nodelease.protocol.allocation import NodeCost, Renew
from tests.scheduler.harness import Cluster


@pytest.mark.parametrize("report_delay_s", [None, 0.5])
def test_nodes_of_an_unreported_pilot_are_not_taken_before_idle_ones(report_delay_s):
    cluster = Cluster(6)
    cluster.start_pilot("busy", 3)
    idle_names = list(cluster.start_pilot("idle", 3).nodes)
    cluster.advance_time(10)
    cluster.elect_leader()
    renew = Renew(0.0, 3, [NodeCost(name, 0, 0.0) for name in idle_names])
    if report_delay_s is None:
        cluster.send_as_pilot("idle", renew)
    request_id = cluster.request_urgent(3, grace_s=10)
    if report_delay_s is not None:
        cluster.advance_time(report_delay_s)
        cluster.send_as_pilot("idle", renew)
    cluster.advance_time(0.1)
    assert cluster.get_run(request_id).nodes == idle_names
