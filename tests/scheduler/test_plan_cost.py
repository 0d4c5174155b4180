"""The work of a plan, counted in calls, does not grow with the nodes that it leaves alone."""

import cProfile
import gc
import itertools
import pstats

import pytest
from msgspec.structs import replace

from nodelease.protocol.resources import NodeSelection, Principal, UrgentSpec
from nodelease.scheduler import handoff_state, reconcile
from nodelease.scheduler.planning import backfill, offers, plan, reclaims
from nodelease.scheduler.planning.plan import compute_plan
from nodelease.scheduler.planning.results import Scope
from tests.scheduler.harness import COMMAND, Cluster
from tests.scheduler.test_backfill import GPU_LABELS, create_labelled_cluster
from tests.scheduler.test_reservations import create_reservation


def count_calls(function, *arguments):
    with cProfile.Profile() as profile:
        function(*arguments)
    return pstats.Stats(profile).total_calls


def count_plan_calls(node_count):
    cluster = Cluster(node_count)
    cluster.submit_job(node_count // 2, 1000)
    cluster.start_pilot("a", node_count // 2)
    cluster.publish_costs(
        "a", {name: index + 1 for index, name in enumerate(cluster.list_nodes_of("pilot:a"))}
    )
    cluster.submit_job(node_count, 1000)
    spec = UrgentSpec(id="u", nodes=10, deadline_s=60, walltime_s=60, grace_s=0, command=COMMAND)
    return (
        count_calls(cluster.scheduler.estimate_urgent, spec, "user", cluster.now_s),
        count_calls(compute_plan, cluster.scheduler.ledger, Scope.ALL),
    )


def test_plan_does_not_read_every_node():
    for small_count, large_count in zip(count_plan_calls(100), count_plan_calls(1000), strict=True):
        assert large_count < 1.1 * small_count


def test_job_that_exceeds_the_usable_nodes_costs_no_search():
    def count_queue_calls(job_count):
        cluster = Cluster(200)
        cluster.scheduler.drain_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
        for _ in range(job_count):
            cluster.submit_job(200, 100)
        return count_calls(compute_plan, cluster.scheduler.ledger, Scope.ALL)

    assert (count_queue_calls(21) - count_queue_calls(1)) / 20 < 50


@pytest.mark.parametrize("has_pilot", [True, False])
def test_plan_is_linear_in_the_requests_that_start_together(has_pilot):
    def count_request_calls(request_count):
        cluster = Cluster(4 * request_count)
        if has_pilot:
            cluster.start_pilot("a", 4 * request_count)
        for index in range(request_count):
            spec = UrgentSpec(id=f"u{index}", nodes=4, deadline_s=60, walltime_s=60, command=COMMAND)
            cluster.scheduler.request_urgent(spec, Principal("user", "admin"), cluster.now_s)
        return count_calls(compute_plan, cluster.scheduler.ledger, Scope.URGENT)

    assert count_request_calls(200) < 11 * count_request_calls(20)


@pytest.mark.parametrize("grace_s", [0, 5])
def test_no_step_of_a_drain_or_its_end_changes_all_nodes(monkeypatch, grace_s):
    for module in (offers, plan, reclaims, reconcile):
        monkeypatch.setattr(module, "MAX_CHANGED_NODE_COUNT", 10)
    cluster = Cluster(100)
    cluster.start_pilot("a", 100)
    selection = NodeSelection(nodes=list(cluster.agents), grace_s=grace_s)
    cluster.scheduler.drain_nodes(selection, cluster.now_s)
    cluster.advance_time(grace_s + 2)
    assert not cluster.list_nodes_of("pilot:a")
    cluster.scheduler.resume_nodes(selection, cluster.now_s)
    cluster.advance_time(2)
    assert len(cluster.list_nodes_of("pilot:a")) == 100
    events = [e for e in cluster.scheduler.ledger.events if e.kind in ("revoked", "regrow_confirmed")]
    assert sum(len(event.nodes) for event in events) == 200
    assert max(len(event.nodes) for event in events) <= 20


def test_large_jobs_do_not_start_in_one_plan(monkeypatch):
    starting_counts, plan_entries = [], backfill.QueuePlanner.plan_entries

    def record_starts(planner, entries):
        plan_entries(planner, entries)
        starting_counts.append(sum(len(a.kill_times_s) for a in planner._plan.assignments.values()))

    monkeypatch.setattr(backfill.QueuePlanner, "plan_entries", record_starts)
    monkeypatch.setattr(backfill, "MAX_STARTING_NODE_COUNT", 10)
    cluster = Cluster(60)
    blocker_id = cluster.submit_job(60, 100)
    job_ids = [cluster.submit_job(node_count, 100) for node_count in (8, 20, 8, 8, 8, 8)]
    starting_counts.clear()
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", blocker_id), cluster.now_s)
    cluster.advance_time(3)
    assert [cluster.get_run(job_id).state for job_id in job_ids] == ["running"] * 6
    assert max(starting_counts) == 20


def test_plan_is_linear_in_the_requests_that_wait_for_slow_nodes():
    def count_request_calls(request_count):
        cluster = create_labelled_cluster(4 * request_count + 1, ["n00"])
        cluster.start_pilot("a", 4 * request_count + 1)
        cluster.submit_job(1, 100, labels=GPU_LABELS)  # With one pool, no late node is counted.
        for agent in cluster.agents.values():
            agent.has_unkillable_process = True
        for index in range(request_count):
            spec = UrgentSpec(
                id=f"r{index}", nodes=4, deadline_s=60, walltime_s=60, grace_s=0, command=COMMAND
            )
            cluster.scheduler.request_urgent(spec, Principal("user", "admin"), cluster.now_s)
        cluster.advance_time(2)
        assert len(cluster.scheduler.ledger.handoffs) >= request_count
        return count_calls(compute_plan, cluster.scheduler.ledger, Scope.URGENT)

    assert count_request_calls(200) < 12 * count_request_calls(20)


def test_renewals_leave_no_reference_cycles():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    gc.collect()
    for _ in range(100):
        cluster.publish_costs("a", {})
    assert gc.collect() == 0


def test_large_handoff_waits_longer_for_a_silent_node(monkeypatch):
    monkeypatch.setattr(handoff_state, "MESSAGE_DURATION_PER_NODE_S", 0.3)
    cluster = Cluster(12)
    for agent in cluster.agents.values():
        agent.is_muted = True
    cluster.submit_job(10, 100)
    nodes = cluster.scheduler.ledger.nodes.values()
    cluster.advance_time(2)
    assert not any(node.quarantine for node in nodes)
    cluster.advance_time(2)
    assert any(node.quarantine for node in nodes)


def test_node_list_is_not_repeated_to_a_running_rank():
    cluster = Cluster(20)
    job_id = cluster.submit_job(20, 1000)
    assert [agent.grant.rank_command.node_list for agent in cluster.agents.values()] == ["n[00-19]"] * 20
    scheduler = cluster.scheduler
    scheduler.extend_run(scheduler.get_run("job", job_id), 2000, cluster.now_s, is_admin=True)
    cluster.advance_time(0.1)
    assert [agent.grant.rank_command.node_list for agent in cluster.agents.values()] == [""] * 20


@pytest.mark.parametrize("reserved_count", [17, 18])
def test_same_label_jobs_that_wait_for_reservations_do_not_each_shift_them(reserved_count):
    cluster = Cluster(20, urgent_headroom_nodes=2)
    for index, (name, agent) in enumerate(cluster.agents.items()):
        agent.description = replace(agent.description, labels={"rack": f"r{index // 2}"})
        cluster.connect_agent(name)
    cluster.advance_time(1)
    for day in range(30):
        create_reservation(cluster, reserved_count, (1 + 24 * day) * 3600, 8 * 3600, name=f"day{day}")

    walltimes_s = iter(range(7200, 0, -1))  # A plan skips a job that is as long as one that could not start.

    def add_jobs_and_count_calls():
        for _ in range(5):
            job_id = cluster.submit_job(2, next(walltimes_s), same_label="rack")
            assert cluster.get_run(job_id).state == "queued"
        return count_calls(compute_plan, cluster.scheduler.ledger, Scope.ALL)

    first_count = add_jobs_and_count_calls()
    assert (add_jobs_and_count_calls() - first_count) / 5 < 2000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one entry of any size is granted in one step")
def test_no_step_grants_more_than_the_starting_node_count(monkeypatch):
    monkeypatch.setattr(backfill, "MAX_STARTING_NODE_COUNT", 10)
    cluster, owned_counts = Cluster(60), [0]
    run_step = cluster.scheduler.run_step

    def count_owned_nodes(now_s):
        output = run_step(now_s)
        owned_counts.append(sum(node.owner is not None for node in cluster.scheduler.ledger.nodes.values()))
        return output

    monkeypatch.setattr(cluster.scheduler, "run_step", count_owned_nodes)
    cluster.submit_job(60, 100)
    cluster.advance_time(3)
    assert owned_counts[-1] == 60
    assert max(after - before for before, after in itertools.pairwise(owned_counts)) <= 10


def test_plan_is_linear_in_the_requests_inside_a_reservation():
    def count_request_calls(request_count):
        cluster = Cluster(request_count)
        create_reservation(cluster, request_count, user="user")
        for index in range(request_count):
            spec = UrgentSpec(id=f"u{index}", nodes=1, deadline_s=60, walltime_s=60 + index, command=COMMAND)
            cluster.scheduler.request_urgent(spec, Principal("user", "admin"), cluster.now_s)
        return count_calls(compute_plan, cluster.scheduler.ledger, Scope.URGENT)

    assert count_request_calls(100) < 11 * count_request_calls(10)
