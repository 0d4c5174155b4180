import math
import os
from unittest.mock import Mock

import pytest

from nodelease.client import blocking_transport
from nodelease.client.transport import PathTimeouts
from nodelease.protocol.coroutines import run_synchronously


def test_close_tolerates_a_connection_that_another_thread_returns(monkeypatch):
    monkeypatch.setattr(blocking_transport, "create_tls_context", Mock())
    transport, returned = blocking_transport.BlockingTransport(Mock()), Mock()
    idle = transport._idle[1, "host:1"]
    idle.append(Mock(close=lambda: idle.append(returned)))
    run_synchronously(transport.close())
    returned.close.assert_called_once_with()


def test_failure_of_an_idle_connection_discards_the_others(monkeypatch):
    """On a broken path, each would fail only after the kernel's timeout."""
    monkeypatch.setattr(blocking_transport, "create_tls_context", Mock())
    transport = blocking_transport.BlockingTransport(Mock())
    connections = [Mock() for _ in range(5)]
    transport._idle[os.getpid(), "host:1"].extend(connections)
    transport._exchange = Mock(side_effect=ConnectionResetError)
    with pytest.raises(ConnectionResetError):
        run_synchronously(transport.send_request("host:1", "GET", "/", None, math.inf))
    assert transport._exchange.call_count == 2
    assert all(connection.close.called for connection in connections)


def test_connection_that_fails_after_its_ack_timeout_is_not_opened_again(monkeypatch):
    monkeypatch.setattr(blocking_transport, "create_tls_context", Mock())
    transport = blocking_transport.BlockingTransport(Mock())
    transport._idle[os.getpid(), "host:1"].append(Mock())
    transport._exchange = Mock(side_effect=ConnectionResetError)
    with pytest.raises(ConnectionResetError):
        run_synchronously(transport.send_request("host:1", "GET", "/", None, math.inf, PathTimeouts(0, 1)))
    assert transport._exchange.call_count == 1


def test_timeout_of_an_idle_connection_discards_the_others(monkeypatch):
    """A firewall that has forgotten one of them has forgotten all."""
    monkeypatch.setattr(blocking_transport, "create_tls_context", Mock())
    transport, connections = blocking_transport.BlockingTransport(Mock()), [Mock() for _ in range(5)]
    transport._idle[os.getpid(), "host:1"].extend(connections)
    transport._exchange = Mock(side_effect=TimeoutError)
    with pytest.raises(TimeoutError):
        run_synchronously(transport.send_request("host:1", "GET", "/", None, math.inf))
    assert transport._exchange.call_count == 1
    assert all(connection.close.called for connection in connections)
