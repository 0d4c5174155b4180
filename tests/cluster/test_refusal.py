"""A request that cannot fit, or that has a bad argument, changes nothing."""

import json
import subprocess
import sys

import pytest

from tests.cluster.support import LONG_TASK_DURATION_S, REPLICA_COUNT, assert_gate_passes, assert_granted


def run_cli(cluster, *arguments):
    command = [
        sys.executable,
        "-m",
        "nodelease",
        "--json",
        "--config",
        cluster.client_config_path,
        *arguments,
    ]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    return process.returncode, json.loads(process.stdout)


def run_urgent_request(cluster, **changed_options):
    options = {"nodes": "1", "deadline": "30s", "walltime": "1m", **changed_options}
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    return run_cli(cluster, "urgent", "request", *arguments, "--", "true")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(10, 2, replicas=REPLICA_COUNT)


@pytest.fixture
def workload(cluster, start_workload):
    """Six of the ten nodes can be reclaimed."""
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.start_pilot("a", 6, min_nodes=3)
    workload.start_pilot("b", 4, min_nodes=1)
    workload.wait_until_busy()
    return workload


def test_request_that_cannot_fit_is_refused_with_its_count(cluster, workload):
    nodes_before = workload.client.list_nodes()
    for node_count in (7, 10, 11, 100_000):
        call = workload.request_urgent(node_count)
        assert (call.status, call.secured_node_count, call.nodes) == ("refused", 6, [])
    exit_code, answer = run_urgent_request(cluster, nodes=7)
    assert (exit_code, answer["status"], answer["secured_node_count"]) == (3, "refused", 6)
    assert answer["reason"]
    assert workload.client.list_nodes() == nodes_before
    assert assert_gate_passes(workload).requeued_task_count == 0


@pytest.mark.parametrize("is_immediate", [True, pytest.param(False, marks=pytest.mark.release)])
def test_stated_count_can_be_had(workload, is_immediate):
    refusal = workload.request_urgent(10)
    assert_granted(workload.request_urgent(refusal.secured_node_count, duration_s=LONG_TASK_DURATION_S))
    if is_immediate:
        second_refusal = workload.client.request_urgent(
            ["true"], nodes=1, deadline_s=30, walltime_s=60, is_immediate=True
        )
    else:  # The refusal comes shortly before the deadline.
        second_refusal = workload.request_urgent(1, deadline_s=5)
    assert (second_refusal.status, second_refusal.secured_node_count) == ("refused", 0)
    assert_gate_passes(workload)


def test_bad_argument_names_the_parameter_and_its_value(cluster, workload):
    for name, value in [
        ("nodes", "-3"),
        ("nodes", "0"),
        ("nodes", "many"),
        ("nodes", "99999999999999999999"),
        ("deadline", "soon"),
        ("deadline", "0"),
        ("deadline", "2:00"),
        ("walltime", "-5"),
        ("grace", "nan"),
        ("min_nodes", "5"),
        ("id", "../x"),
    ]:
        exit_code, answer = run_urgent_request(cluster, **{name: value})
        assert exit_code == 2, (name, value, answer)
        assert name in answer["message"].replace("-", "_"), answer
        assert value in answer["message"], answer
    assert run_cli(cluster, "urgent", "list") == (0, [])
    assert assert_gate_passes(workload).requeued_task_count == 0
