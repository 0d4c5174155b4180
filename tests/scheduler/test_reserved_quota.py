"""A reservation raises its user's quota only for the requests within its period."""

import pytest

from nodelease.protocol.errors import ForbiddenError
from nodelease.protocol.resources import Principal, UrgentSpec
from tests.scheduler.harness import COMMAND, Cluster
from tests.scheduler.test_scarce_reservations import create_reservation

PRINCIPAL = Principal("user", "urgent", urgent_node_quota=2)
DAY_S = 86_400


def request_nodes(cluster, run_id, nodes, deadline_s, start_after_s=0):
    times_s = {"start_after_s": start_after_s, "deadline_s": deadline_s, "walltime_s": 60}
    spec = UrgentSpec(id=run_id, nodes=nodes, command=COMMAND, **times_s)
    run = cluster.scheduler.request_urgent(spec, PRINCIPAL, cluster.now_s)
    cluster.advance_time(0)
    return run


@pytest.mark.parametrize("nodes", [3, 9])
def test_long_deadline_gets_no_quota_from_later_reservations(nodes):
    cluster = Cluster(10)
    for day in (1, 2, 3):
        create_reservation(cluster, f"day{day}", 3, gpus=0, start_after_s=day * DAY_S, duration_s=3600)
    with pytest.raises(ForbiddenError, match="urgent_node_quota"):
        request_nodes(cluster, "u1", nodes, deadline_s=4 * DAY_S)


def test_advance_notices_in_separate_reservations_do_not_count_together():
    cluster = Cluster(10)
    for day in (0, 1):
        create_reservation(cluster, f"day{day}", 4, gpus=0, start_after_s=day * DAY_S, duration_s=7200)
    request_nodes(cluster, "u1", 4, deadline_s=DAY_S + 3720, start_after_s=DAY_S + 3600)
    request_nodes(cluster, "u2", 1, deadline_s=20, start_after_s=3)
    cluster.advance_time(4)
    assert cluster.get_run("u2").status == "granted"


def test_advance_notice_in_a_later_reservation_forbids_no_extension():
    cluster = Cluster(8)
    create_reservation(cluster, "later", 4, gpus=0, start_after_s=600, duration_s=3600)
    run = request_nodes(cluster, "u1", 1, deadline_s=10)
    request_nodes(cluster, "u2", 3, deadline_s=730, start_after_s=700)
    cluster.scheduler.extend_run(run, 120, cluster.now_s, principal=PRINCIPAL)
    assert cluster.get_run("u1").walltime_s == 120
