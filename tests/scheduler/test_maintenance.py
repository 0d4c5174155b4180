"""Maintenance windows on virtual time."""

import pytest

from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import ConflictError, InvalidInputError, NotFoundError, RefusedError
from nodelease.protocol.maintenance import MaintenanceSpec
from nodelease.protocol.resources import NodeSelection, ReservationSpec
from nodelease.scheduler import maintenance
from tests.scheduler.harness import TIMEOUTS, Cluster

MARGIN_S = TIMEOUTS.return_margin_s


def create_window(cluster, delay_s, duration_s, nodes=None, name="m"):
    spec = MaintenanceSpec(
        name=name,
        nodes=nodes or list(cluster.agents),
        start_time=cluster.now_s + delay_s,
        duration_s=duration_s,
    )
    record = cluster.scheduler.create_maintenance(spec, 0.0, cluster.now_s)
    cluster.advance_time(0.1)
    return maintenance.build_window(cluster.scheduler.ledger, record, 0.0)


def create_reservation(cluster, nodes, delay_s, duration_s):
    spec = ReservationSpec(
        name="r", user="user", nodes=nodes, start_time=cluster.now_s + delay_s, duration_s=duration_s
    )
    cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)


def advance_to(cluster, time_s):
    cluster.advance_time(time_s - cluster.now_s)


def list_event_kinds(cluster):
    return [e.kind for e in cluster.view.list_events(None, 1000, None) if e.kind.startswith("maintenance")]


@pytest.mark.parametrize("has_failovers", [False, True])
def test_pilot_keeps_its_nodes_until_its_notice_and_regrows_afterwards(has_failovers):
    cluster = Cluster(3)
    cluster.start_pilot("a", 3, notice_s=20)
    window = create_window(cluster, 1000, 500, ["n00", "n01"])
    grant = cluster.agents["n00"].grant
    assert (grant.end_by_s, grant.replaces_end) == (pytest.approx(window.start_time - MARGIN_S, abs=1), True)
    assert not cluster.agents["n02"].grant.replaces_end
    assert [grant.node for grant in cluster.allocations["a"].nodes if grant.has_maintenance] == window.nodes
    for time_s, expected_nodes in (
        (window.start_time - MARGIN_S - 21, ["n00", "n01", "n02"]),
        (window.start_time - MARGIN_S - 19, ["n02"]),
        (window.end_time - 1, ["n02"]),
    ):
        advance_to(cluster, time_s)
        if has_failovers:
            cluster.elect_leader()
        assert cluster.list_nodes_of("pilot:a") == expected_nodes
    node = cluster.view.find_node("n00")
    assert (node.state, node.reason) == ("drained", "maintenance window m")
    cluster.advance_time(2)
    assert len(cluster.list_nodes_of("pilot:a")) == 3
    assert list_event_kinds(cluster) == ["maintenance_created", "maintenance_started", "maintenance_ended"]
    assert not [key for key in cluster.store if "maintenance" in key]


def test_deletion_restores_the_grants_also_in_parts_and_across_a_failover(monkeypatch):
    monkeypatch.setattr(maintenance, "MAX_CHANGED_NODE_COUNT", 2)
    cluster = Cluster(5)
    pilot = cluster.start_pilot("a", 5)
    window = create_window(cluster, 1000, 500)
    cluster.advance_time(1)
    assert max(node.end_time_s for node in pilot.nodes.values()) == pytest.approx(
        window.start_time - MARGIN_S
    )
    cluster.scheduler.delete_maintenance("m", cluster.now_s)
    cluster.advance_time(0)
    cluster.elect_leader()
    advance_to(cluster, window.start_time + 1)
    assert min(agent.grant.end_by_s for agent in cluster.agents.values()) > pilot.end_time_s - 60
    with pytest.raises(NotFoundError):
        cluster.scheduler.delete_maintenance("m", cluster.now_s)


@pytest.mark.parametrize("is_preemptible", [False, True])
def test_long_job_is_planned_after_the_window_while_others_use_the_nodes(is_preemptible):
    cluster = Cluster(4)
    window = create_window(cluster, 1000, 500)
    cluster.start_pilot("a", 1, max_nodes=4)
    long_job, short_job = (
        cluster.submit_job(4, 2000, is_preemptible=is_preemptible),
        cluster.submit_job(2, 100),
    )
    cluster.advance_time(200)
    assert cluster.get_run(short_job).start_time < window.start_time
    assert len(cluster.list_nodes_of("pilot:a")) == 4
    planned_time = cluster.get_run(long_job).planned_start_time
    assert planned_time == pytest.approx(window.end_time + TIMEOUTS.start_margin_s)
    advance_to(cluster, window.end_time - 1)
    assert cluster.get_run(long_job).planned_start_time == planned_time
    cluster.advance_time(2)
    assert cluster.get_run(long_job).state == "running"


def test_pilot_that_is_submitted_in_a_window_starts_at_its_end():
    cluster = Cluster(2)
    window = create_window(cluster, 0, 500)
    pilot = cluster.start_pilot("a", 2)
    assert cluster.view.build_pilot(pilot).planned_start_time == pytest.approx(window.end_time, abs=3)
    advance_to(cluster, window.end_time + 1)
    assert pilot.record.start_time_s == pytest.approx(window.end_time, abs=1)


def test_requests_and_extensions_must_end_before_the_window():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    create_window(cluster, 300, 500)
    refused = cluster.get_run(cluster.request_urgent(1, walltime_s=400))
    assert refused.status == "refused" and "maintenance window m needs 2" in refused.reason
    run_id = cluster.request_urgent(1, walltime_s=200, deadline_s=600)  # Only an early start fits.
    cluster.advance_time(3)
    assert cluster.get_run(run_id).status == "granted"
    run = cluster.scheduler.get_run("urgent", run_id)
    with pytest.raises(ConflictError, match="too late for maintenance window m"):
        cluster.scheduler.extend_run(run, 400, cluster.now_s)
    cluster.scheduler.extend_run(run, 250, cluster.now_s)


def test_request_with_advance_notice_starts_after_the_window():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    window = create_window(cluster, 100, 100)
    run_id = cluster.request_urgent(2, start_after_s=150, deadline_s=260)
    advance_to(cluster, window.end_time + 1)
    assert cluster.get_run(run_id).start_time == pytest.approx(window.end_time, abs=1)


def test_window_that_would_break_a_promise_is_refused_and_changes_nothing():
    cluster = Cluster(6)
    job_id = cluster.submit_job(2, 1000)
    cluster.start_pilot("a", 1, max_nodes=4, demand=1)
    cluster.submit_job(5, 100)
    cluster.demands["a"] = 4
    cluster.publish_costs("a", {})
    cluster.advance_time(100)
    loan_names = list(cluster.get_loans())
    with pytest.raises(RefusedError, match=rf"job:{job_id} keeps n\[00-01\] for 87\d s too long"):
        create_window(cluster, 30, 100, ["n00", "n01"])
    with pytest.raises(RefusedError, match=f"the loan of pilot:a keeps {loan_names[0]}"):
        create_window(cluster, 30, 100, loan_names[:1])
    assert list_event_kinds(cluster) == []
    assert not any(node.windows for node in cluster.scheduler.ledger.nodes.values())


def test_windows_and_reservations_exclude_each_other():
    cluster = Cluster(4)
    create_window(cluster, 100, 100, ["n00", "n01"])
    with pytest.raises(RefusedError, match="maintenance window m needs 2"):
        create_reservation(cluster, 3, 50, 500)
    create_reservation(cluster, 3, 300, 500)
    with pytest.raises(RefusedError, match="reservation:r would lack 1 more"):
        create_window(cluster, 400, 100, ["n02", "n03"], "second")
    create_window(cluster, 400, 100, ["n03"], "second")


def test_windows_at_different_times_leave_a_reservation_nodes_that_last():
    cluster = Cluster(4)
    create_reservation(cluster, 3, 50, 500)
    create_window(cluster, 100, 100, ["n00"])
    with pytest.raises(RefusedError, match="reservation:r would lack 1 more"):
        create_window(cluster, 300, 100, ["n01"], "second")
    create_window(cluster, 300, 100, ["n00"], "second")
    cluster.advance_time(50)
    assert cluster.get_run(cluster.request_urgent(3, walltime_s=400, deadline_s=5)).status == "granted"


def test_window_does_not_displace_an_admitted_request():
    cluster = Cluster(2)
    run_id = cluster.request_urgent(2, start_after_s=500, deadline_s=560)
    with pytest.raises(RefusedError, match=f"urgent:{run_id} would lack 2"):
        create_window(cluster, 400, 300)


def test_immediate_window_leaves_the_notice_and_names_a_pilot_below_its_minimum():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2, min_nodes=2, notice_s=10)
    spec = MaintenanceSpec(name="m", nodes=["n00"], start_time=cluster.now_s, duration_s=100)
    record = cluster.scheduler.create_maintenance(spec, 0.0, cluster.now_s)
    assert maintenance.build_window(cluster.scheduler.ledger, record, 0.0).pilots_below_minimum == ["a"]
    assert cluster.scheduler.create_maintenance(spec, 0.0, cluster.now_s) is record
    cluster.advance_time(1)
    revoke = cluster.agents["n00"].revocations[-1]
    assert revoke.kill_at_s - revoke.signal_at_s == pytest.approx(10, abs=0.1)


def test_node_that_is_removed_and_joins_again_keeps_its_window():
    cluster = Cluster(1)
    create_window(cluster, 0, 500)
    cluster.scheduler.handle_agent_disconnect("n00", cluster.now_s)
    cluster.scheduler.remove_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    cluster.connect_agent("n00")
    cluster.advance_time(5)
    assert cluster.view.find_node("n00").state == "drained"


@pytest.mark.parametrize("has_donor", [False, True])
def test_pilot_grows_only_by_nodes_whose_window_may_admit_a_waiting_task(has_donor):
    cluster = Cluster(8, reclaim_grace_s=3)
    create_window(cluster, 1000, 500, list(cluster.agents)[:-2])
    cluster.start_pilot("a", 1, demand=1, max_nodes=8)
    [grant] = cluster.allocations["a"].nodes
    assert grant.has_maintenance
    if has_donor:
        cluster.start_pilot("b", 1, max_nodes=8)
        cluster.advance_time(5)
        assert len(cluster.list_nodes_of("pilot:b")) == 7
    cluster.send_as_pilot("a", Renew(0.0, 4, unfit_window_time_s=grant.end_time_s))
    cluster.advance_time(100)
    assert {grant.node} < set(cluster.list_nodes_of("pilot:a")) <= {grant.node, "n06", "n07"}
    cluster.send_as_pilot("a", Renew(0.0, 4))
    cluster.advance_time(100)
    assert len(cluster.list_nodes_of("pilot:a")) == 4


def test_invalid_windows_are_rejected():
    cluster = Cluster(1)
    with pytest.raises(NotFoundError, match="no node named 'x'"):
        create_window(cluster, 10, 10, ["x"])
    with pytest.raises(InvalidInputError, match="before the nodes can be empty"):
        create_window(cluster, -100, 10)
    create_window(cluster, 10, 10)
    with pytest.raises(ConflictError, match="other parameters"):
        create_window(cluster, 20, 10)
