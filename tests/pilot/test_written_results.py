"""A node revalidates each result that it has written before a task with that parent starts there."""

import pytest
from msgspec.structs import replace

from nodelease.agent.effects import StartProcess
from nodelease.agent.fence import Fence
from nodelease.pilot.log import queue_log
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.queue.records import Ended, Purged
from nodelease.protocol.coroutines import run_synchronously
from nodelease.results.directories import STAGING_VARIABLE, wrap_command
from tests.pilot.harness import Harness, Node, create_task
from tests.pilot.memory_storage import MemoryStorage, Site
from tests.pilot.test_publisher import append_success

NODE_COUNT, SLOT_COUNT, PARENT_COUNT = 2, 4, 600


class CachingHarness(Harness):
    """Each node caches a result under its attempt's name, until a start there has revalidated it."""

    def __init__(self, monkeypatch):
        super().__init__(NODE_COUNT, SLOT_COUNT)
        self.cached_paths = {name: set() for name in self.nodes}
        self.observed_paths = {}  # By task id: the `cached_paths` of its node at its start.
        self.starts_by_id = {}
        self.has_hung_directory = False  # Then no optional revalidation succeeds.
        apply_effects, handle_outcomes = Node.apply, Fence.handle_outcomes

        def record_starts(node, effects):
            for start in (effect for effect in effects if isinstance(effect, StartProcess)):
                hung_paths = start.optional_directories if self.has_hung_directory else ()
                self.cached_paths[node.name] -= set(start.stale_directories).difference(hung_paths)
                self.observed_paths[start.attempt_id.task_id] = set(self.cached_paths[node.name])
                self.starts_by_id[start.attempt_id.task_id] = start
            apply_effects(node, effects)

        def report_revalidations(fence, outcomes, now_s):
            starts = (self.starts_by_id[outcome.attempt_id.task_id] for outcome in outcomes)
            outcomes = [
                replace(outcome, is_revalidated=not (self.has_hung_directory and start.optional_directories))
                for outcome, start in zip(outcomes, starts, strict=True)
            ]
            return handle_outcomes(fence, outcomes, now_s)

        monkeypatch.setattr(Node, "apply", record_starts)
        monkeypatch.setattr(Fence, "handle_outcomes", report_revalidations)
        self.grant()

    def run_writers(self, directory, count):
        spec = create_task(0.1, count, environment={STAGING_VARIABLE: f"{directory}/.attempts-p"})
        self.submit(replace(spec, command=wrap_command(spec.command)))
        while self.queue.counts["queued"] or self.queue.counts["running"]:
            self.step()
            for task in [task for task in self.queue.unfinished_tasks.values() if task.is_staged]:
                self.cached_paths[task.history[-1].node].add(f"{directory}/{task.id}")
                self.queue.append(Ended(task.history[-1].outcome))
        self.commit_now()

    def run_tasks(self, count, **fields):
        """Return the ids of the tasks."""
        first_id = self.queue.next_id
        self.submit(create_task(0.1, count, **fields))
        self.run_until_finished()
        return range(first_id, self.queue.next_id)

    def count_lookups(self, task_ids):
        return sum(len(self.starts_by_id[task_id].stale_directories) for task_id in task_ids)


@pytest.fixture
def harness(monkeypatch):
    return CachingHarness(monkeypatch)


@pytest.mark.parametrize("has_hung_directory", [False, True])
@pytest.mark.parametrize("has_failover", [False, True])
def test_barrier_finds_no_parent_under_its_former_name(harness, has_failover, has_hung_directory):
    harness.has_hung_directory = has_hung_directory
    harness.run_writers("/out", PARENT_COUNT)
    assert all(harness.cached_paths.values())
    if has_failover:
        harness.start_incarnation()
    dependent_ids = harness.run_tasks(PARENT_COUNT, after=tuple(range(1, PARENT_COUNT + 1)))
    assert not any(harness.observed_paths[task_id] for task_id in dependent_ids)
    assert harness.count_lookups(dependent_ids) <= SLOT_COUNT * PARENT_COUNT
    assert not harness.queue.written_results.by_node


def test_results_do_not_accumulate_in_many_directories(harness):
    for index in range(50):
        harness.run_writers(f"/out{index}", 2 * NODE_COUNT * SLOT_COUNT)
    assert max(map(len, harness.queue.written_results.by_node.values())) <= 3 * SLOT_COUNT
    assert max(len(start.stale_directories) for start in harness.starts_by_id.values()) == 2


def test_task_without_a_result_directory_revalidates_only_its_parents(harness):
    harness.run_writers("/out", NODE_COUNT * SLOT_COUNT)
    assert harness.count_lookups(harness.run_tasks(20)) == 0
    task_ids = harness.run_tasks(20, after=(2,))
    assert {path for i in task_ids for path in harness.starts_by_id[i].stale_directories} == {"/out/2"}


def test_snapshot_keeps_the_results_that_are_not_purged(tmp_path, monkeypatch):
    monkeypatch.setattr(queue_log, "SNAPSHOT_KEY_COUNT", 0)
    log = QueueLog(MemoryStorage(site := Site()), "queue")
    queue = run_synchronously(log.recover_queue())
    for _ in range(2):
        append_success(queue, str(tmp_path / ".attempts-p"))
        queue.append(Ended(queue.tasks[queue.next_id - 1].history[-1].outcome))
    queue.append(Purged([(1, 1)]))
    records = queue.take_records()
    log.capture_if_due(queue)
    run_synchronously(log.write_batch(records))
    run_synchronously(log.save_snapshot())
    results = run_synchronously(QueueLog(MemoryStorage(site), "queue").recover_queue()).written_results
    assert results.list_paths("node", results.by_node["node"]) == (f"{tmp_path}/2",)
