"""An early refusal counts only the nodes that answer."""

import pytest

from tests.scheduler.harness import Cluster


@pytest.mark.parametrize(("min_nodes", "expected_count"), [(None, 3), (0, 3), (2, 1)])
def test_refusal_omits_a_silent_node(min_nodes, expected_count):
    cluster = Cluster(4)
    if min_nodes is not None:
        cluster.start_pilot("a", 4, min_nodes=min_nodes)
    cluster.agents["n00"].is_muted = True
    cluster.advance_time(3)
    request_id = cluster.request_urgent(5)
    cluster.advance_time(cluster.config.timeouts.substitution_timeout_s + 0.001)
    request = cluster.get_run(request_id)
    assert (request.status, request.secured_node_count) == ("refused", expected_count)
    assert request.reason.endswith("; 1 do not answer")
    assert sum(request.reclaimed_node_counts.values()) == 0


def test_refusal_waits_only_for_the_answers():
    cluster = Cluster(4)
    cluster.advance_time(3)
    request = cluster.get_run(cluster.request_urgent(5))
    assert (request.status, request.secured_node_count) == ("refused", 4)
