"""A parameter that an endpoint does not read is an error, because the call would have another scope."""

import pytest

from nodelease import Client, InvalidInputError
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import load_client_config
from nodelease.client.session import Session
from nodelease.protocol.coroutines import run_synchronously


def test_call_with_an_unread_parameter_changes_nothing(start_cluster):
    cluster = start_cluster(1, 1, replicas=1)
    config = load_client_config(cluster.client_config_path)
    session = Session(config, BlockingTransport(config), 120)
    with Client(cluster.client_config_path, timeout_s=120) as client:
        client.start_pilot("p", 1)
        client.submit_tasks("p", [["sleep", "3600"]] * 2)
        empty_array = {"key": "empty", "tasks": [{"command": ["true"], "array": []}]}
        for method, path, body, message in [
            ("POST", "/v1/pilots/p/stop?name=other", None, "'name' is unknown"),
            ("POST", "/v1/pilots/p/stop", {"nodes": 1}, "nodes"),
            ("POST", "/v1/pilots/p/tasks/cancel?id=2", None, "'id' is unknown.*id_ranges"),
            ("POST", "/v1/pilots/p/tasks/purge?id_ranges=2", None, "'id_ranges' is unknown"),
            ("GET", "/v1/pilots/p/tasks?status=failed", None, "'status' is unknown.*state"),
            ("GET", "/v1/pilots/p/tasks?state=failed&state=queued", None, "'state' is repeated"),
            ("GET", "/v1/pilots/p/tasks?wait=0&wait=1", None, "'wait' is repeated"),
            ("POST", "/v1/pilots/p/tasks/cancel?call_id=a&call_id=b", None, "'call_id' is repeated"),
            ("POST", "/v1/pilots/p/tasks", empty_array, r"tasks\[0\].array=\[\] has no index"),
            ("POST", "/v1/pilots/p/tasks/summary", {"id_ranges": [(1, 2**63 + 5)]}, "task_id=3 does not"),
        ]:
            with pytest.raises(InvalidInputError, match=message):
                run_synchronously(session.request(method, path, dict, body))
        assert client.get_task_summary("p").counts["cancelled"] == 0
        assert client.get_pilot("p").state in ("queued", "starting", "running")
    run_synchronously(session.close())
