"""Worker pools on virtual time, against the agents' real fences."""

import itertools

import msgspec
import pytest

from nodelease.pilot.queue.records import Withdrawn
from nodelease.pilot.queue.resubmissions import resubmit_tasks
from nodelease.pilot.queue.submissions import Conditions
from nodelease.protocol.allocation import Accept, Offer, Release, Renew
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.tasks import Resubmission
from nodelease.protocol.workers import Work, WorkerCost, WorkerPoolReport, WorkerPoolSpec
from tests.pilot.calls import list_tasks
from tests.pilot.harness import STEP_S, TIMEOUTS, Harness, create_task

NEVER_EXITS = ("sleep", "1e9", "0")


class PoolHarness(Harness):
    """Its program reports at each step while `report_fields` is not None."""

    def __init__(self, node_count=2, slots=2, **description_fields):
        super().__init__(node_count, slots, **description_fields)
        self.report_fields = None
        self.sequences = itertools.count()

    @property
    def workload(self):
        return self.pilot.core.workload

    def start_pool(self, id="pool", command=NEVER_EXITS, **fields):
        self.workload.pool.start(WorkerPoolSpec(id=id, command=command, **fields))
        self.run_for(1)

    def step(self):
        if self.report_fields is not None:
            report = WorkerPoolReport(id="pool", sequence=next(self.sequences), **self.report_fields)
            self.workload.apply_report(report, self.now_s)
        super().step()
        self.pool_spec = self.workload.pool.stored_spec = self.workload.pool.spec

    def count_processes(self):
        return [len(node.processes) for node in self.nodes.values()]

    def get_workers(self):
        return {worker.node: worker for worker in self.workload.get_status("pool", 1).workers}

    def get_cost(self, node):
        return self.workload.get_cost(node, 0.0)

    def offer(self, nodes, kind="grow", duration_s=None):
        return_time_s = None if duration_s is None else self.now_s + duration_s
        self.offers = [Offer(str(self.take_number()), kind, nodes, self.now_s + 2, return_time_s)]
        self.publish_allocation()
        self.step()
        return self.offers[0].id


def test_each_node_runs_one_worker_with_all_its_resources():
    harness = PoolHarness(3, 2, gpus=1)
    node = harness.nodes["n2"]
    node.description = msgspec.structs.replace(node.description, slots=8, gpus=4)
    node.restart()
    harness.grant()
    harness.start_pool()
    assert harness.count_processes() == [1, 1, 1]
    assert {node: worker.slots for node, worker in harness.get_workers().items()} == {
        "n0": 2,
        "n1": 2,
        "n2": 8,
    }
    assert harness.queue.unfinished_tasks[harness.get_workers()["n2"].id].entry.spec.gpus == 4


def test_worker_count_limits_starts_and_is_the_demand():
    harness = PoolHarness(4, 4)
    harness.grant("n0", "n1")
    harness.start_pool(slots=2, worker_count=3, lease_s=60)
    assert sum(harness.count_processes()) == 3
    harness.report_fields = {"worker_count": 7}
    harness.run_for(2)
    assert harness.count_processes() == [2, 2, 0, 0]
    assert harness.list_messages(Renew)[-1].desired_node_count == 4


def test_reclaimed_worker_is_replaced_under_a_new_id():
    harness = PoolHarness()
    harness.grant()
    harness.start_pool()
    worker = harness.get_workers()["n0"]
    harness.reclaim("n0", grace_s=10)
    harness.step()
    reclaimed = harness.get_workers()["n0"]
    assert reclaimed.is_reclaimed and reclaimed.remaining_s == pytest.approx(8, abs=2 * STEP_S)
    harness.revoke("n0")
    harness.run_for(1)
    assert list(harness.get_workers()) == ["n1"] and harness.queue.counts["queued"] == 0
    harness.grant("n0")
    harness.run_for(1)
    assert harness.get_workers()["n0"].id > worker.id and harness.count_processes() == [1, 1]
    assert harness.queue.killed_slot_s == 0


def test_resubmission_copies_no_failed_worker():
    harness = PoolHarness(1)
    harness.grant()
    harness.submit(create_task(0.1, exit_code=1))
    harness.run_until_finished()
    harness.start_pool(command=("sleep", "0.1", "1"))
    harness.workload.pool.end("it was stopped")
    failed_ids = [task.id for task in list_tasks(harness.queue, state="failed").tasks]
    assert failed_ids == [1, 2]
    request = Resubmission(key="copies", task_ids=failed_ids)
    receipt = run_synchronously(resubmit_tasks(harness.queue, request, Conditions()))
    assert len(receipt.id_ranges) == 1


def test_stopped_worker_releases_its_reclaimed_node():
    harness = PoolHarness()
    harness.grant()
    harness.start_pool()
    harness.reclaim("n0", grace_s=30)
    harness.cancel((harness.get_workers()["n0"].id,) * 2)
    harness.run_for(1)
    assert [(list(m.nodes), m.reason) for m in harness.list_messages(Release)] == [(["n0"], "drained")]


def test_exiting_worker_restarts_with_backoff():
    harness = PoolHarness(1)
    harness.grant()
    harness.start_pool(command=("sleep", "0", "1"))
    harness.run_for(40)
    gaps_s = [later[0] - earlier[0] for earlier, later in itertools.pairwise(harness.starts)]
    assert gaps_s == pytest.approx([1, 2, 4, 8, 16], abs=0.8)


@pytest.mark.parametrize("step_count", range(8))
def test_failover_adopts_the_workers(step_count):
    harness = PoolHarness(3)
    harness.grant("n0")
    harness.start_pool()
    harness.grant("n1", "n2")
    harness.run_for(step_count * STEP_S)
    harness.start_incarnation()
    harness.run_for(3)
    assert harness.count_processes() == [1, 1, 1] and len(harness.starts) == len(harness.get_workers()) == 3
    harness.workload.pool.end("it was stopped")
    harness.run_for(1)
    assert harness.count_processes() == [0, 0, 0] and not harness.queue.unfinished_tasks


def test_worker_that_may_have_started_is_replaced_under_a_new_id(monkeypatch):
    # Task 1 gets the record that a failover writes for an attempt that it could not locate.
    monkeypatch.setattr(
        "nodelease.pilot.workers.pool.Withdrawn", lambda id: Withdrawn(id, may_have_started=id == 1)
    )
    harness = PoolHarness(1)
    harness.grant()
    harness.start_pool()
    assert [worker.id for worker in harness.get_workers().values()] == [2]
    assert len(harness.starts) == 1


def test_lease_expires_only_without_reports():
    harness = PoolHarness()
    harness.grant()
    harness.start_pool(lease_s=10)
    harness.report_fields = {}
    harness.run_for(30)
    harness.report_fields, harness.pilot.is_paused = None, True
    harness.run_for(30)
    harness.pilot.is_paused = False
    harness.run_for(8)
    assert harness.count_processes() == [1, 1]
    harness.run_for(3)
    assert harness.count_processes() == [0, 0]
    with pytest.raises(ConflictError, match="no report for lease_s=10"):
        harness.get_workers()


def test_lease_does_not_expire_in_an_outage_of_the_authentication():
    harness = PoolHarness()
    harness.grant()
    harness.start_pool(lease_s=10)
    harness.pilot.core.can_authenticate = lambda _: False
    harness.run_for(30)
    assert harness.count_processes() == [1, 1]
    harness.pilot.core.can_authenticate = lambda _: True
    harness.run_for(11)
    assert harness.count_processes() == [0, 0]


def test_pool_without_a_lease_ends_with_the_pilot():
    harness = PoolHarness(1)
    harness.grant()
    harness.start_pool()
    harness.phase = "stopping"
    harness.revoke("n0")
    harness.run_for(1)
    assert harness.pool_spec is None and not harness.queue.unfinished_tasks


def test_only_a_silent_program_is_replaced():
    harness = PoolHarness(1)
    harness.grant()
    harness.start_pool(lease_s=60)
    with pytest.raises(ConflictError, match="already runs the workers"):
        harness.start_pool("second", lease_s=60)
    harness.run_for(5)
    harness.start_pool("second", lease_s=60)
    harness.run_for(1)
    assert harness.count_processes() == [1] and len(harness.starts) == 2
    with pytest.raises(ConflictError, match="another program has replaced it"):
        harness.get_workers()


def test_gpus_need_slots():
    with pytest.raises(InvalidInputError, match="gpus=1 need slots"):
        PoolHarness().start_pool(gpus=1)


def test_workers_share_nodes_with_tasks():
    harness = PoolHarness(1, 3)
    harness.grant()
    harness.start_pool(slots=2)
    harness.submit(create_task(1, count=3))
    harness.run_until(lambda: harness.queue.counts["succeeded"] == 3)
    assert harness.count_processes() == [1]


def test_costs_are_bounded_by_the_age_of_the_worker_and_lapse():
    harness = PoolHarness(2, 4)
    harness.grant()
    harness.start_pool(lease_s=60)
    started_at_s = harness.starts[0][0]
    harness.run_for(20)
    first, second = (harness.get_workers()[node].id for node in ("n0", "n1"))
    harness.report_fields = {
        "costs": [
            WorkerCost(worker_id=first, work=[Work(elapsed_s=5, remaining_s=3, slots=2)], penalty_s=1),
            WorkerCost(worker_id=second, work=[Work(elapsed_s=1e6, slots=99)], penalty_s=1e9),
        ]
    }
    now_s = harness.now_s
    harness.step()
    cost = harness.get_cost("n0")
    assert (cost.busy_slots, cost.penalty_s) == (2, 1)
    assert cost.expected_ends == [pytest.approx((now_s - 5, now_s + 3, 2))]
    default = pytest.approx((4, 4 * started_at_s, 0), abs=1)
    assert msgspec.structs.astuple(harness.get_cost("n1"))[1:4] == default
    harness.report_fields = None
    harness.run_for(7)
    costs = [cost for renew in harness.list_messages(Renew) for cost in renew.costs if cost.node == "n0"]
    assert msgspec.structs.astuple(costs[-1])[1:4] == default


def test_node_of_an_idle_surplus_worker_is_released_to_others():
    harness = PoolHarness()
    harness.is_contended = True
    harness.grant()
    harness.start_pool(lease_s=60)
    busy_id, idle_id = (harness.get_workers()[node].id for node in ("n0", "n1"))
    costs = [WorkerCost(worker_id=busy_id, work=[Work(elapsed_s=0)]), WorkerCost(worker_id=idle_id)]
    harness.report_fields = {"worker_count": 2, "costs": costs}
    harness.run_for(5)
    assert not harness.list_messages(Release)
    harness.report_fields["worker_count"] = 1
    harness.run_for(5)
    assert [(list(m.nodes), m.reason) for m in harness.list_messages(Release)] == [(["n1"], "idle")]


@pytest.mark.parametrize("store_outage_s", [0, 2 * TIMEOUTS.node_lease_s])
def test_worker_on_a_released_node_is_cancelled_without_the_scheduler(store_outage_s):
    harness = PoolHarness(1)
    harness.is_contended = True
    harness.grant()
    harness.start_pool(lease_s=60)
    harness.is_scheduler_available = False
    harness.report_fields = {"worker_count": 0, "costs": [WorkerCost(worker_id=1)]}
    harness.is_store_available = False
    harness.nodes["n0"].reaches_permits = False  # So only the pilot can renew the node lease.
    harness.run_for(store_outage_s)
    harness.is_store_available = True
    harness.run_until(lambda: not harness.queue.unfinished_tasks)
    assert harness.queue.tasks[1].history[-1].outcome.kind == "cancelled"


@pytest.mark.parametrize(
    ("answer", "expected_nodes"), [(["n2", "n9"], ["n2"]), ([], []), (None, ["n1", "n2"])]
)
def test_offer_waits_for_the_program_until_half_its_timeout(answer, expected_nodes):
    harness = PoolHarness(3)
    harness.grant("n0")
    harness.start_pool(lease_s=60, answers_offers=True)
    offer_id = harness.offer(["n1", "n2"])
    assert [offer.default_nodes for offer in harness.workload.get_status("pool", 1).offers] == [["n1", "n2"]]
    assert not harness.list_messages(Accept)
    if answer is not None:
        harness.report_fields = {"accepted_nodes": {offer_id: answer}}
    harness.run_for(1.1 if answer is None else STEP_S)
    assert harness.list_messages(Accept)[0] == Accept(offer_id, expected_nodes)


@pytest.mark.parametrize(("duration_s", "expected_nodes"), [(20, []), (40, ["n1"])])
def test_loan_is_accepted_above_min_loan_s(duration_s, expected_nodes):
    harness = PoolHarness()
    harness.grant("n0")
    harness.start_pool(min_loan_s=30)
    offer_id = harness.offer(["n1"], "loan", duration_s)
    assert harness.list_messages(Accept)[0] == Accept(offer_id, expected_nodes)


def test_end_of_a_loan_is_announced_as_a_reclaim():
    harness = PoolHarness(1)
    harness.grant(loan_s=20)
    end_s = harness.now_s + 20 - 2  # The return margin.
    harness.start_pool(min_loan_s=5)
    harness.run_until(lambda: harness.get_workers()["n0"].is_reclaimed)
    assert end_s - harness.now_s == pytest.approx(2, abs=3 * STEP_S)  # The pilot's notice period.
    harness.run_for(4)
    assert harness.count_processes() == [0] and len(harness.starts) == 1


@pytest.mark.parametrize("is_stopped", [True, False])
def test_pool_that_starts_again_under_its_id_gets_its_reports(is_stopped):
    harness = PoolHarness(1)
    harness.grant()
    for _ in range(2):
        harness.start_pool(lease_s=3)
        harness.sequences, harness.report_fields = itertools.count(), {}
        harness.run_for(6)
        assert harness.workload.pool.spec is not None
        harness.report_fields = None
        if is_stopped:
            harness.workload.pool.end("it was stopped")
        harness.run_for(1)


@pytest.mark.parametrize("is_reclaimed", [False, True])
def test_walltime_does_not_excuse_a_worker_as_a_reclaim_does(is_reclaimed):
    harness = PoolHarness(2)
    harness.grant("n0", lifetime_s=30)
    harness.run_for(1)
    harness.grant("n1", lifetime_s=29)
    harness.start_pool(until_success=True)
    pool = harness.workload.pool
    pool.success_counts["n0"], pool._final_nodes = 1, {"n0", "n1"}
    if is_reclaimed:
        harness.revoke("n0")
        harness.revoke("n1")
    outcomes = set()
    for _ in range(round(40 / STEP_S)):
        harness.step()
        outcomes.add(pool.has_succeeded)
    assert (True in outcomes) == is_reclaimed


def test_node_gets_no_second_worker_right_after_a_success(monkeypatch):
    monkeypatch.setattr("nodelease.pilot.workers.pool.RECONCILE_INTERVAL_S", 10 * STEP_S)
    harness = PoolHarness()
    harness.pilot.unreachable_nodes.add("n1")
    harness.grant()
    harness.start_pool(command=("sleep", "0", "0"), until_success=True)
    harness.run_for(1)
    harness.pilot.unreachable_nodes.clear()
    pool = harness.workload.pool
    harness.run_until(lambda: pool.has_succeeded)
    assert pool.success_counts == {"n0": 1, "n1": 1}
