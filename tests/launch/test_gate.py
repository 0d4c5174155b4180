"""The gate for worlds and steps: they take nodes from busy pilots, and nodes fail under them."""

import signal

import pytest

from nodelease.verify.checker import check_gate
from nodelease.verify.evidence import Evidence
from nodelease.verify.history import History, UrgentCall
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload
from nodelease.verify.worlds import read_world_ranks, write_pmi_program
from tests.cluster.support import assert_gate_passes, assert_granted, inject_fault, wait_for_ranks
from tests.launch.support import TIMEOUT_S

NODE_COUNT = 19  # The tree has three levels.


def test_worlds_and_steps_on_busy_nodes(start_cluster, tmp_path):
    cluster = start_cluster(NODE_COUNT, 1, replicas=1)
    with Workload(cluster.client_config_path, tmp_path / "evidence", task_duration_s=600) as workload:
        client, program = workload.client, write_pmi_program(tmp_path)
        workload.fill_cluster(2)
        for is_step in (False, True):
            call = workload.request_urgent(NODE_COUNT, world_program=program, is_step=is_step)
            assert client.wait_for_urgent(call.id).state == "succeeded"

            assert_granted(
                call := workload.request_urgent(3, world_program=program, is_step=is_step, duration_s=600)
            )
            wait_for_ranks(workload, call)
            wait_until(
                lambda c=call: read_world_ranks(workload.evidence.directory, c.owner), TIMEOUT_S, "a world"
            )
            agents = [process for process in cluster.list_processes() if process.name == call.nodes[2]]
            with workload.record_interruption(call.nodes[2:]), inject_fault(cluster, agents, signal.SIGKILL):
                request = client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S)
            assert request.state == "failed" and call.nodes[2] in request.reason.partition(";")[0]
            workload.wait_until_busy()
        assert_gate_passes(workload)


CASES = {  # Test ID: (final_state, lines, is_violation)
    "whole": ("succeeded", ["world 0 2 1 1", "world 1 2 1 1"], False),
    "failed_midway": ("failed", ["world 1 2 1 1"], False),
    "small_worlds": ("failed", ["world 0 1 1 0", "world 0 1 1 0"], True),
    "missing_rank": ("succeeded", ["world 0 2 1 1"], True),
    "repeated_rank": ("failed", ["world 0 2 1 1", "world 0 2 1 1"], True),
    "wrong_sum": ("failed", ["world 0 2 1 0"], True),
}


@pytest.mark.parametrize(("final_state", "lines", "is_violation"), CASES.values(), ids=CASES)
def test_gate_detects_a_wrong_world(tmp_path, final_state, lines, is_violation):
    call = UrgentCall("scan", 2, 30.0, 0.0, 1.0, "unavailable", has_world=True, final_state=final_state)
    evidence = Evidence(tmp_path / "evidence", [])
    (evidence.directory / f"world.{call.owner}").write_text("\n".join(lines))
    violations = check_gate(evidence, History(urgent_calls=[call])).violations
    evidence.close()
    assert [violation.kind for violation in violations] == ["wrong_world"] * is_violation
