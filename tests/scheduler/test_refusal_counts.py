"""An early refusal counts only the nodes that answer."""

import pytest

from nodelease.protocol.resources import NodeSelection
from nodelease.scheduler.owners import refusals
from tests.scheduler.harness import Cluster, ModelAgent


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


def test_refusal_omits_a_silent_node_within_a_deadline_below_the_timeout():
    cluster = Cluster(4)
    cluster.agents["n00"].is_muted = True
    cluster.advance_time(3)
    deadline_s = cluster.config.timeouts.substitution_timeout_s
    request_id = cluster.request_urgent(5, deadline_s=deadline_s)
    cluster.advance_time(0.75 * deadline_s)
    request = cluster.get_run(request_id)
    assert (request.status, request.secured_node_count) == ("refused", 3)


@pytest.mark.parametrize(("job_node_count", "expected_count"), [(5, 2), (1, 7)])
def test_probe_limit_applies_to_the_counted_nodes_and_is_stated(monkeypatch, job_node_count, expected_count):
    monkeypatch.setattr(refusals, "MAX_PROBED_NODE_COUNT", 4)
    cluster = Cluster(8)
    cluster.submit_job(job_node_count, 100)
    cluster.agents[
        next(n.name for n in cluster.scheduler.ledger.nodes.values() if not n.owner)
    ].is_muted = True
    cluster.advance_time(3)
    request_id = cluster.request_urgent(9)
    cluster.advance_time(1)
    request = cluster.get_run(request_id)
    assert request.secured_node_count == expected_count
    assert ("upper bound" in request.reason) == (expected_count == 7)


def test_refusal_waits_only_for_the_answers():
    cluster = Cluster(4)
    cluster.advance_time(3)
    request = cluster.get_run(cluster.request_urgent(5))
    assert (request.status, request.secured_node_count) == ("refused", 4)


def test_refusal_of_a_restart_probes_the_nodes_again():
    cluster = Cluster(4)

    def start_agent(name, boot_id):
        cluster.agents[name] = ModelAgent(boot_id)
        cluster.connect_agent(name)
        cluster.send_report(name)
        cluster.advance_time(0)

    cluster.agents["n00"].is_muted = True
    cluster.advance_time(3)
    request_id = cluster.request_urgent(5, restarts=1)  # Its refusal waits for n00.
    start_agent("n04", "boot1")
    cluster.agents["n00"].is_muted = False
    cluster.send_report("n00")
    cluster.advance_time(0.1)
    assert cluster.get_run(request_id).status == "granted"
    start_agent("n05", "boot1")  # It stays idle, so its report is old at the restart.
    cluster.advance_time(3)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n03", "n04"]), cluster.now_s)
    start_agent("n04", "boot2")
    cluster.advance_time(1)
    request = cluster.get_run(request_id)
    assert request.state == "failed"
    assert "only 4 of the required 5" in request.reason
    assert "do not answer" not in request.reason
