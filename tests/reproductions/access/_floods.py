"""Floods of a site's leader, each from one process."""

import collections
import contextlib
import itertools
import multiprocessing
import resource
import selectors
import socket
import ssl
import struct
import time

from _helpers import require_setup
from support import Result

from nodelease import Client

CONNECTION_COUNT = 1500


def send_calls(site, address, has_started, create_request):
    """Send one call on each connection, and the next whenever its answer has arrived."""
    with site.open_connections(address, CONNECTION_COUNT) as connections:
        selector = selectors.DefaultSelector()
        for connection in connections:
            connection.sendall(create_request())
            connection.setblocking(False)
            selector.register(connection, selectors.EVENT_READ)
        has_started.set()
        while True:
            for key, _ in selector.select():
                with contextlib.suppress(OSError):
                    if not (data := key.fileobj.recv(2**20)):
                        selector.unregister(key.fileobj)
                    elif data.startswith(b"HTTP"):
                        key.fileobj.send(create_request())


def send_client_hellos(site, address, has_started, interval_s):
    """Start a handshake from 127.0.0.2 every `interval_s`, and reset all but the latest connections."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (host, port), output = address.split(":"), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        site.create_tls_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname=host).do_handshake()
    client_hello, connections, start_s = output.read(), collections.deque(), time.monotonic()
    for index in itertools.count():
        time.sleep(max(0, start_s + index * interval_s - time.monotonic()))
        with contextlib.suppress(OSError):
            connections.append(socket.create_connection((host, int(port)), source_address=("127.0.0.2", 0)))
            connections[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connections[-1].send(client_hello)
        if len(connections) > CONNECTION_COUNT:
            connections.popleft().close()
        if time.monotonic() > start_s + 8:
            has_started.set()


def check_flood(site, config_path, title, send_flood, *arguments, deadline_s=3):
    """Request a free node 3 times during the flood, each time from a new client."""
    term, context = site.admin.get_status().term, multiprocessing.get_context("fork")
    has_started, statuses = context.Event(), []
    process = context.Process(
        target=send_flood, args=(site, site.get_leader_address(), has_started, *arguments)
    )
    process.start()
    try:
        require_setup(has_started.wait(120), "the flood did not start")
        time.sleep(0.5)
        for _ in range(3):
            with Client(config_path) as client:
                answer = client.request_urgent(["true"], nodes=1, deadline_s=deadline_s, walltime_s=10)
                statuses.append(answer.status)
        require_setup(process.is_alive(), "the flood ended early")
    finally:
        process.kill()
    is_same_term = site.admin.get_status().term == term
    return Result(set(statuses) == {"granted"} and is_same_term, f"{title}: {statuses=}, {is_same_term=}")
