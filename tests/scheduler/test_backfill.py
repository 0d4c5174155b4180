import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from nodelease.config import Timeouts
from nodelease.protocol.allocation import Propose
from nodelease.protocol.errors import ForbiddenError
from nodelease.protocol.resources import NodeSelection
from tests.hypothesis_settings import UNTIMED_SETTINGS
from tests.scheduler.harness import DESCRIPTION, Cluster

NODE_COUNT = 10
GPU_LABELS = {"gpu": "a100"}


def test_short_job_backfills_and_long_job_waits():
    cluster = Cluster(4)
    cluster.submit_job(2, 100)
    big_job = cluster.submit_job(4, 50)
    long_job, short_job = cluster.submit_job(2, 200), cluster.submit_job(2, 50)
    assert [cluster.get_run(job).state for job in (big_job, long_job, short_job)] == [
        "queued",
        "queued",
        "running",
    ]
    assert cluster.get_run(big_job).reserved_nodes == ["n00", "n01", "n02", "n03"]


@pytest.mark.parametrize(("request_s", "is_kept"), [(3, True), (40, False)])
def test_job_that_loses_a_node_to_a_request_keeps_the_others_for_a_grace(request_s, is_kept):
    cluster = Cluster(10, lends_nodes=False, reclaim_grace_s=30)
    cluster.start_pilot("a", 1, max_nodes=10)
    for agent in cluster.agents.values():
        agent.has_unkillable_process = True  # Until the request has arrived.
    job_id = cluster.submit_job(8, 600)
    request_id = cluster.request_urgent(2, walltime_s=600)
    for name, agent in cluster.agents.items():
        agent.has_unkillable_process = False
        cluster.send_report(name)
    cluster.advance_time(request_s)
    assert (cluster.get_run(job_id).state, cluster.get_run(request_id).state) == ("queued", "running")
    assert len(cluster.list_nodes_of("pilot:a")) == (2 if is_kept else 8)
    cluster.finish_run(request_id)
    cluster.advance_time(3)
    assert cluster.get_run(job_id).state == "running"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="emptied nodes are kept only for one grace")
@pytest.mark.parametrize(("request_s", "has_failover"), [(100, False), (10, True)])
def test_job_that_loses_a_node_to_a_request_reclaims_no_node_twice(request_s, has_failover):
    cluster = Cluster(10, lends_nodes=False, reclaim_grace_s=30)
    cluster.start_pilot("a", 1, max_nodes=10)
    for agent in cluster.agents.values():
        agent.has_unkillable_process = True  # Until the request has arrived.
    cluster.submit_job(8, 600)
    request_id = cluster.request_urgent(2, walltime_s=600)
    for name, agent in cluster.agents.items():
        agent.has_unkillable_process = False
        cluster.send_report(name)
    if has_failover:
        cluster.elect_leader()
    cluster.advance_time(request_s)
    node_count = len(cluster.list_nodes_of("pilot:a"))
    cluster.finish_run(request_id)
    cluster.advance_time(3)
    assert len(cluster.list_nodes_of("pilot:a")) >= node_count


def test_higher_priority_starts_first():
    cluster = Cluster(2)
    cluster.submit_job(2, 10)
    low_job, high_job = cluster.submit_job(2, 10), cluster.submit_job(2, 10, priority=1)
    cluster.advance_time(11)
    assert (cluster.get_run(low_job).state, cluster.get_run(high_job).state) == ("queued", "running")


def test_job_reclaims_only_what_a_pilot_holds_above_its_nodes():
    cluster = Cluster(4)
    cluster.start_pilot("a", 2, max_nodes=4)
    assert len(cluster.list_nodes_of("pilot:a")) == 4
    first_job, second_job = cluster.submit_job(2, 100), cluster.submit_job(1, 100)
    cluster.advance_time(3)
    assert (cluster.get_run(first_job).state, cluster.get_run(second_job).state) == ("running", "queued")


def test_shrunk_pilot_regrows_before_a_waiting_job():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2, walltime_s=500)
    request_id, job = cluster.request_urgent(2), cluster.submit_job(2, 10)
    assert cluster.get_run(job).planned_start_time == pytest.approx(cluster.now_s + 502, abs=1)
    cluster.finish_run(request_id)
    assert cluster.list_nodes_of("pilot:a") == ["n00", "n01"]


@pytest.mark.parametrize(("limits_jobs", "state"), [(False, "running"), (None, "queued")])
def test_headroom_limits_jobs_by_default(limits_jobs, state):
    cluster = Cluster(4, urgent_headroom_nodes=2, headroom_limits_jobs=limits_jobs)
    cluster.submit_job(2, 100)
    assert cluster.get_run(cluster.submit_job(1, 100)).state == state


def test_only_an_administrator_can_exceed_the_headroom():
    cluster = Cluster(4, urgent_headroom_nodes=2)
    with pytest.raises(ForbiddenError, match="nodes=3 exceeds the cluster's 4 nodes minus the 2"):
        cluster.submit_job(3, 100, is_admin=False)
    with pytest.raises(ForbiddenError, match="min_nodes=3 exceeds"):
        cluster.start_pilot("large", 3, min_nodes=3, is_admin=False)
    assert cluster.get_run(cluster.submit_job(4, 100)).state == "running"


def test_entry_that_no_longer_fits_beside_the_headroom_is_told_why_and_blocks_no_other():
    cluster = Cluster(4, urgent_headroom_nodes=2)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    large_id = cluster.submit_job(2, 100, is_admin=False)
    assert cluster.get_run(cluster.submit_job(1, 100, is_admin=False)).state == "running"
    assert cluster.get_run(large_id).planned_start_time is None
    assert cluster.get_run(large_id).reason.startswith(
        "2 firm nodes exceed the 3 nodes in service minus the 2"
    )


def test_forward_step_of_cluster_time_at_a_failover_kills_no_command():
    cluster = Cluster(2)
    job_id = cluster.submit_job(2, 100)
    cluster.now_s += 3600
    for agent in cluster.agents.values():  # A model agent has no clock of its own.
        agent.grant.end_by_s += 3600
    cluster.elect_leader()
    cluster.advance_time(5)
    assert cluster.list_nodes_of(f"job:{job_id}") == ["n00", "n01"]
    cluster.finish_run(job_id)
    assert cluster.get_run(job_id).state == "succeeded"


def test_command_of_an_earlier_term_is_lost_after_the_outage_limit_on_a_silent_node(monkeypatch):
    monkeypatch.setattr("tests.scheduler.harness.TIMEOUTS", Timeouts())
    cluster = Cluster(1)
    job_id = cluster.submit_job(1, 100)
    cluster.elect_leader()
    cluster.agents["n00"].is_muted = True
    cluster.advance_time(Timeouts().outage_limit_s - 1)
    assert [rank.state for rank in cluster.get_run(job_id).ranks] == ["running"]
    cluster.advance_time(1)
    assert [rank.state for rank in cluster.get_run(job_id).ranks] == ["lost"]


def test_job_waits_for_a_silent_node_only_while_it_may_rejoin():
    cluster = Cluster(2)
    [name] = cluster.get_run(cluster.submit_job(1, 5)).nodes
    cluster.agents[name].is_muted = True
    cluster.scheduler.handle_agent_disconnect(name, cluster.now_s)
    cluster.submit_job(2, 100)
    small_id = cluster.submit_job(1, 10)
    cluster.advance_time(59)
    assert cluster.get_run(small_id).state == "queued"
    cluster.advance_time(1)
    assert cluster.get_run(small_id).state == "running"


def test_backfill_leaves_the_headroom_that_the_first_job_needs():
    cluster = Cluster(6, urgent_headroom_nodes=2, headroom_limits_jobs=True)
    cluster.submit_job(1, 100)
    first_id, later_id = cluster.submit_job(4, 100), cluster.submit_job(1, 1000)
    cluster.advance_time(101)
    assert (cluster.get_run(first_id).state, cluster.get_run(later_id).state) == ("running", "queued")


submissions = st.lists(
    st.tuples(
        st.sampled_from(["job", "job", "pilot"]),
        st.integers(1, NODE_COUNT),  # Nodes.
        st.integers(5, 300),  # Walltime.
        st.integers(0, 60),  # Time until the next submission.
        st.booleans(),  # A running job ends early.
    ),
    max_size=12,
)


@settings(UNTIMED_SETTINGS, max_examples=150)
@given(submissions, st.integers(0, 4))
def test_no_backfill_loan_or_growth_delays_a_planned_start(submissions, headroom):
    cluster = Cluster(NODE_COUNT, urgent_headroom_nodes=headroom)
    cluster.start_pilot("borrower", 1, max_nodes=NODE_COUNT, walltime_s=400)
    jobs, earliest_plans = [], {}

    def advance_time(duration_s):
        for _ in range(0, duration_s + 1, 5):
            for job in map(cluster.get_run, jobs):
                if job.planned_start_time is not None:
                    earliest_plans[job.id] = min(job.planned_start_time, earliest_plans.get(job.id, 1e18))
            cluster.advance_time(5)

    for index, (kind, node_count, walltime_s, delay_s, ends_early) in enumerate(submissions):
        if kind == "job":
            jobs.append(cluster.submit_job(node_count, walltime_s))
        else:
            cluster.start_pilot(f"p{index}", node_count, max_nodes=NODE_COUNT, walltime_s=walltime_s)
        advance_time(delay_s)
        running_jobs = [job for job in jobs if cluster.get_run(job).state == "running"]
        if ends_early and running_jobs:
            cluster.finish_run(running_jobs[0])
    advance_time(600)
    cluster.advance_time(sum(submission[2] + 5 for submission in submissions))

    for job in map(cluster.get_run, jobs):
        assert job.start_time is not None, f"{job.id} never started"
        assert job.start_time <= earliest_plans.get(job.id, job.start_time)
        assert job.end_time <= job.start_time + job.walltime_s + 0.01


def test_allowance_for_clock_drift_does_not_shorten_a_long_walltime():
    cluster = Cluster(1)
    end_time = cluster.get_run(cluster.submit_job(1, 86_400)).end_time
    while cluster.now_s < end_time - 100:
        cluster.send_report("n00")
        cluster.advance_time(60)
    assert end_time - 0.1 < cluster.agents["n00"].grant.end_by_s <= end_time


def test_new_leader_backfills_nothing_before_the_nodes_have_reported():
    cluster = Cluster(5)
    cluster.start_pilot("a", 1)
    cluster.submit_job(1, 100)
    big_job, long_job = cluster.submit_job(4, 50), cluster.submit_job(1, 1000)
    planned_start_time = cluster.get_run(big_job).planned_start_time
    cluster.agents["n04"].is_muted = True
    cluster.elect_leader()
    cluster.agents["n04"].is_muted = False
    cluster.connect_agent("n04")
    cluster.advance_time(1)
    assert cluster.get_run(long_job).state == "queued"
    assert cluster.get_run(big_job).planned_start_time == planned_start_time


def test_jobs_that_exceed_the_usable_nodes_block_no_other():
    cluster = Cluster(4)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    for _ in range(20):
        cluster.submit_job(4, 100)
    cluster.submit_job(3, 100)
    waiting_id = cluster.submit_job(3, 100)
    assert cluster.get_run(waiting_id).planned_start_time is not None


def test_open_handoff_of_a_backfilled_job_admits_no_longer_job():
    cluster = Cluster(6)
    cluster.submit_job(2, 100)
    big_job, long_job = cluster.submit_job(6, 10), cluster.submit_job(1, 150)
    planned_start_time = cluster.get_run(big_job).planned_start_time
    cluster.agents["n02"].is_muted = True  # It answers the probe after 0.1 s.
    short_job = cluster.submit_job(1, 90)
    assert (cluster.get_run(short_job).state, cluster.get_run(long_job).state) == ("starting", "queued")
    cluster.agents["n02"].is_muted = False
    cluster.send_report("n02")
    cluster.advance_time(200)
    assert cluster.get_run(big_job).start_time <= planned_start_time


def test_proposal_gives_a_long_job_no_reserved_node():
    cluster = create_labelled_cluster(4, ["n00", "n01"])
    cluster.submit_job(1, 100, labels=GPU_LABELS)
    cluster.start_pilot("a", 1, max_nodes=3)
    gpu_job = cluster.submit_job(2, 10, labels=GPU_LABELS)
    planned_start_time = cluster.get_run(gpu_job).planned_start_time
    cluster.publish_costs("a", {"n02": 50, "n03": 60}, {"n02": 10, "n03": 10})
    long_job = cluster.submit_job(1, 3000)
    cluster.send_as_pilot("a", Propose({"n02": "n01"}))
    cluster.advance_time(200)
    assert cluster.get_run(long_job).nodes == ["n02"]
    assert cluster.get_run(gpu_job).start_time <= planned_start_time


def test_resume_withdraws_the_reclaim_of_a_drain():
    cluster = Cluster(1)
    cluster.start_pilot("a", 1)
    epoch = cluster.agents["n00"].epoch
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    cluster.advance_time(1)
    cluster.scheduler.resume_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    cluster.advance_time(60)
    assert cluster.agents["n00"].epoch == epoch


def test_reservation_reclaims_no_more_surplus_than_it_needs():
    cluster = Cluster(7)
    cluster.submit_job(3, 100)
    cluster.start_pilot("a", 1, max_nodes=4)
    cluster.advance_time(1)
    job = cluster.submit_job(5, 10)
    cluster.advance_time(105)
    events = cluster.scheduler.ledger.events
    assert cluster.get_run(job).state == "running"
    assert sum(len(event.nodes) for event in events if event.kind == "reclaimed") == 2


def create_labelled_cluster(node_count, labelled_names, **policy):
    cluster = Cluster(node_count, **policy)
    for name in labelled_names:
        cluster.agents[name].description = replace(DESCRIPTION, labels=GPU_LABELS)
        cluster.connect_agent(name)
    return cluster


def test_failover_during_a_handoff_keeps_the_planned_start():
    cluster = Cluster(4)
    cluster.start_pilot("a", 1, max_nodes=2, walltime_s=3000)
    cluster.submit_job(2, 50)
    cluster.publish_costs("a", {"n00": 500, "n01": 600}, {"n00": 20, "n01": 20})
    first_job, big_job = cluster.submit_job(1, 100), cluster.submit_job(3, 10)
    cluster.submit_job(1, 100)
    planned_start_time = cluster.get_run(big_job).planned_start_time
    cluster.advance_time(25)
    cluster.elect_leader()
    assert cluster.get_run(first_job).state == "starting"
    assert cluster.get_run(big_job).planned_start_time <= planned_start_time


def test_short_job_leaves_the_surplus_of_a_reservation_with_labels():
    cluster = create_labelled_cluster(4, ["n00", "n01"])
    cluster.submit_job(1, 100, labels=GPU_LABELS)
    cluster.start_pilot("a", 2, max_nodes=3, walltime_s=3000)
    gpu_job = cluster.submit_job(2, 10, labels=GPU_LABELS)
    planned_start_time = cluster.get_run(gpu_job).planned_start_time
    cluster.publish_costs("a", {"n01": 60, "n02": 5, "n03": 50})
    cluster.submit_job(1, 20)
    cluster.demands["a"] = 1
    cluster.publish_costs("a", {})
    cluster.advance_time(3100)
    assert cluster.get_run(gpu_job).start_time <= planned_start_time


def test_proposal_keeps_no_reserved_node_in_exchange_for_one_without_its_labels():
    cluster = create_labelled_cluster(2, ["n00"])
    cluster.start_pilot("a", 1, max_nodes=2, walltime_s=3000)
    cluster.publish_costs("a", {"n00": 50, "n01": 60}, {"n00": 10})
    cluster.submit_job(1, 100)
    gpu_job = cluster.submit_job(1, 10, labels=GPU_LABELS)
    planned_start_time = cluster.get_run(gpu_job).planned_start_time
    cluster.demands["a"] = 1
    cluster.publish_costs("a", {})
    cluster.send_as_pilot("a", Propose({"n00": "n01"}))
    cluster.advance_time(3100)
    assert cluster.get_run(gpu_job).start_time <= planned_start_time


def test_headroom_limits_the_count_of_loans_but_not_their_nodes():
    cluster = create_labelled_cluster(6, ["n04", "n05"], urgent_headroom_nodes=3)
    cluster.submit_job(1, 100)
    cluster.start_pilot("a", 1, demand=1, max_nodes=2, labels=GPU_LABELS, walltime_s=100)
    cluster.submit_job(6, 10)
    cluster.demands["a"] = 2
    cluster.publish_costs("a", {})
    cluster.advance_time(5)
    assert list(cluster.get_loans()) == ["n05"]
