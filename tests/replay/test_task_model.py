import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from nodelease.protocol.allocation import NodeGrant
from nodelease.protocol.node import NodeDescription
from nodelease.simulation.replay.tasks import NodeTasks
from tests.hypothesis_settings import UNTIMED_SETTINGS

GRANT = NodeGrant("node1", 1, "boot", b"", NodeDescription("", 1), 0.0)
TASK_DURATION_S = 120


@UNTIMED_SETTINGS
@given(st.integers(0, 1000), st.integers(0, 3000), st.lists(st.integers(0, 3000), min_size=1))
def test_closed_form_equals_running_each_task(seed, end_limit_s, times_s):
    tasks = NodeTasks(GRANT, 1, TASK_DURATION_S, random.Random(seed), 0.0)
    tasks.set_end_limit(end_limit_s, 0.0)
    ends_s = [end_time_s for _, end_time_s, _ in tasks.get_cost().expected_ends]
    while ends_s and ends_s[-1] + TASK_DURATION_S <= end_limit_s:
        ends_s.append(ends_s[-1] + TASK_DURATION_S)
    for now_s in sorted(times_s):
        tasks.advance_time(now_s)
        assert tasks.finished_slot_s == pytest.approx(max((end for end in ends_s if end <= now_s), default=0))
        assert tasks.is_empty == all(end <= now_s for end in ends_s)
        total_s = tasks.finished_slot_s + tasks.sum_running_time(now_s) + tasks.sum_idle_time(now_s)
        assert total_s == pytest.approx(now_s)
