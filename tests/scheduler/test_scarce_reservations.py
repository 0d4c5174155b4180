"""Reservations of GPU nodes beside plain requests, pilots' minimums and extensions."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import Release
from nodelease.protocol.errors import ConflictError, ForbiddenError, RefusedError
from nodelease.protocol.resources import NodeSelection, PilotResize, Principal, ReservationSpec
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


def create_reservation(cluster, name, nodes, gpus, start_after_s=0, duration_s=1000, user="user"):
    period = {"start_time": cluster.now_s + start_after_s, "duration_s": duration_s}
    spec = ReservationSpec(name=name, user=user, nodes=nodes, gpus=gpus, **period)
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


@pytest.mark.parametrize("gpu_count", [3, 5])
@pytest.mark.parametrize("next_user", [None, "user"])
def test_request_that_outlasts_the_plain_reservation_leaves_the_gpu_reservation_whole(next_user, gpu_count):
    cluster = create_cluster(5, gpu_count)
    cluster.start_pilot("a", 5)
    create_reservation(cluster, "gpu", 3, gpus=1)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    if next_user:
        create_reservation(cluster, "next", 3, gpus=0, start_after_s=300, user=next_user)
    assert cluster.get_run(cluster.request_urgent(3, walltime_s=600, is_immediate=True)).status == "granted"
    assert get_status(cluster, gpu_count - 2, gpus=1, user="other") == "refused"
    assert get_status(cluster, 3, gpus=1) == "granted"


def test_request_that_cannot_outlast_the_plain_reservation_uses_the_gpu_reservation():
    cluster = create_cluster(3, 3)
    create_reservation(cluster, "gpu", 3, gpus=1)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 3, gpus=0, start_after_s=300, user="other")
    assert cluster.get_run(cluster.request_urgent(3, walltime_s=600, is_immediate=True)).status == "granted"
    assert get_status(cluster, 1, gpus=0, user="other") == "refused"
    assert get_status(cluster, 3, gpus=0) == "granted"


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
    pilot = cluster.start_pilot("a", 8, min_nodes=3, demand=3)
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


@pytest.mark.parametrize("accepts_offers", [True, False])
def test_withheld_nodes_stay_with_a_pilot_that_has_a_backlog(accepts_offers):
    cluster = create_cluster(3, 3)
    pilot = cluster.start_pilot("a", 6, min_nodes=3, demand=6)
    cluster.accepts_offers = accepts_offers
    create_reservation(cluster, "gpu", 3, gpus=1)
    epochs = {name: pilot.nodes[name].state.epoch for name in cluster.plain_names}
    cluster.send_as_pilot("a", Release(epochs, "idle"))
    cluster.advance_time(1)
    assert get_status(cluster, 3, gpus=1) == "granted"
    assert all(pilot.nodes[name].state.epoch == epoch for name, epoch in epochs.items())


def extend_run(cluster, run_id, walltime_s, **arguments):
    run = cluster.scheduler.get_run("urgent" if run_id[0] == "u" else "job", run_id)
    cluster.scheduler.extend_run(run, walltime_s, cluster.now_s, **arguments)


def test_extension_of_a_quarantined_node_does_not_break_a_reservation():
    cluster = create_cluster(2, 0)
    request_id = cluster.request_urgent(1, "other", walltime_s=100)
    create_reservation(cluster, "beamtime", 2, gpus=0, start_after_s=200)
    cluster.scheduler.handle_agent_disconnect(cluster.get_run(request_id).nodes[0], cluster.now_s)
    with pytest.raises(ConflictError, match="reservation:beamtime waits for the nodes"):
        extend_run(cluster, request_id, 500)
    extend_run(cluster, request_id, 150)


def test_job_is_not_extended_into_its_users_reservation():
    cluster = create_cluster(2, 0)
    job_id = cluster.submit_job(1, 100)
    create_reservation(cluster, "beamtime", 2, gpus=0, start_after_s=200)
    with pytest.raises(ConflictError, match="reservation:beamtime waits for the nodes"):
        extend_run(cluster, job_id, 500)


def test_extension_is_held_to_the_quota_once_the_reservation_is_gone():
    cluster, principal = create_cluster(4, 0), Principal("user", "urgent", urgent_node_quota=1)
    create_reservation(cluster, "beamtime", 3, gpus=0)
    request_id = cluster.request_urgent(3)
    extend_run(cluster, request_id, 200, principal=principal)
    cluster.scheduler.delete_reservation("beamtime", cluster.now_s)
    with pytest.raises(ForbiddenError, match="the 3 nodes of open requests exceed urgent_node_quota=1"):
        extend_run(cluster, request_id, 300, principal=principal)


def test_drain_that_breaks_a_reservation_records_an_event():
    cluster = create_cluster(2, 3)
    create_reservation(cluster, "gpu", 2, gpus=1, start_after_s=5000)
    for name in [cluster.plain_names[0], *cluster.gpu_names[:2]]:
        cluster.scheduler.drain_nodes(NodeSelection(nodes=[name]), cluster.now_s)
    details = [event.detail for event in cluster.scheduler.ledger.events if event.kind == "reservation_short"]
    assert details == ["reservation:gpu of user lacks 1 of its 2 nodes"]


@pytest.mark.parametrize("change", ["extension", "minimum"])
def test_request_that_waits_for_a_restarting_agent_keeps_its_other_nodes(change):
    cluster = create_cluster(3, 0)
    first_id = cluster.request_urgent(1, walltime_s=14)
    pilot = cluster.start_pilot("a", 1)
    second_id = cluster.request_urgent(3, deadline_s=22)
    [name] = cluster.agents.keys() - pilot.nodes.keys() - set(cluster.get_run(first_id).nodes)
    cluster.scheduler.handle_agent_disconnect(name, cluster.now_s)
    if change == "extension":
        with pytest.raises(ConflictError, match=f"urgent:{second_id} waits for the nodes"):
            extend_run(cluster, first_id, 600)
    else:
        with pytest.raises(RefusedError, match="a pending urgent request needs"):
            cluster.scheduler.resize_pilot(pilot, PilotResize(min_nodes=1), cluster.now_s, is_admin=True)


@pytest.mark.parametrize("has_pending_request", [False, True])
def test_request_on_its_users_gpu_reservation_leaves_that_of_another_user_whole(has_pending_request):
    cluster = create_cluster(2, 4)
    create_reservation(cluster, "gpu", 2, gpus=1)
    create_reservation(cluster, "other-gpu", 2, gpus=1, user="other")
    create_reservation(cluster, "plain", 2, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 2, gpus=0, start_after_s=301, user="third")
    assert cluster.get_run(cluster.request_urgent(2, walltime_s=600)).status == "granted"
    if has_pending_request:  # The second does not fit, so each plan tries other orders.
        cluster.request_urgent(1, "other", gpus=1, start_after_s=30)
        cluster.request_urgent(4, "fourth")
    assert get_status(cluster, 1 if has_pending_request else 2, gpus=1, user="other") == "granted"
    assert get_status(cluster, 1, gpus=0, user="fourth") == "refused"
    assert get_status(cluster, 2, gpus=0) == "granted"


def test_request_on_its_users_gpu_reservation_leaves_the_next_shift_whole():
    cluster = create_cluster(2, 4)
    create_reservation(cluster, "gpu", 2, gpus=1)
    create_reservation(cluster, "plain", 2, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 4, gpus=0, start_after_s=301, user="other")
    assert cluster.get_run(cluster.request_urgent(2, walltime_s=600)).status == "granted"
    run_id = cluster.request_urgent(4, "other", start_after_s=310, deadline_s=320, is_immediate=True)
    cluster.advance_time(315)
    assert cluster.get_run(run_id).status == "granted"


def test_request_that_outlasts_the_plain_reservation_gets_optional_nodes_from_the_gpu_reservation():
    cluster = create_cluster(3, 3)
    create_reservation(cluster, "gpu", 3, gpus=1)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 2, gpus=0, start_after_s=301, user="other")
    assert len(cluster.get_run(cluster.request_urgent(3, min_nodes=1, walltime_s=600)).nodes) == 3


def test_request_on_its_users_gpu_reservation_displaces_no_admitted_request():
    cluster = create_cluster(2, 4)
    create_reservation(cluster, "gpu", 2, gpus=1)
    create_reservation(cluster, "plain", 2, gpus=0, duration_s=300)
    run_id = cluster.request_urgent(4, "other", start_after_s=310, deadline_s=320, is_immediate=True)
    assert cluster.get_run(cluster.request_urgent(2, walltime_s=600)).status == "granted"
    cluster.advance_time(315)
    assert cluster.get_run(run_id).status == "granted"


def test_request_on_its_users_gpu_reservation_can_be_extended():
    cluster = create_cluster(3, 3)
    create_reservation(cluster, "gpu", 3, gpus=1)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 3, gpus=0, start_after_s=300, user="other")
    run_id = cluster.request_urgent(3, walltime_s=600)
    extend_run(cluster, run_id, 700)
    assert cluster.get_run(run_id).walltime_s == 700


def test_search_for_idle_nodes_leaves_an_admitted_request_its_booked_nodes():
    cluster = create_cluster(4, 3)
    cluster.start_pilot("a", 4)
    create_reservation(cluster, "gpu", 2, gpus=1)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    create_reservation(cluster, "other", 2, gpus=0, user="other")
    for node_count, user in (1, "user"), (2, "other"):
        run_id = cluster.request_urgent(node_count, user, deadline_s=5, walltime_s=20)
        cluster.advance_time(5 if user == "other" else 0.5)
        assert cluster.get_run(run_id).status == "granted"


def test_extension_leaves_its_users_later_gpu_reservation_whole():
    cluster = create_cluster(2, 2)
    cluster.start_pilot("a", 2)
    create_reservation(cluster, "plain", 2, gpus=0, duration_s=40)
    create_reservation(cluster, "gpu", 2, gpus=1, start_after_s=100)
    run_id = cluster.request_urgent(2, walltime_s=60)
    assert sorted(cluster.get_run(run_id).nodes) == cluster.gpu_names
    with pytest.raises(ConflictError):
        extend_run(cluster, run_id, 600)


@pytest.mark.parametrize("has_pilot", [False, True])
def test_reserved_request_is_granted_before_another_users_gpu_reservation(has_pilot):
    cluster = create_cluster(2, 3)
    if has_pilot:
        cluster.start_pilot("a", 2)
    create_reservation(cluster, "gpu", 3, gpus=1, start_after_s=400)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    create_reservation(cluster, "other", 2, gpus=0, user="other")
    cluster.request_urgent(2, deadline_s=5, walltime_s=20)
    cluster.advance_time(5)
    run_id = cluster.request_urgent(2, "other", deadline_s=5, walltime_s=600)
    cluster.advance_time(5)
    assert cluster.get_run(run_id).status == "granted"


def test_reserved_request_is_granted_across_the_end_of_another_users_gpu_reservation():
    cluster = create_cluster(2, 2)
    create_reservation(cluster, "next", 1, gpus=0, start_after_s=301, user="third")
    create_reservation(cluster, "plain", 2, gpus=0)
    create_reservation(cluster, "gpu", 2, gpus=1, duration_s=300, user="other")
    assert cluster.get_run(cluster.request_urgent(2, walltime_s=600)).status == "granted"


def create_cluster_with_long_and_short_reservation(*, has_gpu_reservation):
    """The plain nodes are busy, and the GPU nodes are idle."""
    cluster = create_cluster(2, 2)
    cluster.start_pilot("a", 2)
    create_reservation(cluster, "long", 2, gpus=0, duration_s=2000)
    create_reservation(cluster, "short", 2, gpus=0, duration_s=300, user="other")
    if has_gpu_reservation:
        create_reservation(cluster, "gpu", 2, gpus=1, start_after_s=400, user="third")
    return cluster


@pytest.mark.parametrize("has_gpu_reservation", [False, True])
def test_request_takes_idle_gpu_nodes_only_if_its_reservation_can_last_on_them(has_gpu_reservation):
    cluster = create_cluster_with_long_and_short_reservation(has_gpu_reservation=has_gpu_reservation)
    first_id = cluster.request_urgent(2, deadline_s=5, walltime_s=60)
    cluster.advance_time(5)
    second_id = cluster.request_urgent(2, "other", deadline_s=5, walltime_s=120)
    cluster.advance_time(5)
    assert cluster.get_run(second_id).status == "granted"
    expected_names = cluster.plain_names if has_gpu_reservation else cluster.gpu_names
    assert set(cluster.get_run(first_id).nodes) == set(expected_names)


def test_extension_inside_its_reservation_is_granted_before_a_gpu_reservation():
    cluster = create_cluster_with_long_and_short_reservation(has_gpu_reservation=True)
    run_id = cluster.request_urgent(2, deadline_s=5, walltime_s=250)
    cluster.advance_time(5)
    end_time_s = cluster.scheduler.ledger.runs[f"urgent:{run_id}"].record.end_time_s
    extend_run(cluster, run_id, 270)
    assert cluster.scheduler.ledger.runs[f"urgent:{run_id}"].record.end_time_s == pytest.approx(
        end_time_s + 20
    )


def test_first_gpu_reservation_is_accepted_after_a_short_and_a_long_plain_one():
    cluster = create_cluster(3, 1)
    create_reservation(cluster, "short", 1, gpus=0, duration_s=300, user="other")
    create_reservation(cluster, "long", 3, gpus=0, duration_s=2000)
    create_reservation(cluster, "gpu", 1, gpus=1, start_after_s=400, user="third")
    assert set(cluster.get_run(cluster.request_urgent(3, walltime_s=900)).nodes) == set(cluster.plain_names)


def test_second_gpu_reservation_is_accepted_after_a_short_and_a_long_plain_one():
    cluster = create_cluster(3, 4)
    cluster.start_pilot("a", 3)
    create_reservation(cluster, "first-gpu", 2, gpus=1, start_after_s=400, user="first")
    create_reservation(cluster, "short", 4, gpus=0, duration_s=300, user="other")
    create_reservation(cluster, "long", 3, gpus=0, duration_s=2000)
    create_reservation(cluster, "second-gpu", 2, gpus=1, start_after_s=400, user="second")
    run_ids = [cluster.request_urgent(3, deadline_s=5, walltime_s=900)]
    cluster.advance_time(400)
    run_ids += [cluster.request_urgent(2, user, gpus=1, deadline_s=5) for user in ("first", "second")]
    cluster.advance_time(5)
    assert [cluster.get_run(run_id).status for run_id in run_ids] == ["granted"] * 3


def test_short_request_leaves_the_lasting_nodes_to_its_users_longer_reservation():
    cluster = create_cluster(3, 3)
    create_reservation(cluster, "gpu", 3, gpus=1, start_after_s=400, user="other")
    create_reservation(cluster, "long", 2, gpus=0)
    create_reservation(cluster, "short", 3, gpus=0, duration_s=300)
    cluster.request_urgent(3, walltime_s=200)
    run_id = cluster.request_urgent(2, deadline_s=5, walltime_s=900)
    cluster.advance_time(5)
    assert cluster.get_run(run_id).status == "granted"


def list_gpu_nodes(cluster, run_id):
    return [name for name in cluster.get_run(run_id).nodes if name in cluster.gpu_names]


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("scarce_count", [0, 1])
def test_displaced_request_leaves_another_users_gpu_reservation_whole(scarce_count, has_failover):
    cluster = create_cluster(2, 6)
    cluster.start_pilot("a", 2)
    create_reservation(cluster, "gpu", 2, gpus=1)
    create_reservation(cluster, "plain", 2, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 4 + scarce_count, gpus=0, start_after_s=301, user="other")
    assert len(list_gpu_nodes(cluster, cluster.request_urgent(2, walltime_s=600))) == 2
    cluster.scheduler.delete_reservation("next", cluster.now_s)
    if has_failover:
        cluster.elect_leader()
    low_id = cluster.request_urgent(2, "low", gpus=1, start_after_s=4, deadline_s=8, priority=-1)
    assert get_status(cluster, 2, gpus=1, user="high") == "granted"
    cluster.advance_time(8)
    assert cluster.get_run(low_id).status == "refused"


@pytest.mark.parametrize("min_nodes", [1, 3])
def test_outlasting_request_takes_only_the_reserved_gpu_nodes_that_it_needs(min_nodes):
    cluster = create_cluster(3, 3)
    cluster.start_pilot("a", 3)
    create_reservation(cluster, "gpu", 3, gpus=1)
    create_reservation(cluster, "plain", 3, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 1, gpus=0, start_after_s=301, user="other")
    run_id = cluster.request_urgent(3, min_nodes=min_nodes, walltime_s=600)
    cluster.advance_time(1)
    assert (len(cluster.get_run(run_id).nodes), len(list_gpu_nodes(cluster, run_id))) == (3, 1)
    assert get_status(cluster, 2, gpus=1) == "granted"


def test_request_on_one_gpu_reservation_is_not_extended_into_a_second():
    cluster = create_cluster(2, 2)
    create_reservation(cluster, "first", 2, gpus=1, duration_s=800)
    create_reservation(cluster, "second", 2, gpus=1, start_after_s=2000)
    create_reservation(cluster, "plain", 2, gpus=0, duration_s=300)
    create_reservation(cluster, "next", 2, gpus=0, start_after_s=301, user="other")
    run_id = cluster.request_urgent(2, walltime_s=600)
    assert len(list_gpu_nodes(cluster, run_id)) == 2
    with pytest.raises(ConflictError, match="reservation:second waits for the nodes"):
        extend_run(cluster, run_id, 2500)
    extend_run(cluster, run_id, 1500)


@pytest.mark.parametrize("earlier_count", [0, 50])
def test_request_moves_no_minimum_onto_the_nodes_of_any_later_reservation(earlier_count):
    cluster = create_cluster(1, 2)
    cluster.agents["n00"].description = replace(DESCRIPTION, labels={"rack": "r0"})
    cluster.connect_agent("n00")
    cluster.start_pilot("a", 3, min_nodes=1)
    cluster.accepts_offers = False
    for index in range(earlier_count):
        create_reservation(cluster, f"r{index}", 1, gpus=0, start_after_s=1000 + 10 * index, duration_s=5)
    create_reservation(cluster, "gpu", 2, gpus=1, start_after_s=2000)
    request_id = cluster.request_urgent(1, "other", labels={"rack": "r0"}, is_immediate=True)
    cluster.advance_time(2001)
    assert get_status(cluster, 2, gpus=1) == "granted"
    assert cluster.get_run(request_id).status == "refused"


def test_each_held_node_is_in_use_in_one_reservation():
    cluster = create_cluster(6, 2)
    create_reservation(cluster, "plain", 4, gpus=0)
    create_reservation(cluster, "gpu", 2, gpus=1)

    def get_used_counts():
        return {each.name: each.used_node_count for each in cluster.view.list_reservations()}

    cluster.request_urgent(2, start_after_s=2000, deadline_s=3000)
    assert get_used_counts() == {"plain": 0, "gpu": 0}
    assert (get_status(cluster, 1, gpus=1), get_status(cluster, 2, gpus=0)) == ("granted", "granted")
    assert get_used_counts() == {"plain": 2, "gpu": 1}


def test_rejection_names_the_reservations_that_have_raised_the_quota():
    cluster, principal = create_cluster(4, 0), Principal("user", "urgent", urgent_node_quota=1)
    create_reservation(cluster, "beamtime", 2, gpus=0)
    with pytest.raises(ForbiddenError, match="exceed the 2 reserved nodes and urgent_node_quota=1"):
        extend_run(cluster, cluster.request_urgent(3), 200, principal=principal)
