"""Reservations, and the limits that keep one user from blocking every urgent request."""

import pytest

from nodelease.protocol.errors import ConflictError, ForbiddenError, InvalidInputError, RefusedError
from nodelease.protocol.resources import PilotResize, Principal, ReservationSpec, UrgentSpec
from tests.scheduler.harness import COMMAND, Cluster

UNIX_OFFSET_S = 1.8e9


def create_reservation(
    cluster, nodes, start_after_s=0.0, duration_s=1000.0, name="beamtime", user="beamline"
):
    start_time = cluster.now_s + start_after_s
    spec = ReservationSpec(name=name, user=user, nodes=nodes, start_time=start_time, duration_s=duration_s)
    reservation = cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)
    cluster.advance_time(0.1)
    return reservation


def get_status(cluster, nodes, user):
    return cluster.get_run(cluster.request_urgent(nodes, user=user, is_immediate=True)).status


@pytest.mark.parametrize("lends_nodes", [False, True])
@pytest.mark.parametrize("has_failover", [False, True])
def test_reserved_nodes_go_to_pilots_and_to_their_user_only(has_failover, lends_nodes):
    cluster = Cluster(6, lends_nodes=lends_nodes)
    create_reservation(cluster, 4)
    if has_failover:
        cluster.elect_leader()
    job_id = cluster.submit_job(3, 100)
    cluster.start_pilot("a", 1, max_nodes=6, priority=1)
    cluster.advance_time(1)
    assert (cluster.get_run(job_id).state, len(cluster.list_nodes_of("pilot:a"))) == ("queued", 6)
    # Nothing shortens a loan, so only the unreserved nodes may be lent.
    assert len(cluster.scheduler.ledger.pilots["a"].loaned_nodes) == (2 if lends_nodes else 0)
    expected_statuses = ["refused", "refused" if lends_nodes else "granted"]
    assert [get_status(cluster, count, "other") for count in (3, 2)] == expected_statuses
    assert [get_status(cluster, count, "beamline") for count in (3, 1, 1)] == [
        "granted",
        "granted",
        "refused",
    ]
    assert cluster.view.list_reservations()[0].used_node_count == 4


def test_only_a_job_that_ends_before_a_reservation_can_use_its_nodes():
    cluster = Cluster(4)
    create_reservation(cluster, 4, start_after_s=500)
    long_id, short_id = cluster.submit_job(2, 600), cluster.submit_job(2, 400)
    assert (cluster.get_run(long_id).state, cluster.get_run(short_id).state) == ("queued", "running")
    cluster.advance_time(1501)
    assert (cluster.view.list_reservations(), cluster.get_run(long_id).state) == ([], "running")


def test_reservation_that_cannot_be_kept_is_refused():
    cluster = Cluster(4)
    job_id = cluster.submit_job(2, 600)
    with pytest.raises(RefusedError, match=f"only 2 of the required 3 nodes .* job:{job_id} holds 2"):
        create_reservation(cluster, 3, start_after_s=500)
    create_reservation(cluster, 3, start_after_s=700)
    with pytest.raises(RefusedError, match="reservation:beamtime has booked 3"):
        create_reservation(cluster, 2, start_after_s=1600, name="next", user="other")
    with pytest.raises(ConflictError):
        create_reservation(cluster, 1)
    with pytest.raises(InvalidInputError, match="ended 100 s ago"):
        create_reservation(cluster, 1, start_after_s=-200, duration_s=100, name="past")
    cluster.scheduler.delete_reservation("beamtime", cluster.now_s)
    assert create_reservation(cluster, 4, start_after_s=1600, name="next").state == "pending"


def test_reservation_raises_the_quota_of_its_user():
    cluster = Cluster(6)
    spec = UrgentSpec(id="u", nodes=5, deadline_s=60, walltime_s=60, command=COMMAND)
    principal = Principal("beamline", "urgent", has_default_quota=True)
    with pytest.raises(ForbiddenError, match="urgent_node_quota"):
        cluster.scheduler.request_urgent(spec, principal, cluster.now_s)
    create_reservation(cluster, 5)
    assert cluster.scheduler.request_urgent(spec, principal, cluster.now_s).record.state == "starting"


def test_pilot_cannot_raise_its_minimum_into_a_reservation():
    cluster = Cluster(4)
    pilot = cluster.start_pilot("a", 4)
    create_reservation(cluster, 3)
    with pytest.raises(RefusedError, match="would keep 2 more nodes"):
        cluster.scheduler.resize_pilot(pilot, PilotResize(min_nodes=2), cluster.now_s)
    cluster.scheduler.resize_pilot(pilot, PilotResize(min_nodes=1), cluster.now_s)
    assert get_status(cluster, 3, "beamline") == "granted"


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"walltime_s": 8 * 86_400}, "walltime"),
        ({"priority": 101}, "priority"),
        ({"min_nodes": 3}, "limit of 5 nodes"),
    ],
)
def test_limits_apply_to_users_and_not_to_administrators(fields, message):
    cluster = Cluster(10, urgent_headroom_nodes=None)
    cluster.start_pilot("first", 3, min_nodes=3, is_admin=False)
    with pytest.raises(ForbiddenError, match=message):
        cluster.start_pilot("second", 3, is_admin=False, **fields)
    assert cluster.start_pilot("second", 3, **fields).record.state == "running"


def test_job_that_is_exempt_from_the_headroom_does_not_delay_the_head():
    cluster = Cluster(4, urgent_headroom_nodes=2)
    cluster.submit_job(1, 50)
    head_id, exempt_id = cluster.submit_job(2, 100), cluster.submit_job(3, 1000)
    assert cluster.get_run(exempt_id).state == "queued"
    cluster.advance_time(55)
    assert cluster.get_run(head_id).state == "running"


def reserve_shift(cluster, name, start_time, duration_s, offset_error_s):
    spec = ReservationSpec(name=name, user=name, nodes=3, start_time=start_time, duration_s=duration_s)
    return cluster.scheduler.create_reservation(spec, UNIX_OFFSET_S + offset_error_s, cluster.now_s)


@pytest.mark.parametrize("offset_step_s", [-0.05, -1e-6, 1e-6, 0.05])
@pytest.mark.parametrize("indexes", [(1, 2, 3), (3, 2, 1), (1, 3, 2)])
def test_consecutive_reservations_do_not_overlap_when_the_unix_offset_varies(indexes, offset_step_s):
    cluster = Cluster(4)
    for step_count, index in enumerate(indexes):
        reserve_shift(cluster, f"s{index}", UNIX_OFFSET_S + 2000 * index, 2000, step_count * offset_step_s)
    assert [reservation.name for reservation in cluster.view.list_reservations()] == ["s1", "s2", "s3"]
    with pytest.raises(RefusedError):
        reserve_shift(cluster, "overlap", UNIX_OFFSET_S + 7999.5, 1000, 0.0)


def test_reservation_can_start_at_the_rounded_end_time_of_another():
    cluster, start_time = Cluster(4), UNIX_OFFSET_S + 2000
    for index in range(5):
        start_time = reserve_shift(cluster, f"s{index}", start_time, 100.0004, 1e-6 * index).end_time
    assert len(cluster.view.list_reservations()) == 5


def test_reservation_from_now_is_active_when_the_unix_offset_has_changed():
    cluster = Cluster(4)
    reserve_shift(cluster, "later", UNIX_OFFSET_S + 2000, 100, 0.0)
    assert reserve_shift(cluster, "now", UNIX_OFFSET_S + cluster.now_s + 0.49, 100, 0.5).state == "active"
