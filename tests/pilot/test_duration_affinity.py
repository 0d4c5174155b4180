from nodelease.pilot.dispatch.duration_affinity import LOOKAHEAD_FRACTION
from tests.pilot.harness import Harness, create_task

NODE_COUNT, SLOTS = 8, 4


def run_tasks(specs):
    harness = Harness(NODE_COUNT, SLOTS)
    harness.submit(*specs)
    harness.grant()
    harness.run_until_finished()
    return harness.list_started_ids()


def test_task_passes_only_a_bounded_number_of_earlier_tasks():
    started_ids = run_tasks(create_task(duration_s, estimate_s=duration_s) for duration_s in (1, 3, 9) * 40)
    leads = [task_id - min(started_ids[index:]) for index, task_id in enumerate(started_ids)]
    assert 0 < max(leads) <= LOOKAHEAD_FRACTION * NODE_COUNT * SLOTS


def test_task_never_passes_one_of_higher_priority():
    specs = [
        create_task(duration_s, estimate_s=duration_s, priority=-index)
        for index, duration_s in enumerate((1, 3, 9) * 40)
    ]
    assert run_tasks(specs) == list(range(1, len(specs) + 1))
