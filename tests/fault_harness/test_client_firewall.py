"""A firewall on the client's own machine drops its packets."""

import subprocess
import threading

import pytest
from aiohttp import web

from nodelease.api.endpoints import create_response
from nodelease.client import async_transport, blocking_transport
from tests.fault_harness import network
from tests.mock_api import mock_api  # noqa: F401


@pytest.fixture
def network_namespace():
    with network.enter_namespace():
        yield


@pytest.mark.slow
@pytest.mark.parametrize("factory_name", ["create_client", "create_async_client"])
def test_client_leaves_a_connection_that_sends_nothing(
    network_namespace,
    mock_api,  # noqa: F811
    monkeypatch,
    factory_name,
):
    """Each retransmission of the server restarts the kernel's timeout, so the test does without it."""
    for module in (async_transport, blocking_transport):
        monkeypatch.setattr(module, "set_path_timeouts", lambda *_: None)

    async def list_nodes(_):
        return create_response([])

    endpoints = [mock_api.start_server(web.get("/v1/nodes", list_nodes)) for _ in range(2)]
    client = getattr(mock_api, factory_name)(*endpoints, timeout_s=3600)
    assert client.list_nodes() == []
    rule = f"type filter hook output priority 0; tcp dport {endpoints[0].rpartition(':')[2]} drop"
    script = f"table ip fault {{\nchain output {{\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    answers = []
    (thread := threading.Thread(target=lambda: answers.append(client.list_nodes()), daemon=True)).start()
    thread.join(30)
    assert answers == [[]]
