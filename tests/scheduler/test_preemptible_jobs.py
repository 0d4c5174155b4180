"""Jobs that yield to urgent requests."""

import signal

import pytest

from nodelease.protocol.allocation import Release
from nodelease.protocol.resources import Principal, ReservationSpec, UrgentSpec
from tests.scheduler.harness import COMMAND, Cluster


def submit_preemptible_job(cluster, nodes, **fields):
    return cluster.submit_job(nodes, 1000, is_preemptible=True, **fields)


def list_preempted_jobs(cluster, request_id):
    answer = cluster.get_run(request_id)
    assert answer.status == "granted"
    return sorted(answer.preempted_jobs)


def test_job_gets_its_notice_and_returns_to_the_head_of_the_queue():
    cluster = Cluster(4)
    job_id = submit_preemptible_job(cluster, 4, notice_s=20, signal_number=signal.SIGUSR1)
    other_id = cluster.submit_job(4, 1000, priority=5)
    request_id = cluster.request_urgent(1, grace_s=25)
    revocations = [agent.revocations[-1] for agent in cluster.agents.values()]
    assert {(r.signal_number, round(r.kill_at_s - r.signal_at_s)) for r in revocations} == {
        (signal.SIGUSR1, 20)
    }
    cluster.elect_leader()
    job = cluster.get_run(job_id)
    assert (job.state, job.preemption_count) == ("queued", 1)
    assert list_preempted_jobs(cluster, request_id) == [job_id]
    cluster.finish_run(request_id)
    assert (cluster.get_run(job_id).state, cluster.get_run(other_id).state) == ("running", "queued")
    cluster.finish_run(job_id)
    assert cluster.get_run(job_id).state == "succeeded"


def test_failover_during_the_notice_still_queues_the_job_again():
    cluster = Cluster(2)
    job_id = submit_preemptible_job(cluster, 2, notice_s=10)
    for agent in cluster.agents.values():
        agent.has_unkillable_process = True
    request_id = cluster.request_urgent(1, grace_s=10)
    cluster.elect_leader()
    for name, agent in cluster.agents.items():
        agent.has_unkillable_process = False
        cluster.send_report(name)
    cluster.advance_time(1)
    assert (cluster.get_run(job_id).state, cluster.get_run(request_id).status) == ("queued", "granted")


def test_pilots_yield_before_a_job():
    cluster = Cluster(8)
    submit_preemptible_job(cluster, 4)
    cluster.start_pilot("sweep", 4)
    assert list_preempted_jobs(cluster, cluster.request_urgent(4)) == []


def test_nodes_of_a_needed_job_replace_the_victims():
    cluster = Cluster(10)
    job_id = submit_preemptible_job(cluster, 6)
    cluster.start_pilot("sweep", 4)
    request_id = cluster.request_urgent(7)
    assert list_preempted_jobs(cluster, request_id) == [job_id]
    assert cluster.get_run(request_id).reclaimed_node_counts == {"sweep": 1}


def test_no_job_yields_unless_that_suffices():
    cluster = Cluster(8)
    job_id = submit_preemptible_job(cluster, 4)
    cluster.submit_job(4, 1000)
    request_id = cluster.request_urgent(5, deadline_s=10)
    cluster.advance_time(10)
    answer = cluster.get_run(request_id)
    assert (answer.status, answer.secured_node_count, cluster.get_run(job_id).restart_count) == (
        "refused",
        4,
        0,
    )


def test_no_job_yields_if_its_nodes_do_not_answer():
    cluster = Cluster(4)
    job_id = submit_preemptible_job(cluster, 4)
    cluster.agents["n00"].is_unreachable = True
    request_id = cluster.request_urgent(4, deadline_s=10)
    cluster.advance_time(10)
    assert (cluster.get_run(request_id).status, cluster.get_run(job_id).state) == ("refused", "running")


def test_request_waits_for_a_known_end_to_spare_a_job():
    cluster = Cluster(8)
    submit_preemptible_job(cluster, 4)
    cluster.submit_job(4, 20)
    request_id = cluster.request_urgent(4)
    cluster.advance_time(25)
    assert list_preempted_jobs(cluster, request_id) == []


@pytest.mark.parametrize(("node_count", "expected_indexes"), [(1, [2]), (3, [1]), (4, [1, 2]), (6, [0])])
def test_the_jobs_that_lose_the_least_yield(node_count, expected_indexes):
    cluster = Cluster(10)
    job_ids = []
    for nodes in (6, 3, 1):
        job_ids.append(submit_preemptible_job(cluster, nodes))
        cluster.advance_time(100)
    spec = UrgentSpec(id="dry", nodes=node_count, deadline_s=60, walltime_s=10, command=COMMAND)
    estimate = cluster.scheduler.estimate_urgent(spec, "user", cluster.now_s)
    preempted_ids = list_preempted_jobs(cluster, cluster.request_urgent(node_count))
    assert preempted_ids == estimate.preempted_jobs == [job_ids[index] for index in expected_indexes]


def test_two_requests_share_one_job():
    cluster = Cluster(8)
    job_ids = [submit_preemptible_job(cluster, 4) for _ in range(2)]
    for request_id in ("u8", "u9"):
        spec = UrgentSpec(id=request_id, nodes=2, deadline_s=60, walltime_s=10, command=COMMAND)
        cluster.scheduler.request_urgent(spec, Principal("user", "admin"), cluster.now_s)
    cluster.advance_time(1)
    assert [cluster.get_run(each).status for each in ("u8", "u9")] == ["granted", "granted"]
    assert sum(cluster.get_run(each).preemption_count for each in job_ids) == 1


def test_advance_notice_signals_the_job_once_and_no_earlier_than_needed():
    cluster = Cluster(4)
    job_id = submit_preemptible_job(cluster, 4, notice_s=40)
    request_id = cluster.request_urgent(4, start_after_s=200, deadline_s=260)
    cluster.advance_time(159)
    assert cluster.get_run(job_id).state == "running"
    cluster.advance_time(42)
    assert (cluster.get_run(request_id).status, cluster.get_run(job_id).preemption_count) == ("granted", 1)


def test_nodes_count_toward_the_headroom_and_reservations():
    cluster = Cluster(10, urgent_headroom_nodes=4)
    job_ids = [
        submit_preemptible_job(cluster, 4, is_admin=False),
        cluster.submit_job(6, 1000, is_admin=False),
    ]
    assert [cluster.get_run(each).state for each in job_ids] == ["running", "running"]
    assert cluster.view.build_status("leader").urgent_available_node_count == 4
    spec = ReservationSpec(name="beam", user="other", nodes=4, start_time=0, duration_s=5000)
    cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)
    assert list_preempted_jobs(cluster, cluster.request_urgent(4, user="other")) == job_ids[:1]


def test_preemption_uses_no_restart():
    cluster = Cluster(2)
    job_id = submit_preemptible_job(cluster, 2, restarts=1)
    cluster.finish_run(cluster.request_urgent(2))
    cluster.agents["n00"].boot_id, cluster.agents["n00"].grant = "boot2", None
    cluster.connect_agent("n00")
    cluster.send_report("n00")
    cluster.advance_time(5)
    job = cluster.get_run(job_id)
    assert (job.state, job.restart_count, job.preemption_count) == ("running", 2, 1)


@pytest.mark.parametrize("spare_count", [0, 1])
def test_shrunk_pilot_only_borrows_the_nodes_that_a_preempted_job_needs(spare_count):
    """By its walltime the request outlasts the pilot, so a regrowth would not delay the planned start."""
    cluster = Cluster(6 + spare_count)
    pilot = cluster.start_pilot("a", 6 + spare_count, demand=3, min_nodes=3, walltime_s=20_000)
    job_id = submit_preemptible_job(cluster, 3)
    other_ids = [cluster.submit_job(1, 1000) for _ in range(spare_count)]
    epochs = {name: node.state.epoch for name, node in list(pilot.nodes.items())[3:]}
    cluster.send_as_pilot("a", Release(epochs, "idle"))
    cluster.advance_time(1)
    request_id = cluster.request_urgent(2, walltime_s=30_000)
    assert list_preempted_jobs(cluster, request_id) == [job_id]
    cluster.demands["a"] = 6 + spare_count
    cluster.publish_costs("a", {})
    for other_id in other_ids:
        cluster.finish_run(other_id)
    cluster.advance_time(100)
    assert (pilot.regular_node_count, len(pilot.loaned_nodes)) == (3 + spare_count, 1)
    cluster.finish_run(request_id)
    cluster.advance_time(cluster.config.policy.max_loan_s)
    assert cluster.get_run(job_id).state == "running"


def test_optional_nodes_preempt_no_job():
    cluster = Cluster(6)
    submit_preemptible_job(cluster, 4)
    request_id = cluster.request_urgent(3, min_nodes=1)
    assert (list_preempted_jobs(cluster, request_id), len(cluster.get_run(request_id).nodes)) == ([], 2)


def test_job_that_the_minimum_needs_also_supplies_the_optional_nodes():
    cluster = Cluster(4)
    job_id = submit_preemptible_job(cluster, 4)
    request_id = cluster.request_urgent(3, min_nodes=1)
    assert (list_preempted_jobs(cluster, request_id), len(cluster.get_run(request_id).nodes)) == ([job_id], 3)


def test_cancellation_shortens_the_notice_of_a_preemption():
    cluster = Cluster(1)
    job_id = submit_preemptible_job(cluster, 1, notice_s=20, signal_number=signal.SIGUSR1)
    agent = cluster.agents["n00"]
    agent.has_unkillable_process = True
    request_id = cluster.request_urgent(1, grace_s=25)
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", job_id), cluster.now_s)
    cluster.advance_time(0.1)
    assert [each.signal_number for each in agent.revocations[-2:]] == [signal.SIGUSR1, signal.SIGTERM]
    assert agent.revocations[-1].kill_at_s <= cluster.now_s + 2
    agent.has_unkillable_process = False
    cluster.send_report("n00")
    cluster.advance_time(1)
    assert (cluster.get_run(job_id).state, cluster.get_run(request_id).status) == ("cancelled", "granted")


def test_exit_on_the_first_node_is_no_result_if_the_steps_were_signalled():
    cluster = Cluster(2)
    job_id = submit_preemptible_job(cluster, 2, is_once=True)
    first_name = cluster.get_run(job_id).nodes[0]
    agent = cluster.agents[first_name]
    agent.has_unkillable_process = True
    cluster.request_urgent(1, grace_s=10)
    agent.has_unkillable_process, agent.exit_code = False, 0
    cluster.send_report(first_name)
    cluster.advance_time(1)
    assert cluster.get_run(job_id).preemption_count == 1
