"""No fork happens while a thread of the SDK is inside OpenSSL."""

import itertools
import os
import ssl
import threading

import pytest
from aiohttp import web

from nodelease.api.endpoints import create_response
from nodelease.client import fork_safety
from nodelease.verify.waiting import start_thread, wait_until

TIMEOUT_S = 120

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def fork_child(get_exit_code):
    if (pid := os.fork()) == 0:
        os._exit(get_exit_code())
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def test_fork_waits_for_a_handshake_step_of_another_thread(mock_api, monkeypatch):
    monkeypatch.setattr(fork_safety, "MAX_FORK_DELAY_S", TIMEOUT_S)
    is_inside, do_handshake = threading.Event(), ssl.SSLSocket.do_handshake
    step_numbers = itertools.count()

    def block_until_fork(tls_socket):
        if next(step_numbers) == 0:
            is_inside.set()
            wait_until(lambda: fork_safety._forking_threads, TIMEOUT_S, "the fork")
            is_inside.clear()
        do_handshake(tls_socket)

    async def list_nodes(_):
        return create_response([])

    client = mock_api.create_client(
        mock_api.start_server(web.get("/v1/nodes", list_nodes)), timeout_s=TIMEOUT_S
    )
    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", block_until_fork)
    call = start_thread(client.list_nodes)
    assert is_inside.wait(TIMEOUT_S)
    assert fork_child(lambda: int(is_inside.is_set())) == 0
    assert call.result() == []


def test_fork_waits_until_the_kernel_has_ended_a_thread_that_used_tls(monkeypatch):
    monkeypatch.setattr(fork_safety, "MAX_FORK_DELAY_S", TIMEOUT_S)

    def use_tls():
        with fork_safety.delay_forks():
            pass

    (thread := threading.Thread(target=use_tls)).start()
    thread.join()
    assert thread.native_id in fork_safety._exiting_threads
    fork_child(int)
    assert not os.path.exists(f"/proc/self/task/{thread.native_id}")
