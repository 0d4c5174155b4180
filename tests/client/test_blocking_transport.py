from unittest.mock import Mock

from nodelease.client import blocking_transport
from nodelease.protocol.coroutines import run_synchronously


def test_close_tolerates_a_connection_that_another_thread_returns(monkeypatch):
    monkeypatch.setattr(blocking_transport, "create_tls_context", Mock())
    transport, returned = blocking_transport.BlockingTransport(Mock()), Mock()
    idle = transport._idle[1, "host:1"]
    idle.append(Mock(close=lambda: idle.append(returned)))
    run_synchronously(transport.close())
    returned.close.assert_called_once_with()
