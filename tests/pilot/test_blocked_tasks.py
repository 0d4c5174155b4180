"""A task that waits for one node keeps neither itself nor the later tasks from the other nodes."""

from nodelease.protocol.tasks import TaskSpec
from tests.pilot.harness import Harness, create_task


def test_retry_passes_many_that_wait_for_a_busy_node():
    harness = Harness(node_count=2, slots=1)
    harness.grant()
    harness.submit(TaskSpec(command=("other", "3000", "0")))
    harness.run_until(lambda: harness.queue.counts["running"])
    # Each last attempt waits for the busy node. Only the last task has a retry that is not its last.
    harness.submit(create_task(0, 200, exit_code=1, retries=1), create_task(0, exit_code=1, retries=2))
    harness.run_until(lambda: harness.list_started_ids().count(202) == 2, timeout_s=300)
    assert harness.list_started_ids().count(2) == 1


def test_large_task_leaves_a_long_task_that_has_no_estimate():
    harness = Harness(node_count=2, slots=2)
    harness.grant("n0")
    harness.submit(create_task(3000), create_task(4))
    harness.run_until(lambda: harness.queue.counts["running"] == 2)
    harness.grant("n1")
    harness.submit(create_task(7), create_task(8))
    harness.run_until(lambda: harness.queue.counts["running"] == 4)
    harness.submit(create_task(1, slots=2, priority=100), create_task(3, 1000))
    harness.run_until(lambda: 5 in harness.list_started_ids(), timeout_s=60)
    assert [node for _, node, attempt_id in harness.starts if attempt_id.task_id == 5] == ["n1"]
