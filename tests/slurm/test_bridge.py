"""The bridge's decisions on virtual time. test_real_slurm.py runs them against a real Slurm."""

import copy
import itertools
import math
from dataclasses import replace

import msgspec
import pytest

from nodelease.config import Pool
from nodelease.integrations.slurm.batch_system import Job, Window
from nodelease.integrations.slurm.bridge import CALL_INTERVAL_S, URGENT_CALL_INTERVAL_S, Bridge
from nodelease.integrations.slurm.calls import (
    AcquireNodes,
    CancelJobs,
    DeleteScripts,
    FindWaitingJobs,
    ListJobs,
    ListNodeTypes,
    ListWindows,
    ReadPolicy,
    ReadRequirements,
    RefuseScript,
    ReleaseJob,
    SubmitHolders,
    SubmitLoans,
    SubmitTransfer,
)
from nodelease.protocol.message import Command
from nodelease.protocol.pool import (
    AcquisitionReport,
    NodeShortage,
    NodeType,
    PoolNode,
    PoolState,
    ScriptRequirements,
    Transfer,
    TransferReport,
)

STEP_S = 0.125
ABSENCE_TIMEOUT_S = 600
TRANSFER = Transfer(
    key="scan.5",
    user="user",
    command=Command(("scan.sh",)),
    node_count=2,
    walltime_s=60,
    remaining_s=100,
    job_id=None,
    nodes=[],
    is_started=False,
    is_cancelled=False,
)
GPU_TYPE = NodeType(labels={"a100": "yes"}, gpus=4, memory_mb=1000)
NODE_TYPES = {"n1": NodeType(), "n2": NodeType(), "n3": GPU_TYPE}
HELD_JOB = Job("9", "transfer", "held", key="scan.5", user="user")


class Driver:
    """Gives the bridge the state and the jobs that the test has set. Its calls change neither."""

    def __init__(self, **pool):
        self.bridge = Bridge("id", Pool(**{"partition": "p", "max_nodes": 10} | pool), ABSENCE_TIMEOUT_S)
        self.now_s = 0.0
        self.missing_count, self.nodes, self.transfers, self.jobs, self.windows = 0, [], [], [], []
        self.error = self.report = self.refusal = None
        self.job_limit, self.script_states, self.requirements = math.inf, {}, ScriptRequirements()
        self.call_times_s, self.shortages, self.is_job_limit = [], [], False
        self.state_fields, self.policy, self.are_jobs_waiting = {}, None, False
        self.policy_delay_s = 0.0

    def add_holders(self, *states, kind="holder"):
        for state in states:
            number = len(self.jobs) + 1
            job = Job(f"1_{number}", kind, "running", f"n{number}")
            self.jobs.append(replace(job, state="pending", node="") if state == "pending" else job)
            if state not in ("pending", "starting"):
                self.nodes.append(PoolNode(job.node, job.id, state))

    def set_transfer(self, **fields):
        self.transfers = [msgspec.structs.replace(TRANSFER, **fields)]

    def run_until_change(self, timeout_s=30):
        """Return the first call that changes jobs, or None."""
        for _ in range(round(timeout_s / STEP_S)):
            self.now_s += STEP_S
            self.report = self.bridge.build_report(self.now_s)
            state = PoolState(
                version=0,
                missing_node_count=self.missing_count,
                nodes=self.nodes,
                transfers=self.transfers,
                shortages=self.shortages,
                **self.state_fields,
            )
            self.bridge.handle_state(state, self.now_s)
            if (call := self.bridge.plan_call(self.now_s)) is None:
                continue
            self.call_times_s.append(self.now_s)
            if isinstance(call, ListJobs):
                self.bridge.handle_jobs(self.jobs, self.now_s, copy.copy(self.script_states))
            elif isinstance(call, ReadRequirements):
                self.bridge.handle_requirements(self.requirements, self.now_s)
            elif isinstance(call, ReadPolicy):
                self.now_s += self.policy_delay_s
                self.bridge.handle_policy(self.policy, self.now_s)
            elif isinstance(call, FindWaitingJobs):
                self.bridge.handle_waiting_jobs(self.are_jobs_waiting, self.now_s)
            elif isinstance(call, AcquireNodes):
                answer = AcquisitionReport(
                    key=call.order.key, node_count=call.order.node_count, refusal=self.refusal
                )
                self.bridge.handle_answer(call.order, answer, self.now_s)
                return call
            elif isinstance(call, ListWindows):
                self.bridge.handle_windows(self.windows, self.now_s)
            elif isinstance(call, ListNodeTypes):
                self.bridge.handle_node_types(NODE_TYPES, self.now_s)
            else:
                self.is_job_limit = (
                    isinstance(call, SubmitHolders) and len(self.jobs) + call.count > self.job_limit
                )
                error = "too many jobs" if self.is_job_limit else self.error
                self.bridge.handle_result(call, error, self.now_s, is_job_limit=self.is_job_limit)
                return call
        return None


SIZE_CASES = {  # Test ID: (holders, missing_count, pool, expected_call)
    "backlog": ([], 4, {}, SubmitHolders(4)),
    "existing_jobs_count": (["pending", "starting", "unreachable", "used"], 5, {}, SubmitHolders(2)),
    "covered": (["pending", "starting"], 2, {}, None),
    "max_nodes": (["used", "leaving"], 9, {"max_nodes": 3}, SubmitHolders(2)),
    "min_nodes": (["surplus"], 0, {"min_nodes": 3}, SubmitHolders(2)),
    "backlog_is_gone": (["pending"] * 3, 1, {}, CancelJobs(["1_2", "1_3"], True)),
    "new_leader": (["pending"], None, {"min_nodes": 5}, None),
}


@pytest.mark.parametrize(
    ("holders", "missing_count", "pool", "expected_call"), SIZE_CASES.values(), ids=SIZE_CASES
)
def test_pool_size(holders, missing_count, pool, expected_call):
    driver = Driver(**pool)
    driver.add_holders(*holders)
    driver.missing_count = missing_count
    assert driver.run_until_change() == expected_call


def test_submission_with_unknown_outcome_is_not_repeated():
    driver = Driver()
    driver.missing_count, driver.error = 2, "timeout"
    assert driver.run_until_change() == SubmitHolders(2)
    assert driver.run_until_change(9) is None
    driver.add_holders("pending", "pending")
    assert driver.run_until_change() is None


@pytest.mark.parametrize("job_limit", [1, 4, 7, 100])
def test_pool_grows_to_a_limit_of_jobs_and_reports_it(job_limit):
    driver = Driver(max_nodes=1000)
    driver.missing_count, driver.job_limit = 1000, job_limit
    while driver.now_s < 100:
        call = driver.run_until_change()
        if not driver.is_job_limit:
            driver.add_holders(*["starting"] * call.count)
    assert len(driver.jobs) == job_limit
    assert driver.report.warnings == [
        f"the bridge has {job_limit} holder jobs, and cannot submit more: too many jobs"
    ]
    started_at_s = driver.now_s
    assert driver.run_until_change() == SubmitHolders(1) and driver.now_s >= started_at_s + 10  # The poll.
    driver.job_limit = math.inf
    while len(driver.jobs) < 1000:
        driver.add_holders(*["starting"] * driver.run_until_change().count)
    assert driver.now_s < started_at_s + 60
    assert driver.run_until_change() is None and driver.report.warnings == []


def test_holders_that_a_limit_keeps_waiting_are_reported():
    driver = Driver()
    driver.missing_count = 1
    driver.jobs = [Job("1_1", "holder", "pending", detail="PENDING (PartitionTimeLimit)", is_blocked=True)]
    assert driver.run_until_change() is None
    assert driver.report.warnings == ["holder jobs cannot start: PENDING (PartitionTimeLimit)"]


def test_demand_for_a_node_type_gets_holders_on_suitable_nodes_first():
    driver = Driver(max_nodes=3, poll_interval_s=CALL_INTERVAL_S)  # A listing is due at every call.
    assert driver.run_until_change() is None
    groups = driver.report.node_groups
    assert [(group.node_type, group.node_count) for group in groups] == [(NodeType(), 2), (GPU_TYPE, 1)]
    driver.missing_count, driver.shortages = 5, [NodeShortage((groups[1].key,), 1)]
    call = driver.run_until_change()
    assert (call.count, call.excluded_nodes) == (1, {"n1", "n2"})
    driver.jobs = [Job("7_0", "holder", "pending", key=call.key)]
    assert driver.run_until_change() == SubmitHolders(2)
    driver.add_holders("pending", "pending")
    assert driver.run_until_change() is None
    driver.shortages = []
    assert driver.run_until_change() == CancelJobs(["7_0"], True)


def test_calls_keep_their_interval_under_a_growing_backlog():
    driver = Driver(poll_interval_s=0.01, max_nodes=1000)
    for driver.missing_count in range(1, 20):
        assert driver.run_until_change() == SubmitHolders(driver.missing_count)
    times_s = driver.call_times_s
    assert min(later - earlier for earlier, later in itertools.pairwise(times_s)) >= CALL_INTERVAL_S


def test_surplus_is_released_after_the_idle_timeout_down_to_min_nodes():
    driver = Driver(min_nodes=2, idle_timeout_s=60)
    driver.add_holders("surplus", "surplus", "used")
    assert driver.run_until_change(59) is None and driver.report.released_holder_ids == []
    assert driver.run_until_change(2) is None and driver.report.released_holder_ids == ["1_1"]


def test_holders_above_max_nodes_are_released_at_once():
    driver = Driver(max_nodes=1)
    driver.add_holders("used", kind="loan")
    driver.add_holders("used", "surplus")
    assert driver.run_until_change(1) is None and driver.report.released_holder_ids == ["1_3", "1_2"]


@pytest.mark.parametrize("state", ["starting", "unreachable"])
def test_holder_that_is_out_of_service_is_cancelled(state):
    driver = Driver()
    driver.add_holders(state, "used")
    assert driver.run_until_change(ABSENCE_TIMEOUT_S - 1) is None
    assert driver.run_until_change() == CancelJobs(["1_1"], False)


@pytest.mark.parametrize("jobs", [[], [Job("1_1", "holder", "running", "n2")]], ids=["purged", "restarted"])
def test_only_a_listing_after_the_state_proves_a_holder_ended(jobs):
    driver = Driver()
    driver.run_until_change(1)
    driver.nodes = [PoolNode("n1", "1_1", "used")]
    driver.run_until_change(1)
    assert driver.report.ended_holder_ids == {}
    driver.bridge.handle_jobs(jobs, driver.now_s)
    assert driver.bridge.build_report(driver.now_s).ended_holder_ids == {"n1": "1_1"}


@pytest.mark.parametrize(
    ("remaining_s", "expected_limit_s"), [(1800, 1620), (425, 300), (415, None), (6 * 3600, None)]
)
def test_loan_ends_before_the_planned_start(remaining_s, expected_limit_s):
    driver = Driver(loan_partition="loan")
    driver.add_holders("pending", "pending", "pending")
    driver.missing_count, driver.windows = 3, [Window(frozenset({"a", "b"}), remaining_s)]
    expected_call = expected_limit_s and SubmitLoans(2, expected_limit_s, Window({"a", "b"}, remaining_s - 1))
    assert driver.run_until_change() == expected_call


@pytest.mark.parametrize(("error", "expected_ids"), [(None, []), ("scancel failed", ["1_1", "1_2"])])
def test_transfer_releases_its_job_before_its_holders(error, expected_ids):
    driver = Driver()
    driver.add_holders("leaving", "leaving", "used")
    driver.set_transfer()
    assert driver.run_until_change() == SubmitTransfer(TRANSFER, 97)
    driver.jobs += [replace(HELD_JOB, id="8", user="other"), HELD_JOB, replace(HELD_JOB, id="10")]
    assert driver.run_until_change() == CancelJobs(["8", "10"], True)
    assert driver.report.transfers == [TransferReport(key="scan.5", state="held", job_id="9")]
    driver.jobs[3:] = [HELD_JOB]
    driver.set_transfer(job_id="9")
    assert driver.run_until_change() is None
    driver.set_transfer(job_id="9", nodes=["n1", "n2"])
    driver.error = error
    assert driver.run_until_change() == ReleaseJob("9", ["n1", "n2"], ["n3"], ["1_1", "1_2"], TRANSFER.key)
    assert driver.report.released_holder_ids == []
    driver.jobs[3] = replace(HELD_JOB, state="pending")
    driver.jobs[0] = replace(driver.jobs[0], state="ending")
    assert driver.run_until_change(9) is None and driver.report.released_holder_ids == expected_ids
    assert driver.run_until_change(2 if error is None else 2 + CALL_INTERVAL_S) == CancelJobs(["1_2"], False)


@pytest.mark.parametrize(
    ("second_node", "second_job"),
    [
        (PoolNode("n2", "2_0", "used"), Job("2_0", "holder", "running", "n2")),
        (PoolNode("n2", "1_2", "leaving"), Job("2_0", "holder", "running", "n2")),
        (PoolNode("n2", "1_2", "leaving"), Job("1_2", "holder", "running", "n3")),
    ],
    ids=["new_holder", "new_holder_not_joined", "id_restarted_elsewhere"],
)
def test_release_cancels_only_the_holders_that_were_proven_clean(second_node, second_job):
    driver = Driver()
    driver.add_holders("leaving")
    driver.nodes.append(second_node)
    driver.jobs += [second_job, HELD_JOB]
    driver.set_transfer(job_id="9", nodes=["n1", "n2"])
    assert driver.run_until_change().holder_ids == ["1_1"]


def test_transfer_waits_only_after_a_listing():
    bridge = Driver().bridge
    bridge.handle_jobs([], 0.0)
    bridge.handle_state(PoolState(version=0, missing_node_count=0, nodes=[], transfers=[TRANSFER]), 1.0)
    bridge.handle_result(bridge.plan_call(1.0), None, 1.0)
    assert (bridge.get_wait_s(1.0), bridge.plan_call(1.0)) == (0.0, ListJobs())
    bridge.handle_jobs([], 1.0)
    assert bridge.plan_call(1.0) is None
    assert isinstance(bridge.plan_call(1.0 + URGENT_CALL_INTERVAL_S), SubmitTransfer)


def test_failing_transfer_does_not_block_another():
    driver = Driver()
    driver.jobs = [HELD_JOB, replace(HELD_JOB, id="10", key="other.6")]
    driver.set_transfer(job_id="9", nodes=["n1"])
    driver.transfers.append(msgspec.structs.replace(TRANSFER, key="other.6", job_id="10", nodes=["n2"]))
    driver.error = "invalid node count"
    assert [driver.run_until_change().job_id for _ in range(2)] == ["9", "10"]


def test_script_is_refused_after_two_failed_submissions():
    driver = Driver()
    driver.set_transfer()
    driver.error = "invalid account"
    assert [type(driver.run_until_change()) for _ in range(3)] == [SubmitTransfer, SubmitTransfer, type(None)]
    assert driver.report.transfers == [
        TransferReport(key="scan.5", state="refused", reason="invalid account")
    ]


@pytest.mark.parametrize(
    ("job_state", "expected_state"),
    [("not_started", "refused"), ("running", "running"), ("failed", "failed"), (None, "unknown")],
)
def test_refusal_needs_proof_that_the_job_never_started(job_state, expected_state):
    driver = Driver()
    driver.jobs = [replace(HELD_JOB, state="pending")]
    driver.set_transfer(job_id="9", nodes=["n1", "n2"], remaining_s=2)
    assert driver.run_until_change() == CancelJobs(["9"], True) and driver.report.transfers == []
    driver.jobs = [replace(HELD_JOB, state=job_state)] if job_state else []
    assert driver.run_until_change(1) is None
    assert [report.state for report in driver.report.transfers] == [expected_state]


@pytest.mark.parametrize(
    ("job_state", "script_state", "expected_state"),
    [
        ("running", "pending", None),  # In its Prolog.
        ("running", "started", "running"),
        ("running", "refused", "refused"),
        ("failed", "refused", "refused"),
        ("failed", "succeeded", "failed"),  # Cancelled, or at its time limit.
        ("held", "started", "unknown"),  # The controller has crashed.
        ("held", "succeeded", "succeeded"),
        ("not_started", "started", "unknown"),
        (None, "succeeded", "succeeded"),
        (None, "failed", "failed"),
    ],
)
def test_state_of_the_script_decides_the_report(job_state, script_state, expected_state):
    driver = Driver()
    driver.jobs = [replace(HELD_JOB, state=job_state)] if job_state else []
    driver.script_states = {"scan.5": script_state}
    driver.set_transfer(job_id="9", nodes=["n1", "n2"])
    assert driver.run_until_change(1) is None
    assert [report.state for report in driver.report.transfers] == (
        [expected_state] if expected_state else []
    )


@pytest.mark.parametrize(
    ("exit_delay_s", "is_bridge_restarted", "expected_state"),
    [(10, False, "succeeded"), (74, False, "failed"), (10, True, "failed")],
)
def test_success_counts_if_it_provably_precedes_the_timeout(
    exit_delay_s, is_bridge_restarted, expected_state
):
    report = report_timed_out_success(exit_delay_s, is_bridge_restarted)
    assert report.state == expected_state
    assert expected_state == "succeeded" or "its script exited with 0" in report.reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the time of the release is not stored")
def test_success_before_the_timeout_counts_after_a_restart_of_the_bridge():
    assert report_timed_out_success(10, is_bridge_restarted=True).state == "succeeded"


def report_timed_out_success(exit_delay_s, is_bridge_restarted):
    driver = Driver()
    driver.jobs, driver.script_states = [HELD_JOB], {"scan.5": "pending"}
    driver.set_transfer(job_id="9", nodes=["n1", "n2"])
    assert isinstance(driver.run_until_change(), ReleaseJob)
    released_at_s = driver.now_s
    driver.set_transfer(job_id="9", nodes=["n1", "n2"], is_started=True)
    driver.jobs, driver.script_states = [replace(HELD_JOB, state="running")], {"scan.5": "started"}
    if is_bridge_restarted:
        driver.bridge = Driver().bridge
    driver.run_until_change(1)
    driver.script_states = {"scan.5": "succeeded"}
    driver.bridge.handle_script_states(driver.script_states, released_at_s + exit_delay_s)
    driver.now_s, driver.jobs = released_at_s + 80, [replace(HELD_JOB, state="failed", timeout_after_s=75)]
    driver.run_until_change(5)
    [report] = driver.report.transfers
    return report


@pytest.mark.parametrize(("job_state", "remaining_s"), [("running", 2), ("failed", 100), (None, 100)])
def test_refusal_follows_the_claim_of_the_script(job_state, remaining_s):
    driver = Driver()
    driver.jobs = [replace(HELD_JOB, state=job_state)] if job_state else []
    driver.script_states = {"scan.5": "pending"}
    driver.set_transfer(job_id="9", nodes=["n1", "n2"], remaining_s=remaining_s)
    assert driver.run_until_change() == RefuseScript("scan.5") and driver.report.transfers == []


def test_only_scripts_without_a_request_and_a_job_are_deleted():
    driver = Driver()
    driver.jobs = [replace(HELD_JOB, state="running"), replace(HELD_JOB, id="8", key="a.1", state="running")]
    driver.script_states = {"scan.5": "started", "a.1": "started", "b.2": "succeeded"}
    driver.set_transfer(job_id="9", nodes=["n1", "n2"], is_started=True)
    assert driver.run_until_change() == DeleteScripts(["b.2"])
    assert driver.run_until_change() is None


def test_requirements_are_read_again_until_the_commit():
    driver = Driver()
    driver.jobs = [HELD_JOB]
    driver.set_transfer(job_id="9")
    driver.run_until_change(1)
    driver.requirements = ScriptRequirements(excluded_nodes=["n1"])
    driver.run_until_change()
    assert [report.requirements for report in driver.report.transfers] == [driver.requirements]


def test_loan_holder_is_no_longer_than_max_loan_s():
    driver = Driver()
    driver.bridge = Bridge("id", Pool(partition="p", max_nodes=9, loan_partition="l"), ABSENCE_TIMEOUT_S, 290)
    driver.add_holders("pending")
    driver.missing_count, driver.windows = 1, [Window(frozenset({"a"}), 1800)]
    assert driver.run_until_change().time_limit_s == 300


def test_holder_that_a_crashed_controller_has_revived_is_cancelled():
    driver = Driver()
    driver.add_holders("leaving")
    assert driver.run_until_change(1) is None
    driver.nodes = []
    assert driver.run_until_change(29) is None
    assert driver.run_until_change(3) == CancelJobs(["1_1"], False)


def test_unreadable_script_states_delay_only_the_reports_of_scripts():
    driver = Driver()
    driver.jobs, driver.script_states = [replace(HELD_JOB, state="running")], None
    driver.set_transfer(job_id="9", nodes=["n1", "n2"], remaining_s=2)
    driver.missing_count = 1
    assert driver.run_until_change() == SubmitHolders(1)
    assert driver.report.transfers == [] and "output_directory" in driver.report.warnings[0]
    driver.missing_count, driver.script_states = 0, {"scan.5": "started"}
    assert driver.run_until_change() is None
    assert [report.state for report in driver.report.transfers] == ["running"]
    assert driver.report.warnings == []


def test_new_holder_on_the_node_of_an_unreported_script_is_not_released():
    driver = Driver()
    driver.jobs = [HELD_JOB]
    driver.set_transfer(job_id="9", nodes=["n2"])
    assert isinstance(driver.run_until_change(), ReleaseJob)
    driver.jobs, driver.script_states = [replace(HELD_JOB, state="succeeded")], None
    assert driver.run_until_change(1) is None
    driver.add_holders("used")
    assert driver.run_until_change(5) is None
    assert driver.report.released_holder_ids == []


@pytest.mark.parametrize("has_crashed", [False, True], ids=["CANCELLED", "FAILED"])
def test_report_says_whether_a_released_script_had_already_failed(has_crashed):
    driver = Driver()
    driver.jobs, driver.script_states = [replace(HELD_JOB, state="failed", has_crashed=has_crashed)], {}
    driver.set_transfer(job_id="9", nodes=["n1"], is_started=True, is_cancelled=True)
    driver.run_until_change(1)
    assert [report.has_ended_before_cancellation for report in driver.report.transfers] == [has_crashed]
