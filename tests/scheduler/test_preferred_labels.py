"""`prefer_label` on virtual time, with four racks of four nodes."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import NodeSelection
from tests.scheduler.harness import DESCRIPTION, Cluster, ModelAgent

NAMES = [f"n{index:02d}" for index in range(16)]


def create_cluster(gpu_names=(), **policy):
    """Consecutive nodes are in different racks, so no order packs them by chance."""
    cluster = Cluster(0, **policy)
    for index, name in enumerate(NAMES):
        description = replace(DESCRIPTION, labels={"rack": f"r{index % 4}"}, gpus=int(name in gpu_names))
        cluster.agents[name] = ModelAgent("boot1", description)
    cluster.elect_leader()
    return cluster


def list_racks(cluster, run_id):
    cluster.advance_time(40)
    run = cluster.get_run(run_id)
    assert len(run.nodes) == run.requested_node_count
    return sorted({int(name[1:]) % 4 for name in run.nodes})


def start_pilot(cluster, name, names, age_s=1.0, **fields):
    """Start it on `names`, which are idle."""
    others = NodeSelection(
        nodes=[n for n, agent in cluster.agents.items() if n not in names and not agent.grant]
    )
    cluster.scheduler.drain_nodes(others, cluster.now_s)
    cluster.start_pilot(name, len(names), **fields)
    cluster.scheduler.resume_nodes(others, cluster.now_s)
    cluster.publish_costs(name, dict.fromkeys(names, age_s))


@pytest.mark.parametrize(("node_count", "rack_count"), [(1, 1), (4, 1), (5, 2), (9, 3), (16, 4)])
@pytest.mark.parametrize("is_busy", [False, True])
def test_request_takes_the_fewest_racks(node_count, rack_count, is_busy):
    cluster = create_cluster()
    if is_busy:
        start_pilot(cluster, "a", NAMES)
    assert len(list_racks(cluster, cluster.request_urgent(node_count, prefer_label="rack"))) == rack_count


def test_label_with_a_value_is_refused():
    with pytest.raises(InvalidInputError, match="prefer_label='rack=r1' has a value"):
        create_cluster().request_urgent(2, prefer_label="rack=r1")


def test_job_takes_the_fewest_racks():
    cluster = create_cluster()
    start_pilot(cluster, "a", NAMES[:1], max_nodes=16)
    cluster.publish_costs("a", dict.fromkeys(NAMES, 1.0))
    assert len(list_racks(cluster, cluster.submit_job(3, 100, prefer_label="rack"))) == 1
    assert len(list_racks(cluster, cluster.submit_job(8, 100, prefer_label="rack"))) == 2


@pytest.mark.parametrize(("age_s", "rack_count"), [(100, 1), (10_000, 4)])
def test_loss_is_bounded(age_s, rack_count):
    cluster = create_cluster()
    start_pilot(cluster, "a", NAMES, age_s)
    cluster.publish_costs("a", dict.fromkeys(NAMES[:4], 1.0))
    run_id = cluster.request_urgent(4, prefer_label="rack")
    assert len(list_racks(cluster, run_id)) == rack_count
    assert cluster.get_run(run_id).estimated_waste_slot_s == pytest.approx(
        301 if rack_count == 1 else 4, abs=1
    )


def test_cheapest_of_the_racks_is_taken():
    cluster = create_cluster()
    start_pilot(cluster, "a", NAMES, 50)
    cluster.publish_costs("a", {"n00": 1, "n01": 1, "n03": 1, **dict.fromkeys(NAMES[2::4], 20)})
    assert list_racks(cluster, cluster.request_urgent(4, prefer_label="rack")) == [2]


def test_nothing_is_killed_if_idle_nodes_suffice():
    cluster = create_cluster()
    start_pilot(cluster, "a", NAMES[4:])
    assert len(list_racks(cluster, cluster.request_urgent(4, prefer_label="rack"))) == 4
    assert len(cluster.list_nodes_of("pilot:a")) == 12


@pytest.mark.parametrize("has_failover", [False, True])
def test_victims_are_kept_beside_idle_nodes_of_other_racks(has_failover):
    cluster = create_cluster()
    start_pilot(cluster, "a", NAMES[3:], notice_s=5)
    run_id = cluster.request_urgent(4, prefer_label="rack", grace_s=10)
    if has_failover:
        cluster.elect_leader()
    assert len(list_racks(cluster, run_id)) == 1
    assert sum(map(len, (agent.revocations for agent in cluster.agents.values()))) == len(NAMES) + 3


def test_no_victim_has_a_longer_notice_and_no_minimum_is_broken():
    cluster = create_cluster()
    start_pilot(cluster, "slow", NAMES[0::4], 20, notice_s=20)
    start_pilot(cluster, "firm", NAMES[1::4], 20, min_nodes=2, notice_s=0)
    start_pilot(cluster, "fast", ["n02", "n06", "n03", "n07"], notice_s=0)
    start_pilot(cluster, "old", ["n10", "n14", "n11", "n15"], 10_000)
    run_id = cluster.request_urgent(4, prefer_label="rack", grace_s=20)
    assert cluster.get_run(run_id).status == "granted"
    assert len(list_racks(cluster, run_id)) == 2 and len(cluster.list_nodes_of("pilot:firm")) >= 2


def test_preference_takes_no_gpus_that_the_ordinary_choice_leaves():
    cluster = create_cluster(gpu_names=NAMES[:4])
    run_id = cluster.request_urgent(4, prefer_label="rack")
    assert len(list_racks(cluster, run_id)) == 2 and set(cluster.get_run(run_id).nodes).isdisjoint(NAMES[:4])


def test_unknown_label_refuses_nothing():
    cluster = create_cluster()
    start_pilot(cluster, "a", NAMES[2:])
    assert list_racks(cluster, cluster.request_urgent(5, prefer_label="switch"))
