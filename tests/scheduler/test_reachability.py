"""Nodes that are cut off in one or both directions, and a leader that is cut from the nodes."""

import pytest
from msgspec.structs import replace

from nodelease.config import SchedulerReplica
from tests.scheduler.harness import Cluster


def create_cluster(node_count, pilot_node_count):
    cluster = Cluster(node_count)
    replicas = [SchedulerReplica(name=name, address=f"{name}:1", http_address=f"{name}:2") for name in "abc"]
    cluster.config = replace(cluster.config, scheduler=replicas)
    cluster.elect_leader()
    if pilot_node_count:
        cluster.start_pilot("a", pilot_node_count)
    cluster.advance_time(2)
    return cluster


def cut_off_nodes(cluster, names):
    for name in names:
        cluster.agents[name].is_unreachable = True


def count_victims(cluster, request_id):
    return sum(cluster.get_run(request_id).reclaimed_node_counts.values())


@pytest.mark.parametrize("fault", ["is_unreachable", "is_muted"])
@pytest.mark.parametrize("pilot_node_count", [0, 4])
def test_node_that_only_sends_is_not_granted_until_it_answers(fault, pilot_node_count):
    cluster = create_cluster(4, pilot_node_count)
    setattr(cluster.agents["n00"], fault, True)
    request_id = cluster.request_urgent(4, deadline_s=10)
    for _ in range(45):
        cluster.send_report("n00")
        cluster.advance_time(0.1)
    assert cluster.get_run(request_id).status == "pending"
    assert not cluster.scheduler.ledger.nodes["n00"].is_usable
    setattr(cluster.agents["n00"], fault, False)
    cluster.connect_agent("n00")
    cluster.advance_time(0.1)
    assert len(cluster.list_nodes_of(f"urgent:{request_id}")) == 4


def test_quarantined_node_is_probed_again_after_its_heartbeat():
    cluster = create_cluster(2, 0)
    cut_off_nodes(cluster, ["n00"])
    cluster.request_urgent(1)
    cluster.advance_time(1)
    assert not cluster.scheduler.ledger.nodes["n00"].is_usable
    cluster.agents["n00"].is_unreachable = False
    cluster.send_report("n00")
    cluster.advance_time(0)
    assert cluster.scheduler.ledger.nodes["n00"].is_usable


def test_late_proof_of_a_node_that_no_longer_receives_is_not_enough():
    cluster = create_cluster(2, 2)
    for agent in cluster.agents.values():
        agent.has_unkillable_process = True
    request_id = cluster.request_urgent(1, deadline_s=60)
    cluster.advance_time(7)
    (name,) = cluster.scheduler.ledger.handoffs[f"urgent:{request_id}"].nodes
    cut_off_nodes(cluster, [name])
    for agent in cluster.agents.values():
        agent.has_unkillable_process = False
    assert cluster.agents[name].nonce < cluster.now_s - 1
    cluster.send_report(name)
    cluster.advance_time(1)
    assert cluster.get_run(request_id).nodes == sorted(cluster.agents.keys() - {name})


def test_clean_node_that_is_lost_while_another_empties_is_not_granted():
    cluster = create_cluster(3, 3)
    cluster.publish_costs("a", {name: index for index, name in enumerate(cluster.agents)})
    cluster.agents["n00"].has_unkillable_process = True
    request_id = cluster.request_urgent(2)
    cut_off_nodes(cluster, ["n01"])
    cluster.advance_time(0.3)
    cluster.agents["n00"].has_unkillable_process = False
    cluster.send_report("n00")
    cluster.advance_time(0.3)
    assert cluster.get_run(request_id).nodes == ["n00", "n02"]


def test_report_of_an_earlier_release_counts_without_a_nonce():
    cluster = create_cluster(1, 0)
    cluster.agents["n00"].is_muted = True
    request_id = cluster.request_urgent(1)
    report = replace(cluster.agents["n00"].build_report(cluster.now_s), nonce=None)
    cluster.scheduler.handle_agent_message("n00", report, cluster.now_s)
    cluster.advance_time(0)
    request = cluster.get_run(request_id)  # The muted node does not confirm its start.
    assert (request.state, request.nodes, request.status) == ("running", ["n00"], "pending")


@pytest.mark.parametrize(("node_count", "lost_count"), [(1, 1), (20, 1), (20, 20)])
def test_unreachable_victims_get_substitutes_before_the_stall_timeout(node_count, lost_count):
    cluster = create_cluster(60, 60)
    cluster.publish_costs("a", {name: index for index, name in enumerate(cluster.agents)})
    cut_off_nodes(cluster, list(cluster.agents)[:lost_count])
    request_id = cluster.request_urgent(node_count)
    cluster.advance_time(0.3 if lost_count > 1 else 0.11)
    assert len(cluster.list_nodes_of(f"urgent:{request_id}")) == node_count
    assert cluster.scheduler.ledger.liveness.isolation_check is None


def test_unreachable_victim_is_replaced_while_the_others_still_make_progress():
    cluster = create_cluster(40, 40)
    cluster.publish_costs("a", {name: index for index, name in enumerate(cluster.agents)})
    cut_off_nodes(cluster, ["n00"])
    busy_names = list(cluster.agents)[1:8]
    for name in busy_names:
        cluster.agents[name].is_muted = True
    request_id = cluster.request_urgent(8)
    for name in busy_names:
        cluster.advance_time(0.02)
        agent, node = cluster.agents[name], cluster.scheduler.ledger.nodes[name]
        agent.is_muted = False
        agent.apply_message(cluster.build_terms(node.name))
        cluster.send_report(name)
    cluster.advance_time(0)
    assert cluster.get_run(request_id).status == "granted"


def test_stalled_agent_whose_kernel_acknowledges_keeps_its_timeout():
    cluster = create_cluster(20, 20)
    cluster.publish_costs("a", {name: index for index, name in enumerate(cluster.agents)})
    cluster.agents["n00"].is_muted_from_revoke = True
    request_id = cluster.request_urgent(10)
    cluster.advance_time(25)
    assert (count_victims(cluster, request_id), cluster.scheduler.ledger.quarantined_nodes) == (10, {})


def test_node_that_is_known_to_be_emptying_keeps_its_timeout_without_an_acknowledgement():
    cluster = create_cluster(8, 8)
    cluster.publish_costs("a", {name: index for index, name in enumerate(cluster.agents)})
    cluster.agents["n00"].has_unkillable_process = True
    request_id = cluster.request_urgent(2)
    cut_off_nodes(cluster, ["n00"])
    cluster.advance_time(1.65)
    assert count_victims(cluster, request_id) == 2
    cluster.advance_time(0.2)
    assert cluster.get_run(request_id).nodes == ["n01", "n02"]


def test_isolated_leader_takes_no_victims():
    cluster = create_cluster(40, 40)
    cut_off_nodes(cluster, cluster.agents)
    request_id = cluster.request_urgent(12, deadline_s=5)
    cluster.advance_time(0.2)
    assert cluster.scheduler.ledger.liveness.isolation_check is not None
    cluster.advance_time(0.5)
    assert count_victims(cluster, request_id) == 0


def test_leader_that_is_cut_off_after_the_proofs_checks_its_isolation():
    cluster = create_cluster(4, 0)
    for agent in cluster.agents.values():
        agent.is_muted = True
    request_id = cluster.request_urgent(2, deadline_s=5)
    cut_off_nodes(cluster, cluster.agents)
    for name, agent in cluster.agents.items():
        agent.nonce = cluster.now_s
        cluster.send_report(name)
    cluster.advance_time(0.3)
    request = cluster.get_run(request_id)
    assert (request.state, len(request.nodes), request.status) == ("running", 2, "pending")
    assert cluster.scheduler.ledger.liveness.isolation_check is not None


def wait_for_slow_node(cluster):
    """Return a request that has n01, waits for n00 and has 2 s left. The next two victims are slow too."""
    cluster.publish_costs("a", {name: index for index, name in enumerate(cluster.agents)})
    for name in ("n00", "n02", "n03"):
        cluster.agents[name].has_unkillable_process = True
    request_id = cluster.request_urgent(2, deadline_s=3.5)
    cluster.advance_time(1.4)
    return request_id


def test_node_that_is_lost_near_the_deadline_gets_spares_against_a_slow_substitute():
    cluster = create_cluster(8, 8)
    request_id = wait_for_slow_node(cluster)
    cluster.scheduler.handle_agent_disconnect("n00", cluster.now_s)
    cluster.advance_time(0.1)
    assert cluster.get_run(request_id).nodes == ["n01", "n04"]


def test_node_that_rejoins_near_the_deadline_replaces_its_slow_substitutes():
    cluster = create_cluster(8, 8)
    request_id = wait_for_slow_node(cluster)
    for agent in list(cluster.agents.values())[2:]:
        agent.has_unkillable_process = True
    cluster.scheduler.handle_agent_disconnect("n00", cluster.now_s)
    cluster.advance_time(0.1)
    cluster.agents["n00"].has_unkillable_process = False
    cluster.connect_agent("n00")
    cluster.advance_time(0.1)
    assert cluster.get_run(request_id).nodes == ["n00", "n01"]


def test_live_nodes_that_answer_late_are_not_quarantined():
    cluster = create_cluster(40, 40)
    cluster.publish_costs("a", {name: index for index, name in enumerate(cluster.agents)})
    for name in list(cluster.agents)[:12]:
        cluster.agents[name].is_muted = True  # Its kernel still acknowledges.
    cluster.request_urgent(12, deadline_s=60)
    cluster.advance_time(cluster.config.timeouts.node_timeout_s / 2)
    assert not cluster.scheduler.ledger.quarantined_nodes


@pytest.mark.parametrize(("stall_s", "expected_victim_count"), [(0.6, 10), (3.0, 11)])
def test_machine_that_stalls_at_its_revocation_costs_a_substitute_only_if_it_lasts(
    stall_s, expected_victim_count
):
    """A machine whose cores the host has taken acknowledges nothing, like one that is down."""
    cluster = create_cluster(20, 20)
    cluster.agents["n00"].is_muted_from_revoke = True
    request_id = cluster.request_urgent(10, deadline_s=5)
    cut_off_nodes(cluster, ["n00"])
    cluster.advance_time(min(stall_s, 1.0))
    if stall_s < 1.0:
        vars(cluster.agents["n00"]).update(is_unreachable=False, is_muted=False, is_muted_from_revoke=False)
        cluster.agents["n00"].apply_message(cluster.build_terms("n00"))
        cluster.send_report("n00")
        cluster.advance_time(0)
    assert cluster.get_run(request_id).status == "granted"
    assert count_victims(cluster, request_id) == expected_victim_count


def test_heartbeat_from_before_a_probe_confirms_no_victim():
    cluster = create_cluster(1, 1)
    cluster.agents["n00"].is_muted = True
    cluster.request_urgent(1)
    cluster.scheduler.handle_heartbeats(["n00"], cluster.now_s)
    cluster.advance_time(0.1)
    assert cluster.list_nodes_of("pilot:a") == ["n00"]
