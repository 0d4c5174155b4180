import random

import pytest

from nodelease.protocol.node import NodeDescription
from nodelease.protocol.resources import UrgentSpec
from tests.scheduler.harness import COMMAND, Cluster

NODES_A = [f"n{index:02d}" for index in range(10)]
NODES_B = [f"n{index:02d}" for index in range(10, 20)]


@pytest.mark.parametrize(
    ("age_of_a_s", "min_nodes_of_b", "expected_counts"),
    [(1, 0, {"a": 8, "b": 2}), (1, 9, {"a": 9, "b": 1}), (0, 0, {"a": 10})],
    ids=["half_of_the_proportional_remainder_is_kept", "a_grant_outranks_fairness", "idle_nodes_all_go"],
)
def test_fairness_among_pilots(age_of_a_s, min_nodes_of_b, expected_counts):
    cluster = Cluster(20)
    cluster.start_pilot("a", 10)
    cluster.start_pilot("b", 10, min_nodes=min_nodes_of_b)
    cluster.publish_costs("a", dict.fromkeys(NODES_A, age_of_a_s))
    cluster.publish_costs("b", dict.fromkeys(NODES_B, 100))
    assert cluster.get_run(cluster.request_urgent(10)).reclaimed_node_counts == expected_counts


@pytest.mark.parametrize(("grace_s", "expected_delay_s"), [(0, 0), (20, 20), (90, 60)])
def test_dry_run_includes_the_notice_period_within_the_grace(grace_s, expected_delay_s):
    cluster = Cluster(1)
    cluster.start_pilot("a", 1, notice_s=60)
    cluster.publish_costs("a", {"n00": 100})
    spec = UrgentSpec(id="u", nodes=1, deadline_s=120, walltime_s=1, grace_s=grace_s, command=COMMAND)
    estimate = cluster.scheduler.estimate_urgent(spec, "user", cluster.now_s)
    assert estimate.start_delay_s == pytest.approx(expected_delay_s)
    assert estimate.estimated_waste_slot_s == pytest.approx(100 + expected_delay_s)


@pytest.mark.parametrize(("age_s", "expected_status"), [(20, "pending"), (1000, "granted")])
def test_request_does_not_wait_for_a_small_gain(age_s, expected_status):
    cluster = Cluster(2)
    cluster.start_pilot("a", 2, notice_s=0)
    cluster.publish_costs("a", {"n00": 50, "n01": age_s}, {"n00": 5})
    assert cluster.get_run(cluster.request_urgent(2, grace_s=40)).status == expected_status


@pytest.mark.parametrize(("free_node_count", "expected_status"), [(1, "pending"), (9, "granted")])
def test_request_does_not_wait_while_that_idles_many_free_nodes(free_node_count, expected_status):
    cluster = Cluster(1 + free_node_count)
    cluster.start_pilot("a", 1, notice_s=0)
    cluster.publish_costs("a", {"n00": 50}, {"n00": 5})
    assert cluster.get_run(cluster.request_urgent(1 + free_node_count, grace_s=40)).status == expected_status


@pytest.mark.parametrize("grace_s", [0, 30])
@pytest.mark.parametrize(("teardown_ms", "expected_node"), [(0, "n00"), (128, "n00"), (8192, "n01")])
def test_node_that_is_slow_to_empty_is_spared_unless_others_lose_much_more(
    teardown_ms, expected_node, grace_s
):
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    cluster.publish_costs("a", {"n00": 10, "n01": 100})
    report = cluster.agents["n00"].build_report(cluster.now_s)
    report.teardown_ms = teardown_ms
    cluster.scheduler.handle_agent_message("n00", report, cluster.now_s)
    request_id = cluster.request_urgent(1, grace_s=grace_s)
    cluster.advance_time(5)
    assert cluster.get_run(request_id).nodes == [expected_node]


@pytest.mark.parametrize("labels", [{}, {"kind": "rare"}])
def test_the_cheapest_victims_are_found_among_many_pilots(labels):
    cluster, generator = Cluster(240), random.Random(1)
    for name in generator.sample(sorted(cluster.agents), 12):
        cluster.agents[name].description = NodeDescription("host:1", slots=2, labels={"kind": "rare"})
    cluster.elect_leader()
    ages_s = {name: generator.uniform(10, 1000) for name in cluster.agents}
    for index in range(60):
        cluster.start_pilot(f"p{index}", 4)
    for index in range(60):
        names = cluster.list_nodes_of(f"pilot:p{index}")
        cluster.publish_costs(f"p{index}", {name: ages_s[name] for name in names})
    names = [n for n, agent in cluster.agents.items() if labels.items() <= agent.description.labels.items()]
    run = cluster.get_run(cluster.request_urgent(2, labels=labels))
    assert set(run.nodes) == set(sorted(names, key=ages_s.get)[:2])
