"""Task accounting under random faults. `World.record_start` checks that no two attempts overlap."""

import math
import random

from hypothesis import given, settings
from hypothesis import strategies as st

from tests.pilot.calls import list_tasks
from tests.pilot.world import World, create_task


def inject_fault(world, generator, can_lose_nodes):
    name = generator.choice(list(world.nodes))
    match generator.randrange(11 if can_lose_nodes else 9):
        case 0:
            world.start_incarnation(is_predecessor_killed=generator.random() < 0.5)
        case 1:
            world.break_links(name)
        case 2:
            world.revoke(name)
        case 3 if name in world.grants:
            world.reclaim(name, generator.uniform(0, 2))
        case 4:
            world.is_store_available = generator.random() < 0.6
        case 5:
            generator.choice(world.incarnations).is_paused = generator.random() < 0.4
        case 6:
            world.restart_node(name)
        case 7:
            task_id = generator.randrange(1, world.queue.next_id)
            world.cancel((task_id, task_id + 1))
        case 8:
            world.submit(create_task(0.3, 3, priority=generator.randrange(3), slots=generator.randint(1, 2)))
        case 9:
            world.nodes[name].is_cut_off = generator.random() < 0.7
        case 10:
            world.is_scheduler_available = generator.random() < 0.6


def grant_clean_nodes(world):
    for name, node in world.nodes.items():
        if name in world.grants and node.fence.state == "ended":
            world.revoke(name)
        elif name not in world.grants and name not in world.unfenced_nodes and not node.is_cut_off:
            world.grant(name)


@settings(max_examples=100, deadline=None)
@given(seed=st.integers(0, 2**32), can_lose_nodes=st.booleans(), fault_rate=st.sampled_from([0.02, 0.2]))
def test_every_task_gets_one_result(seed, can_lose_nodes, fault_rate):
    generator = random.Random(seed)
    world = World(node_count=3)
    world.submit(create_task(0.5, 150, key="short"), create_task(15, 3, priority=1))
    world.submit(create_task(0.1, 5, after=("short",)), create_task(0.1, after=(151, 3)))
    for _ in range(600):
        if generator.random() < fault_rate:
            inject_fault(world, generator, can_lose_nodes)
        if generator.random() < 0.2:
            grant_clean_nodes(world)
        world.step(lambda: generator.choice([0, 1, 3, math.inf, math.inf]))

    world.is_store_available = world.is_scheduler_available = True
    for incarnation in world.incarnations:
        incarnation.is_paused = False
    for node in world.nodes.values():
        node.is_cut_off = False
    world.run_until(lambda: grant_clean_nodes(world) or world.queue.counts["queued"] == 0)
    world.run_until(lambda: grant_clean_nodes(world) or not world.queue.unfinished_tasks)
    world.run_for(1)

    tasks = list_tasks(world.queue, 0, 10_000, None).tasks
    assert tasks == list_tasks(world.replay_log(), 0, 10_000, None).tasks
    assert not world.queue.groups
    for state, count in world.queue.counts.items():
        assert count == sum(task.state == state for task in tasks)
    for task in tasks:
        assert task.state in ("succeeded", "cancelled")
        if task.state == "succeeded":
            assert world.queue.tasks[task.id].count_outcomes("exited") == 1
            assert world.completions[task.id] >= 1
        if not can_lose_nodes:
            assert world.completions[task.id] == (task.state == "succeeded")
