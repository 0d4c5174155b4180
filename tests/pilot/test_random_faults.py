"""Task accounting under random faults. `Harness.record_start` checks that no two attempts overlap."""

import math
import random
from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from nodelease.protocol.attempts import Cancel, Launch
from tests.hypothesis_settings import UNTIMED_SETTINGS
from tests.pilot.calls import list_tasks
from tests.pilot.harness import Harness, create_task

MAX_CANCEL_EXCHANGE_COUNT = 10  # The attachment, a commit and the `Cancel` take up to three steps each.


class CancellationHarness(Harness):
    """It checks that the latest incarnation launches no cancelled task, and sends a running one `Cancel`."""

    def __init__(self, node_count):
        super().__init__(node_count)
        self.completions_at_cancel = {}  # By task id, when the `Cancel` reached the attempt's node.
        self.exchange_counts = Counter()  # By link and attempt id, since the cancellation.

    def step_incarnation(self, incarnation, get_delivery_count):
        queued_messages = {link: list(link.to_agent) for link in incarnation.links.values()}
        super().step_incarnation(incarnation, get_delivery_count)
        if incarnation is not self.pilot:
            return
        for name, link in incarnation.links.items():
            earlier_messages = queued_messages.get(link, [])
            remaining_count = len(set(map(id, earlier_messages)) & set(map(id, link.to_agent)))
            for message in list(link.to_agent)[remaining_count:]:
                if isinstance(message, Launch):
                    assert message.attempt_id.task_id not in self.cancelled_active_ids
            node, grant = self.nodes[name], self.grants.get(name)
            if grant is None or node.is_partitioned:
                continue
            for message in earlier_messages[: len(earlier_messages) - remaining_count]:
                if isinstance(message, Cancel) and message.authority.epoch == grant.epoch:
                    task_id = message.attempt_id.task_id
                    self.completions_at_cancel.setdefault(task_id, self.completions[task_id])
            if self.is_store_available and not remaining_count and not link.to_pilot:
                for attempt_id in node.processes:
                    self.exchange_counts[link, attempt_id] += attempt_id.task_id in self.cancelled_active_ids
                    assert self.exchange_counts[link, attempt_id] <= MAX_CANCEL_EXCHANGE_COUNT


def inject_fault(harness, generator, can_lose_nodes):
    name = generator.choice(list(harness.nodes))
    match generator.randrange(12 if can_lose_nodes else 9):
        case 0:
            harness.start_incarnation(is_predecessor_killed=generator.random() < 0.5)
        case 1:
            harness.break_links(name)
        case 2:
            harness.revoke(name)
        case 3 if name in harness.grants:
            harness.reclaim(name, generator.uniform(0, 2))
        case 4:
            harness.is_store_available = generator.random() < 0.6
        case 5:
            generator.choice(harness.incarnations).is_paused = generator.random() < 0.4
        case 6:
            harness.restart_node(name)
        case 7:
            task_id = generator.randrange(1, harness.queue.next_id)
            harness.cancel((task_id, task_id + 1))
        case 8:
            harness.submit(
                create_task(0.3, 3, priority=generator.randrange(3), slots=generator.randint(1, 2))
            )
        case 9:
            harness.nodes[name].is_partitioned = generator.random() < 0.7
        case 10:
            harness.is_scheduler_available = generator.random() < 0.6
        case 11:
            generator.choice([harness.pilot, harness.nodes[name]]).reaches_permits = generator.random() < 0.5


def grant_clean_nodes(harness):
    for name, node in harness.nodes.items():
        if name in harness.grants and node.fence.state == "ended":
            harness.revoke(name)
        elif name not in harness.grants and name not in harness.unfenced_nodes and not node.is_partitioned:
            harness.grant(name)


@settings(UNTIMED_SETTINGS, max_examples=100)
@given(seed=st.integers(0, 2**32), can_lose_nodes=st.booleans(), fault_rate=st.sampled_from([0.02, 0.2]))
def test_every_task_gets_one_result(seed, can_lose_nodes, fault_rate):
    generator = random.Random(seed)
    harness = CancellationHarness(node_count=3)
    harness.submit(create_task(0.5, 150, key="short"), create_task(15, 3, priority=1))
    harness.submit(create_task(0.1, 5, after=("short",)), create_task(0.1, after=(151, 3)))
    for _ in range(600):
        if generator.random() < fault_rate:
            inject_fault(harness, generator, can_lose_nodes)
        if generator.random() < 0.2:
            grant_clean_nodes(harness)
        harness.step(lambda: generator.choice([0, 1, 3, math.inf, math.inf]))

    harness.is_store_available = harness.is_scheduler_available = True
    for incarnation in harness.incarnations:
        incarnation.is_paused = False
    for node in harness.nodes.values():
        node.is_partitioned = False
    harness.run_until(lambda: grant_clean_nodes(harness) or harness.queue.counts["queued"] == 0)
    harness.run_until(lambda: grant_clean_nodes(harness) or not harness.queue.unfinished_tasks)
    harness.run_for(1)

    tasks = list_tasks(harness.queue, 0, 10_000, None).tasks
    assert tasks == list_tasks(harness.replay_log(), 0, 10_000, None).tasks
    assert not harness.queue.groups
    for state, count in harness.queue.counts.items():
        assert count == sum(task.state == state for task in tasks)
    for task in tasks:
        assert task.state in ("succeeded", "cancelled")
        if task.state == "succeeded":
            assert harness.queue.tasks[task.id].count_outcomes("exited") == 1
            assert harness.completions[task.id] >= 1
        if task.id in harness.completions_at_cancel:
            assert harness.completions[task.id] == harness.completions_at_cancel[task.id]
        if task.id in harness.cancelled_active_ids:  # It may have exited before the `Cancel` arrived.
            assert task.state == "cancelled"
            assert can_lose_nodes or harness.completions[task.id] <= 1
        elif not can_lose_nodes:
            assert harness.completions[task.id] == (task.state == "succeeded")
