"""The bridge's decisions on guaranteed holders, on virtual time. check_guarantee.py has a real Slurm."""

import dataclasses
import math

import pytest
from msgspec.structs import replace

from nodelease.integrations.slurm.batch_system import RESUBMISSION_INTERVAL_S, Job, SitePolicy, Window
from nodelease.integrations.slurm.bridge import CALL_INTERVAL_S
from nodelease.integrations.slurm.calls import AcquireNodes, CancelJobs, ReleaseJob, SubmitHolders
from nodelease.protocol.pool import Acquisition, PoolNode
from tests.slurm.test_bridge import HELD_JOB, NODE_TYPES, Driver

NODES, HOUR_S = frozenset(NODE_TYPES), 3600
POLICY = SitePolicy([], NODES, None, NODES, 1000 * HOUR_S, math.inf)
MAINTENANCE_POLICY = dataclasses.replace(POLICY, reservations=[Window(NODES, 3 * HOUR_S)])
REQUEST = Acquisition(key="urgent:u1", kind="deadline", node_count=2, lifetime_s=600, remaining_s=60)
STANDING = Acquisition(key="min_nodes", kind="standing", node_count=2, lifetime_s=600)


def create_driver(*acquisitions, **pool):
    driver = Driver(**pool)
    driver.policy, driver.state_fields = POLICY, {"acquisitions": list(acquisitions)}
    return driver


def add_waiting_jobs(driver, call):
    """Return their ids."""
    first_id = len(driver.jobs)
    jobs = [
        Job(f"5_{first_id + i}", "guaranteed", "pending", key=call.order.job_key)
        for i in range(call.order.node_count)
    ]
    driver.jobs += jobs
    return [job.id for job in jobs]


@pytest.mark.parametrize("acquisition", [REQUEST, STANDING], ids=["request", "standing"])
def test_restarted_bridge_adopts_the_waiting_holders_and_cancels_them_when_the_need_ends(acquisition):
    call, driver = create_driver(acquisition).run_until_change(), create_driver(acquisition, min_nodes=2)
    job_ids = add_waiting_jobs(driver, call)
    assert (len(job_ids), driver.run_until_change()) == (2, None)
    driver.state_fields = {"acquisitions": []}
    assert driver.run_until_change() == CancelJobs(job_ids, is_waiting_only=True)


def test_restarted_bridge_preempts_no_second_time():
    call, driver = create_driver(REQUEST).run_until_change(), create_driver(REQUEST)
    driver.jobs.append(Job("4", "preemptor", "pending", key=call.order.job_key))
    assert driver.run_until_change().order.preemptor_id == "4"
    driver.state_fields = {"acquisitions": []}
    assert driver.run_until_change() == CancelJobs(["4"], is_waiting_only=True)


def test_holders_of_a_waiting_reservation_outlast_a_failover():
    driver = create_driver(replace(REQUEST, is_stored=False))
    job_ids = add_waiting_jobs(driver, driver.run_until_change())
    driver.state_fields = {"acquisitions": []}
    assert driver.run_until_change(20) is None
    assert driver.run_until_change(20) == CancelJobs(job_ids, is_waiting_only=True)


def test_new_leader_that_has_not_heard_from_all_nodes_cancels_nothing():
    driver = create_driver(REQUEST)
    add_waiting_jobs(driver, driver.run_until_change())
    driver.missing_count, driver.state_fields = None, {"acquisitions": []}
    assert driver.run_until_change() is None


@pytest.mark.parametrize(("replaceable_nodes", "is_refused"), [([], True), (["n1"], False)])
def test_request_keeps_the_pool_within_max_nodes(replaceable_nodes, is_refused):
    driver = create_driver(REQUEST, max_nodes=3)
    driver.add_holders("used", "used")
    driver.state_fields["replaceable_nodes"] = replaceable_nodes
    assert (driver.run_until_change() is None) == is_refused
    assert ["max_nodes=3" in answer.refusal for answer in driver.report.acquisitions] == [True] * is_refused


def test_successors_are_submitted_before_the_release_of_a_script():
    driver = create_driver()
    driver.add_holders("leaving")
    assert driver.run_until_change() is None
    driver.jobs.append(HELD_JOB)
    driver.set_transfer(job_id="9", nodes=["n1"])
    driver.state_fields = {"acquisitions": [replace(STANDING, node_count=1, script_nodes=["n1"])]}
    call = driver.run_until_change()
    assert (call.order.is_successor, call.order.excluded_nodes) == (True, {"n2", "n3"})
    add_waiting_jobs(driver, call)
    assert isinstance(driver.run_until_change(), ReleaseJob)


def test_queries_of_many_reservations_delay_no_script_and_no_holder_and_follow_a_maintenance():
    driver = create_driver(
        *(replace(REQUEST, key=f"reservation:{index}", kind="query") for index in range(50))
    )
    assert isinstance(driver.run_until_change(), AcquireNodes)
    driver.missing_count = 1
    assert driver.run_until_change() == SubmitHolders(1)
    driver.missing_count = 0
    driver.jobs.append(HELD_JOB)
    driver.set_transfer(job_id="9", nodes=["n1"])
    assert isinstance(driver.run_until_change(), ReleaseJob)
    driver.jobs, driver.transfers = [], []
    assert len(list(iter(driver.run_until_change, None))) == 49
    driver.policy = MAINTENANCE_POLICY
    assert isinstance(driver.run_until_change(), AcquireNodes)


def test_waiting_holders_are_replaced_when_an_excluded_node_becomes_available():
    driver = create_driver(replace(STANDING, excluded_nodes=["n1"]))
    call = driver.run_until_change()
    assert call.order.excluded_nodes == {"n1"}
    add_waiting_jobs(driver, call)
    driver.state_fields = {"acquisitions": [STANDING]}
    assert driver.run_until_change().order.excluded_nodes == set()


def test_waiting_holders_are_replaced_with_an_overlap():
    driver = create_driver(STANDING)
    job_ids = add_waiting_jobs(driver, driver.run_until_change())
    for _ in range(2):
        call = driver.run_until_change(2 * RESUBMISSION_INTERVAL_S)
        assert isinstance(call, AcquireNodes)
        new_ids = add_waiting_jobs(driver, call)
        assert driver.run_until_change() == CancelJobs(job_ids, is_waiting_only=True)
        driver.jobs = [
            dataclasses.replace(j, state="not_started") if j.id in job_ids else j for j in driver.jobs
        ]
        job_ids = new_ids


def test_ordinary_holder_that_would_overlap_a_new_maintenance_is_cancelled():
    driver = create_driver()
    driver.missing_count = 1
    driver.add_holders("pending")
    assert driver.run_until_change() is None
    driver.policy = MAINTENANCE_POLICY
    assert driver.run_until_change() == CancelJobs(["1_1"], is_waiting_only=True)
    assert driver.report.max_lifetime_s < 3 * HOUR_S


@pytest.mark.parametrize(("are_jobs_waiting", "timeout_s"), [(True, 120), (False, 600)])
def test_spare_holder_is_released_sooner_if_a_job_waits(are_jobs_waiting, timeout_s):
    driver = create_driver(holder_time_limit_s=600, max_nodes=2)
    driver.add_holders("used", "used", kind="guaranteed")
    driver.nodes[1], driver.are_jobs_waiting = PoolNode("n2", "1_2", "used", is_spare=True), are_jobs_waiting
    driver.run_until_change(timeout_s - 5)
    assert driver.report.released_holder_ids == []
    driver.run_until_change(10)
    assert driver.report.released_holder_ids == ["1_2"]


def test_min_nodes_gets_ordinary_holders_and_a_warning_without_a_guarantee():
    driver = create_driver(min_nodes=2)
    driver.policy, driver.state_fields["drained_nodes"] = SitePolicy([], NODES, "no partition"), ["n3"]
    assert driver.run_until_change() == SubmitHolders(2, frozenset({"n3"}))
    assert driver.report.warnings == ["the pool's min_nodes are not guaranteed: no partition"]


def test_scheduler_of_an_earlier_release_gets_no_new_field():
    driver = Driver(min_nodes=2)
    assert driver.run_until_change() == SubmitHolders(2)
    assert (driver.report.max_lifetime_s, driver.report.guarantee) == (None, None)


def test_holders_that_have_left_are_lost_or_wait_for_min_nodes_do_not_count_against_a_request():
    driver = create_driver(STANDING, max_nodes=2)
    add_waiting_jobs(driver, driver.run_until_change())
    driver.add_holders("unreachable", "leaving", "used")
    assert driver.run_until_change(15) is None
    driver.nodes.pop()  # The listing still has its job.
    driver.state_fields["acquisitions"].append(REQUEST)
    assert driver.run_until_change(12).order.key == REQUEST.key


def test_request_is_not_refused_while_the_holders_of_a_reservation_are_coming():
    driver = create_driver(replace(REQUEST, remaining_s=-1), STANDING)
    add_waiting_jobs(driver, driver.run_until_change())
    assert (driver.run_until_change(), driver.report.acquisitions) == (None, [])
    driver.jobs, driver.state_fields["acquisitions"][1:] = [], []
    driver.run_until_change()
    assert [bool(answer.refusal) for answer in driver.report.acquisitions] == [True]


def test_waiting_guaranteed_holder_does_not_stand_in_for_one_that_a_job_needs():
    driver = create_driver(STANDING, max_nodes=5)
    driver.missing_count = 4
    add_waiting_jobs(driver, driver.run_until_change())  # Also at the start, those come first.
    assert driver.run_until_change() == SubmitHolders(3)


def test_holder_on_a_node_that_slurm_drains_leaves_like_an_ordinary_one():
    driver = create_driver(holder_time_limit_s=600)
    driver.add_holders("used", "used", kind="guaranteed")
    driver.policy = dataclasses.replace(POLICY, drained_nodes=frozenset({"n2", "n3"}))
    driver.run_until_change(100)
    [maintenance] = driver.report.maintenances
    assert (maintenance.nodes, maintenance.remaining_s) == (["n2"], pytest.approx(500, abs=5))
    driver.policy = POLICY
    driver.run_until_change()
    assert driver.report.maintenances == []


def test_query_is_repeated_when_slurm_drains_or_resumes_a_node():
    driver = create_driver(replace(REQUEST, kind="query"))
    for drained_nodes in ((), ["n2"], ()):
        driver.policy = dataclasses.replace(POLICY, drained_nodes=frozenset(drained_nodes))
        assert isinstance(driver.run_until_change(), AcquireNodes)
        assert driver.run_until_change() is None


def test_request_is_not_refused_for_a_node_whose_holder_has_left_and_still_runs():
    """Slurm's estimate counts such a job as running until its time limit."""
    driver = create_driver()
    driver.add_holders("leaving", "leaving", kind="guaranteed")
    driver.run_until_change(5)
    driver.nodes, driver.refusal, driver.state_fields = [], "only in 9 days", {"acquisitions": [REQUEST]}
    while not isinstance(driver.run_until_change(), CancelJobs):
        assert driver.report.acquisitions == []
    driver.jobs, driver.refusal = [], None
    assert isinstance(driver.run_until_change(), AcquireNodes)
    assert driver.report.acquisitions == []


def test_holder_that_runs_again_after_its_end_is_cancelled_at_the_next_listing():
    driver = create_driver(poll_interval_s=1)
    driver.add_holders("leaving", kind="guaranteed")
    driver.run_until_change(5)
    [running_job] = driver.jobs
    driver.nodes, driver.jobs = [], [dataclasses.replace(running_job, state="failed")]
    assert driver.run_until_change(10) is None
    driver.jobs = [running_job]
    assert driver.run_until_change(10) == CancelJobs(["1_1"], is_waiting_only=False)


def test_slow_reads_of_the_policy_do_not_keep_the_pool_from_growing():
    driver = create_driver(poll_interval_s=1)
    driver.policy_delay_s, driver.missing_count = 5.0, 1
    assert driver.run_until_change() == SubmitHolders(1)


def test_request_is_not_refused_for_nodes_that_waiting_holders_have_got_since_the_listing():
    driver = create_driver(STANDING)
    driver.refusal = "only in 9 days"
    add_waiting_jobs(driver, driver.run_until_change())
    driver.state_fields["acquisitions"].append(REQUEST)
    assert driver.run_until_change().order.key == REQUEST.key
    driver.jobs = [dataclasses.replace(job, state="running") for job in driver.jobs]
    assert (driver.run_until_change(5), driver.report.acquisitions) == (None, [])


def test_refused_query_is_repeated_when_it_needs_fewer_nodes():
    driver = create_driver(query := replace(REQUEST, kind="query"))
    driver.refusal = "only in 9 days"
    assert isinstance(driver.run_until_change(), AcquireNodes)
    assert driver.run_until_change() is None
    driver.state_fields = {"acquisitions": [replace(query, node_count=1)]}
    assert isinstance(driver.run_until_change(), AcquireNodes)


def test_restarted_bridge_submits_holders_after_one_call_interval():
    driver = create_driver()
    driver.missing_count = 2
    assert driver.run_until_change(1.5 * CALL_INTERVAL_S) == SubmitHolders(2)
