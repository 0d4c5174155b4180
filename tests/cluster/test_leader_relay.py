"""A leader that reaches the store and the nodes, but not the client."""

import signal

import pytest

from nodelease import Client, NotFoundError
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.config import load_site_config
from tests.cluster.support import inject_fault

REQUEST = {"nodes": 1, "deadline_s": 60, "walltime_s": 600, "grace_s": 0}


def test_follower_relays_the_calls_of_a_client_that_cannot_reach_the_leader(start_cluster, monkeypatch):
    cluster = start_cluster(2, 1, replicas=3)
    (leader,) = [p for p in cluster.list_processes() if p.role == "scheduler" and p.is_leader]
    addresses = {r.name: r.http_address for r in load_site_config(cluster.site_config_path).scheduler}
    send_request = BlockingTransport.send_request

    async def drop_leader_requests(transport, address, *arguments):
        if address == addresses[leader.name]:
            raise TimeoutError
        return await send_request(transport, address, *arguments)

    monkeypatch.setattr(BlockingTransport, "send_request", drop_leader_requests)
    with Client(cluster.client_config_path, timeout_s=60) as client:
        request = client.request_urgent(["sleep", "600"], **REQUEST)
        assert request.status == "granted"
        assert (
            client.release_urgent(request.id).state == "cancelled"
        )  # An ordered call is redirected once more.
        with pytest.raises(NotFoundError, match="absent"):
            client.get_urgent("absent")
        assert client.get_status().leader == leader.name
        with inject_fault(cluster, [leader], signal.SIGSTOP):
            assert client.request_urgent(["true"], **REQUEST).status == "granted"
