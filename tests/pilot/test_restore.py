import pytest

from nodelease.pilot import views
from nodelease.pilot.core import SKIPPED_IDS_PER_GENERATION
from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.queue.records import Skipped
from nodelease.pilot.queue.selections import create_finish_check
from nodelease.protocol.attempts import AttemptId, Outcome
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import NotFoundError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.tasks import TaskSelection
from tests.pilot.calls import submit_tasks
from tests.pilot.harness import Harness, Node, create_task
from tests.pilot.memory_storage import MemoryStorage, Site


def restore_queue(harness, backup):
    harness.batches = list(backup)
    harness.counter += 1 << GENERATION_SHIFT
    for name in list(harness.grants):
        harness.revoke(name)
    harness.start_incarnation()


def test_restores_of_one_backup_reuse_no_task_id_and_no_cursor():
    harness = Harness()
    harness.submit(create_task(1))
    harness.cancel()
    backup, lost_ids = list(harness.batches), []
    for _ in range(3):
        [(task_id, _)] = harness.submit(create_task(1)).id_ranges
        assert task_id not in lost_ids
        for lost_id in lost_ids:
            with pytest.raises(NotFoundError, match="not in the backup"):
                create_finish_check(harness.queue, TaskSelection(id_ranges=[(lost_id, lost_id)]))
        lost_ids.append(task_id)
        cursor = run_synchronously(views.list_results(harness.queue, 0)).next_cursor
        restore_queue(harness, backup)
        assert create_finish_check(harness.queue, TaskSelection())()
        with pytest.raises(NotFoundError, match="restored"):
            run_synchronously(views.list_results(harness.queue, cursor))


def test_restored_task_waits_for_the_lease_of_a_partitioned_node():
    harness = Harness()
    harness.submit(create_task(60))
    backup = list(harness.batches)
    harness.grant("n0")
    harness.run_until(lambda: harness.starts)
    harness.nodes["n0"].is_partitioned = True
    harness.starts.clear()
    restore_queue(harness, backup)
    harness.grant("n1")
    harness.run_for(1)
    harness.start_incarnation()
    harness.run_until(lambda: harness.starts)
    assert not harness.nodes["n0"].processes


@pytest.mark.parametrize("is_attempt_logged", [False, True])
def test_restored_task_waits_while_the_former_permits_cannot_be_deleted(monkeypatch, is_attempt_logged):
    harness = Harness()
    harness.submit(create_task(1000))
    backup = list(harness.batches)
    harness.grant("n0")
    harness.run_for(3)
    harness.nodes["n0"].is_partitioned = True
    harness.starts.clear()
    monkeypatch.setattr(Dispatcher, "record_opened_generation", lambda _: None)
    monkeypatch.setattr(Node, "has_permit", lambda *_: True)
    restore_queue(harness, harness.batches if is_attempt_logged else backup)
    harness.grant("n1")
    harness.run_until(lambda: not harness.nodes["n0"].processes)
    assert (harness.queue.get_state(1) == "running", harness.starts) == (is_attempt_logged, [])
    harness.run_until(lambda: harness.starts)


def test_outcome_from_before_a_restore_does_not_block_its_attempt_id():
    harness = Harness(node_count=1)
    harness.submit(create_task(1))
    harness.nodes["n0"].spool[AttemptId(1, 1)] = Outcome(AttemptId(1, 1), 1, "exited", 3, 1.0)
    harness.nodes["n0"].restart()
    restore_queue(harness, harness.batches)
    harness.run_for(20)
    harness.grant()
    harness.run_until_finished()
    assert (harness.queue.counts["succeeded"], harness.list_started_ids()) == (1, [1])


def test_snapshot_keeps_the_tasks_on_both_sides_of_skipped_ids():
    log = QueueLog(MemoryStorage(site := Site()), "q")
    queue = run_synchronously(log.recover_queue())
    submit_tasks(queue, create_task(1, name="before"), key="before")
    queue.append(Skipped(SKIPPED_IDS_PER_GENERATION))
    submit_tasks(queue, create_task(1, name="after"), key="after")
    queue.is_cleanup_requested = True
    log.capture_if_due(queue)
    run_synchronously(log.write_batch(queue.take_records()))
    run_synchronously(log.save_snapshot())
    queue = run_synchronously(QueueLog(MemoryStorage(site), "q").recover_queue())
    page = run_synchronously(views.list_tasks(queue, 0, 10, None))
    names = {task.id: task.name for task in page.tasks}
    assert names == {
        1: "before",
        SKIPPED_IDS_PER_GENERATION + 2: "after",
    }
    assert queue.may_have_unlogged_attempts
