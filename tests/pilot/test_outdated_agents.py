"""During a rolling upgrade, a pilot can get a node of the previous release after it has accepted a task."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.version import FEATURE_LEVEL, VERSION
from tests.pilot.harness import Harness, create_task
from tests.pilot.test_preemption import LONG_S, explain_task


@pytest.mark.parametrize("is_busy", [False, True], ids=["idle", "busy"])
@pytest.mark.parametrize("fields", [{"preempt": True}, {"container": "image.sif"}], ids=lambda f: min(f))
def test_task_with_a_new_feature_waits_for_an_upgraded_agent(fields, is_busy):
    harness = Harness(1, 2, version="0.5.0")
    harness.min_nodes = 1
    harness.submit(create_task(LONG_S, 2 if is_busy else 1))
    harness.grant()
    harness.run_for(5)
    task_id = len(harness.starts) + 1
    harness.submit(create_task(1, priority=10, **fields))
    harness.run_for(20)
    assert harness.list_started_ids() == list(range(1, task_id)) and not harness.preempted_ids
    assert "n0 must be upgraded" in explain_task(harness, task_id).explanation

    node = harness.nodes["n0"]
    node.description = replace(node.description, version=VERSION, feature_level=FEATURE_LEVEL)
    harness.restart_node("n0")
    harness.unfenced_nodes.clear()
    harness.grant()
    harness.run_until(lambda: harness.queue.counts["succeeded"] == 1)
    assert task_id in harness.list_started_ids()


def test_outdated_agent_runs_the_tasks_behind_a_container():
    harness = Harness(1, 1, version="0.5.0")
    harness.submit(create_task(1, container="image.sif"), create_task(1, 3))
    harness.grant()
    harness.run_for(20)
    assert harness.list_started_ids() == [2, 3, 4]
