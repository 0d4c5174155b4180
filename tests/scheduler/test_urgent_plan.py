"""Which requests are granted when several compete, and that no task is killed for nobody."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import Release, Renew
from nodelease.protocol.errors import ConflictError
from nodelease.protocol.resources import NodeSelection, ReservationSpec
from tests.scheduler.harness import DESCRIPTION, Cluster


def describe_nodes(cluster, names, **fields):
    for name in names:
        cluster.agents[name].description = replace(DESCRIPTION, **fields)
        cluster.connect_agent(name)
    cluster.advance_time(0.1)


def count_kills(cluster):
    """Count the revocations after the one with which each node joins."""
    return sum(len(agent.revocations) - 1 for agent in cluster.agents.values())


def list_reclaimed_nodes(cluster, pilot):
    return [grant.node for grant in cluster.allocations[pilot].nodes if grant.reclaim_time_s]


def empty_nodes(cluster, names):
    for name in names:
        cluster.agents[name].has_unkillable_process = False
        cluster.send_report(name)
    cluster.advance_time(0.1)


def cancel_run(cluster, run_id):
    kind = "urgent" if run_id[0] == "u" else "job"
    cluster.scheduler.cancel_run(cluster.scheduler.get_run(kind, run_id), cluster.now_s)
    cluster.advance_time(0.1)


@pytest.mark.parametrize("is_job", [False, True])
def test_slow_nodes_get_no_substitutes(is_job):
    cluster = Cluster(10)
    cluster.start_pilot("a", 1, max_nodes=10)
    for agent in cluster.agents.values():
        agent.has_unkillable_process = True
    run_id = cluster.submit_job(3, 100) if is_job else cluster.request_urgent(3, deadline_s=120)
    cluster.advance_time(50)
    assert count_kills(cluster) == 3
    empty_nodes(cluster, [name for name, agent in cluster.agents.items() if agent.grant is None])
    assert (cluster.get_run(run_id).state, count_kills(cluster)) == ("running", 3)


def test_node_that_predicts_a_miss_gets_a_substitute_at_once():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    cluster.agents["n00"].has_unkillable_process = True
    request_id = cluster.request_urgent(1, deadline_s=30)
    report = replace(cluster.agents["n00"].build_report(cluster.now_s), exit_estimate_s=40.0)
    cluster.scheduler.handle_agent_message("n00", report, cluster.now_s)
    cluster.advance_time(0)
    assert cluster.get_run(request_id).nodes == ["n01"]


def test_job_keeps_its_position_while_a_node_empties_slowly():
    cluster = Cluster(4)
    cluster.submit_job(4, 8)
    first_id, later_id = cluster.submit_job(4, 900), cluster.submit_job(1, 21_600)
    cluster.agents["n00"].has_unkillable_process = True
    cluster.advance_time(40)
    empty_nodes(cluster, ["n00"])
    assert (cluster.get_run(first_id).state, cluster.get_run(later_id).state) == ("running", "queued")
    events = cluster.view.list_events(None, 100, None)
    assert (f"job:{first_id}", "its nodes are not empty yet") in [(e.owner, e.detail) for e in events]


def test_cancellation_withdraws_the_reclaim_of_a_waiting_job():
    cluster = Cluster(4)
    cluster.submit_job(1, 30)
    cluster.start_pilot("a", 1, max_nodes=3)
    job_id = cluster.submit_job(3, 10)
    assert len(list_reclaimed_nodes(cluster, "a")) == 2
    cancel_run(cluster, job_id)
    assert list_reclaimed_nodes(cluster, "a") == []
    cluster.advance_time(60)
    assert count_kills(cluster) == 1  # The first job's end.


def test_victims_run_until_the_nodes_that_a_request_waits_for_are_due():
    cluster = Cluster(4)
    cluster.start_pilot("a", 3)
    cluster.submit_job(1, 25)
    request_id = cluster.request_urgent(4, deadline_s=120)
    cluster.advance_time(22)
    assert (count_kills(cluster), len(list_reclaimed_nodes(cluster, "a"))) == (0, 3)
    cluster.advance_time(3)
    assert cluster.get_run(request_id).status == "granted"


@pytest.mark.parametrize(("ends_early", "status"), [(True, "granted"), (False, "refused")])
def test_request_waits_for_an_early_end_and_kills_nothing_meanwhile(ends_early, status):
    cluster = Cluster(4)
    cluster.start_pilot("a", 1)
    first_id = cluster.request_urgent(3, walltime_s=600)
    second_id = cluster.request_urgent(3, deadline_s=120)
    queued_id = cluster.submit_job(2, 10)
    cluster.advance_time(100)
    assert (cluster.get_run(second_id).status, count_kills(cluster)) == ("pending", 0)
    if ends_early:
        cluster.finish_run(first_id)
    cluster.advance_time(19.5)
    assert (cluster.get_run(second_id).status, cluster.get_run(queued_id).state) == (status, "queued")


def test_refusal_says_who_holds_the_nodes():
    cluster = Cluster(8)
    cluster.start_pilot("a", 3, min_nodes=2)
    job_id = cluster.submit_job(4, 1000)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n07"]), cluster.now_s)
    assert cluster.get_run(cluster.request_urgent(2, is_immediate=True)).reason == (
        "only 1 of the required 2 nodes can be had by the deadline: the cluster has 8, of which "
        f"job:{job_id} holds 4, pilot:a keeps 2 as its minimum, 1 are quarantined or drained"
    )


@pytest.mark.parametrize(("walltime_s", "status"), [(60, "granted"), (4000, "refused")])
def test_only_a_request_that_ends_in_time_passes_an_advance_notice(walltime_s, status):
    cluster = Cluster(4)
    cluster.start_pilot("a", 4)
    notice_id = cluster.request_urgent(4, start_after_s=3600, deadline_s=3720)
    assert (
        cluster.get_run(cluster.request_urgent(2, walltime_s=walltime_s, is_immediate=True)).status == status
    )
    cluster.advance_time(3601)
    assert cluster.get_run(notice_id).status == "granted"


def test_pilots_use_the_idle_nodes_of_an_advance_notice():
    cluster = Cluster(4)
    notice_id = cluster.request_urgent(4, start_after_s=3600, deadline_s=3720)
    long_job_id = cluster.submit_job(1, 4000)
    cluster.start_pilot("a", 1, max_nodes=4, priority=1)
    cluster.advance_time(1)
    assert (len(cluster.list_nodes_of("pilot:a")), cluster.get_run(long_job_id).state) == (4, "queued")
    cluster.advance_time(3600)
    assert cluster.get_run(notice_id).status == "granted"


def test_extension_cannot_take_the_nodes_of_a_pending_request():
    cluster = Cluster(2)
    run = cluster.scheduler.get_run("urgent", cluster.request_urgent(2, walltime_s=50))
    waiting_id = cluster.request_urgent(1, deadline_s=60)
    with pytest.raises(ConflictError, match=f"urgent:{waiting_id} waits"):
        cluster.scheduler.extend_run(run, 100, cluster.now_s)


@pytest.mark.parametrize(
    ("description", "request_fields"),
    [
        ({"labels": {"gpu": "yes"}}, {"labels": {"gpu": "yes"}}),
        ({"gpus": 2}, {"gpus": 1}),
        ({"memory_mb": 4000}, {"memory_mb": 4000}),
    ],
)
def test_scarce_nodes_go_to_the_request_that_needs_them(description, request_fields):
    cluster = Cluster(6)
    cluster.start_pilot("a", 4)
    describe_nodes(cluster, ["n04", "n05"], **description)
    plain_id = cluster.request_urgent(2, start_after_s=5, walltime_s=900)
    assert cluster.get_run(cluster.request_urgent(2, walltime_s=900, **request_fields)).nodes == [
        "n04",
        "n05",
    ]
    cluster.advance_time(6)
    assert cluster.get_run(plain_id).status == "granted"


def test_request_for_one_rack_leaves_a_pilot_its_minimum_in_another():
    cluster = Cluster(5)
    describe_nodes(cluster, ["n00", "n01"], labels={"rack": "a"})
    describe_nodes(cluster, ["n02", "n03", "n04"], labels={"rack": "b"})
    cluster.start_pilot("p", 5, min_nodes=2)
    assert cluster.get_run(cluster.request_urgent(4, same_label="rack")).status == "refused"
    assert cluster.get_run(cluster.request_urgent(3, same_label="rack")).nodes == ["n02", "n03", "n04"]


def test_refusal_counts_only_the_nodes_that_have_the_shared_label():
    cluster = Cluster(5)
    describe_nodes(cluster, ["n00"], labels={"rack": "a"})
    reason = cluster.get_run(cluster.request_urgent(2, same_label="rack")).reason
    assert reason.endswith("the cluster has 1 that have that label, with any value")


def test_higher_priority_wins_among_pending_requests():
    cluster = Cluster(2)
    cluster.submit_job(2, 20)
    low_id, high_id = cluster.request_urgent(2), cluster.request_urgent(2, priority=1)
    cluster.advance_time(60)
    assert (cluster.get_run(low_id).status, cluster.get_run(high_id).status) == ("refused", "granted")


def test_short_deadline_goes_before_an_earlier_request_that_can_wait():
    cluster = Cluster(2)
    cluster.submit_job(2, 20)
    long_id = cluster.request_urgent(2, deadline_s=600, walltime_s=1000)
    short_id = cluster.request_urgent(2, deadline_s=30, walltime_s=100)
    cluster.advance_time(125)
    assert (cluster.get_run(long_id).status, cluster.get_run(short_id).status) == ("granted", "granted")


def test_pilot_is_offered_only_nodes_that_fit_its_tasks():
    cluster = Cluster(4)
    describe_nodes(cluster, ["n03"], gpus=1)
    cluster.start_pilot("a", 1, max_nodes=4, demand=1)
    cluster.send_as_pilot("a", Renew(0.0, 4, required_sizes=[(1, 0, 1)]))
    cluster.advance_time(1)
    assert cluster.list_nodes_of("pilot:a") == ["n00", "n03"]


def test_pilots_with_a_backlog_share_the_surplus():
    cluster = Cluster(12)
    for name in ("first", "second"):
        cluster.start_pilot(name, 2, max_nodes=12)
    cluster.advance_time(cluster.config.policy.idle_release_s - 3)
    assert len(cluster.list_nodes_of("pilot:second")) == 2
    cluster.advance_time(cluster.config.policy.reclaim_grace_s + 4)
    assert [len(cluster.list_nodes_of(f"pilot:{name}")) for name in ("first", "second")] == [6, 6]
    assert count_kills(cluster) == 6


def test_pilot_gets_the_nodes_that_it_could_not_reach_back_before_a_waiting_job():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    job_id = cluster.submit_job(1, 100)
    cluster.send_as_pilot("a", Release({"n00": cluster.agents["n00"].epoch}, "unreachable"))
    cluster.advance_time(1)
    assert (cluster.list_nodes_of("pilot:a"), cluster.get_run(job_id).state) == (["n00", "n01"], "queued")
    assert cluster.view.list_events(None, 1, None)[0].kind == "regrow_confirmed"


@pytest.mark.parametrize(("reserved_count", "is_contended"), [(1, True), (2, False)])
def test_pilot_keeps_its_idle_nodes_if_its_minimum_would_break_a_reservation(reserved_count, is_contended):
    cluster = Cluster(4)
    describe_nodes(cluster, ["n00", "n01"], gpus=1)
    cluster.start_pilot("p", 4, min_nodes=1)
    spec = ReservationSpec(
        name="r", user="user", nodes=reserved_count, start_time=cluster.now_s, duration_s=1000, gpus=1
    )
    cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)
    cluster.submit_job(2, 100)
    assert cluster.allocations["p"].is_contended == is_contended


def test_victims_of_a_long_grace_are_not_the_nodes_of_a_later_request():
    cluster = Cluster(4)
    describe_nodes(cluster, ["n00"], gpus=1)
    cluster.start_pilot("p", 4)
    ages_s = {"n00": 1, "n01": 100, "n02": 100, "n03": 100}
    cluster.publish_costs("p", ages_s, dict.fromkeys(ages_s, 10))
    cluster.request_urgent(1, gpus=1, start_after_s=50, deadline_s=55)
    request_id = cluster.request_urgent(2, grace_s=15, deadline_s=40, walltime_s=45)
    assert "n00" not in cluster.scheduler.ledger.handoffs[f"urgent:{request_id}"].nodes


def test_a_stream_of_requests_reuses_its_nodes_and_returns_them_within_a_second():
    cluster = Cluster(20)
    cluster.start_pilot("tomo", 20)
    victim_counts = []
    for _ in range(30):
        run_id = cluster.request_urgent(2)
        victim_counts.append(sum(cluster.get_run(run_id).reclaimed_node_counts.values()))
        for name in cluster.get_run(run_id).nodes:
            cluster.agents[name].exit_code = 0
            cluster.send_report(name)
        cluster.advance_time(0.08)
    assert victim_counts[:3] == [2, 2, 2] and not any(victim_counts[10:])
    cluster.advance_time(0.92)
    assert len(cluster.list_nodes_of("pilot:tomo")) == 20


def test_waiting_request_displaces_no_admitted_one_after_a_failover():
    cluster = Cluster(4)
    admitted_id = cluster.request_urgent(2, start_after_s=30, deadline_s=40)
    waiting_id = cluster.request_urgent(3, walltime_s=600, deadline_s=10)
    cluster.advance_time(1)
    cluster.elect_leader()
    cluster.advance_time(40)
    assert [cluster.get_run(run_id).status for run_id in (admitted_id, waiting_id)] == ["granted", "refused"]
