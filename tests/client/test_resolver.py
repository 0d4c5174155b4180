import socket
import threading

import pytest

from nodelease.client.resolver import Resolver

HOST = "head1.invalid"


@pytest.fixture
def is_name_server_up(monkeypatch):
    """`HOST` resolves to loopback while the event is set. Otherwise its lookup blocks."""
    event, get_addresses = threading.Event(), socket.getaddrinfo

    def look_up(host, port, family=0, type=0, proto=0, flags=0):
        if host == HOST and not flags:
            event.wait()
            host = "127.0.0.1"
        return get_addresses(host, port, family, type, proto, flags | socket.AI_NUMERICHOST)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    yield event
    event.set()


def test_urgent_request_is_answered_while_name_resolution_blocks(mock_api, is_name_server_up):
    client = mock_api.create_client(f"https://{HOST}:7421")
    assert client.request_urgent(["true"], nodes=1, deadline_s=0.3, walltime_s=1).status == "unavailable"


def test_former_address_is_used_while_name_resolution_blocks(is_name_server_up):
    resolver = Resolver()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for change_state in (is_name_server_up.set, is_name_server_up.clear):
            change_state()
            with resolver.open_socket(HOST, listener.getsockname()[1], 60) as connection:
                assert connection.getpeername() == listener.getsockname()
