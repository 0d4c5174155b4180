"""Requests inside a reservation of any nodes, beside reservations of GPU nodes."""

import pytest

from nodelease.protocol.errors import ConflictError
from tests.scheduler.test_scarce_reservations import create_cluster, create_reservation, extend_run


def create_busy_cluster(plain_count, gpu_count):
    """A pilot is busy on the plain nodes, and the GPU nodes are idle."""
    cluster = create_cluster(plain_count, gpu_count)
    cluster.start_pilot("a", plain_count)
    cluster.publish_costs("a", dict.fromkeys(cluster.plain_names, 100))
    return cluster


def request_nodes(cluster, nodes, walltime_s, user="user"):
    """Return the request after its deadline."""
    run_id = cluster.request_urgent(nodes, user, deadline_s=2, walltime_s=walltime_s)
    cluster.advance_time(2)
    return cluster.get_run(run_id)


@pytest.mark.parametrize("node_counts", [(1, 3), (3, 1)])
def test_requests_get_the_nodes_of_both_reservations_of_their_user(node_counts):
    cluster = create_cluster(2, 2)
    create_reservation(cluster, "plain", 2, gpus=0)
    create_reservation(cluster, "gpu", 2, gpus=1)
    assert [request_nodes(cluster, count, 600).status for count in node_counts] == ["granted", "granted"]


def test_request_is_granted_beside_both_reservations_of_another_user():
    cluster = create_busy_cluster(4, 3)
    create_reservation(cluster, "gpu", 2, gpus=1, duration_s=5000)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    create_reservation(cluster, "other", 2, gpus=0, duration_s=5000, user="other")
    assert request_nodes(cluster, 1, 20).status == "granted"
    assert request_nodes(cluster, 2, 20, "other").status == "granted"


@pytest.mark.parametrize("plain_duration_s", [4, 9])
def test_request_on_idle_gpu_nodes_is_not_extended_into_their_reservation(plain_duration_s):
    cluster = create_busy_cluster(2, 2)
    create_reservation(cluster, "plain", 2, gpus=0, duration_s=plain_duration_s)
    create_reservation(cluster, "gpu", 2, gpus=1, start_after_s=10)
    request = request_nodes(cluster, 2, 6)
    assert request.nodes == cluster.gpu_names
    with pytest.raises(ConflictError, match="reservation:gpu waits for the nodes"):
        extend_run(cluster, request.id, 600)


@pytest.mark.parametrize("later_duration_s", [600, 1500])
def test_request_is_granted_before_a_later_reservation(later_duration_s):
    cluster = create_busy_cluster(2, 1)
    create_reservation(cluster, "own", 1, gpus=0, duration_s=1500)
    create_reservation(cluster, "long", 1, gpus=0, duration_s=3000, user="second")
    create_reservation(cluster, "gpu", 1, gpus=1, duration_s=720, user="third")
    create_reservation(cluster, "later", 1, 0, start_after_s=840, duration_s=later_duration_s, user="fourth")
    assert [request_nodes(cluster, 1, 1200, user).status for user in ("second", "user")] == ["granted"] * 2


@pytest.mark.parametrize("has_gpu_reservation", [False, True])
def test_short_request_takes_idle_nodes_unless_that_could_break_its_reservation(has_gpu_reservation):
    """If it took the GPU nodes, the second request would need the only nodes on which the third can last."""
    cluster = create_busy_cluster(2, 2)
    create_reservation(cluster, "long", 2, gpus=0, duration_s=7200)
    create_reservation(cluster, "short", 2, gpus=0, duration_s=1800, user="second")
    if has_gpu_reservation:
        create_reservation(cluster, "gpu", 2, gpus=1, start_after_s=3600, duration_s=3600, user="third")
    expected_names = cluster.plain_names if has_gpu_reservation else cluster.gpu_names
    assert request_nodes(cluster, 2, 60).nodes == expected_names
    assert request_nodes(cluster, 2, 1700, "second").status == "granted"
    cluster.advance_time(100)
    assert request_nodes(cluster, 2, 7000).status == "granted"
