"""Reservations of GPU nodes beside plain requests, pilots' minimums and extensions."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import Release
from nodelease.protocol.resources import PilotResize, ReservationSpec
from tests.scheduler.harness import DESCRIPTION, Cluster


def create_cluster(plain_count, gpu_count):
    cluster = Cluster(plain_count + gpu_count)
    cluster.plain_names, cluster.gpu_names = (
        list(cluster.agents)[:plain_count],
        list(cluster.agents)[plain_count:],
    )
    for name in cluster.gpu_names:
        cluster.agents[name].description = replace(DESCRIPTION, gpus=1)
        cluster.connect_agent(name)
    cluster.advance_time(1)
    return cluster


def create_reservation(cluster, name, nodes, gpus, start_after_s=0):
    period = {"start_time": cluster.now_s + start_after_s, "duration_s": 1000}
    spec = ReservationSpec(name=name, user="user", nodes=nodes, gpus=gpus, **period)
    cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)
    cluster.advance_time(0.1)


def get_status(cluster, nodes, gpus, user="user"):
    return cluster.get_run(cluster.request_urgent(nodes, user, gpus=gpus, is_immediate=True)).status


@pytest.mark.parametrize("gpu_count", [3, 5])
def test_plain_request_leaves_its_users_gpu_reservation_whole(gpu_count):
    cluster = create_cluster(5, gpu_count)
    cluster.start_pilot("a", 5)
    create_reservation(cluster, "plain", 3, gpus=0)
    create_reservation(cluster, "gpu", 3, gpus=1)
    assert get_status(cluster, 3, gpus=0) == "granted"
    assert get_status(cluster, gpu_count - 2, gpus=1, user="other") == "refused"
    assert get_status(cluster, 3, gpus=1) == "granted"


def test_request_beyond_the_plain_reservation_can_use_the_gpu_reservation():
    cluster = create_cluster(3, 3)
    create_reservation(cluster, "plain", 3, gpus=0)
    create_reservation(cluster, "gpu", 3, gpus=1)
    assert [get_status(cluster, 3, gpus=0) for _ in range(3)] == ["granted", "granted", "refused"]


def test_resize_leaves_the_minimum_on_unreserved_nodes():
    cluster = create_cluster(5, 3)
    pilot = cluster.start_pilot("a", 8, min_nodes=3)
    cluster.publish_costs("a", dict.fromkeys(cluster.plain_names, 1) | dict.fromkeys(cluster.gpu_names, 100))
    create_reservation(cluster, "gpu", 3, gpus=1)
    cluster.scheduler.resize_pilot(pilot, PilotResize(nodes=3), cluster.now_s)
    cluster.advance_time(100)
    assert (len(pilot.nodes), get_status(cluster, 3, gpus=1)) == (3, "granted")


@pytest.mark.parametrize(("reserved_count", "kept_count"), [(3, 3), (2, 2)])
def test_release_that_would_move_the_minimum_onto_reserved_nodes_waits(reserved_count, kept_count):
    cluster = create_cluster(5, 3)
    pilot = cluster.start_pilot("a", 8, min_nodes=3)
    cluster.accepts_offers = False
    create_reservation(cluster, "gpu", reserved_count, gpus=1)
    release = Release({name: pilot.nodes[name].state.epoch for name in cluster.plain_names}, "idle")
    cluster.send_as_pilot("a", release)
    cluster.advance_time(1)
    assert len(pilot.nodes.keys() & cluster.plain_names) == kept_count
    assert get_status(cluster, reserved_count, gpus=1) == "granted"
    cluster.scheduler.delete_reservation("gpu", cluster.now_s)
    cluster.send_as_pilot("a", release)
    assert pilot.nodes.keys().isdisjoint(cluster.plain_names)
