"""Dask and Parsl on a pilot that starts and grows by deadlines, beside a busy one."""

import os

import distributed
import parsl
import pytest

from nodelease.integrations.dask import NodeleaseCluster
from nodelease.integrations.parsl import NodeleaseExecutor
from tests.peers.conftest import NODE_COUNT, PILOT, TIMEOUT_S

DEADLINE = {"deadline_s": TIMEOUT_S, "grace_s": 0}


@pytest.fixture
def first_node(client):
    client.submit_tasks(PILOT, [["sleep", "1000"]] * 2 * NODE_COUNT)
    answer = client.start_urgent_pilot("scan", 1, **DEADLINE)
    assert answer.status == "granted"
    return answer.nodes[0]


def test_dask_has_a_worker_on_each_urgent_node(client, first_node):
    with NodeleaseCluster("scan", host="127.0.0.1") as cluster, distributed.Client(cluster) as dask_client:
        assert dask_client.submit(os.getenv, "NODELEASE_NODE").result(TIMEOUT_S) == first_node
        nodes = client.resize_urgent_pilot("scan", 3, **DEADLINE).nodes
        dask_client.wait_for_workers(3, TIMEOUT_S)
        assert sorted(dask_client.run(os.getenv, "NODELEASE_NODE").values()) == nodes


def test_parsl_apps_run_on_the_urgent_node(first_node):
    @parsl.python_app
    def read_node_name():
        import os

        return os.environ["NODELEASE_NODE"]

    with parsl.load(parsl.Config(executors=[NodeleaseExecutor("scan")])):
        assert {future.result(TIMEOUT_S) for future in [read_node_name() for _ in range(4)]} == {first_node}
