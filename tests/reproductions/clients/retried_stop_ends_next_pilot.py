"""One `stop_pilot` call stops two pilots if its answer is lost: the one that ran, and its successor.

Steps: a client calls `stop_pilot` once, through a TCP proxy that drops the answer and then forwards nothing
    for a moment. Meanwhile another client sees that the pilot has ended, and starts it again, as a
    supervising script does. The control delivers the answer.
Promise: CALL-3 (every SDK call is idempotent). `start_pilot` recognizes its retry by the `call_id`.
Expected: the second pilot runs.
Got (0.4.0): the SDK's retry stops it too.
Cause: scheduler/api/routes.py:302 records no `call_id`, and api/call_order.py rejects only earlier copies.
"""

import contextlib
import socket
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Client


def start_proxy(address, may_answer):
    """Return the port of a proxy on the host of `address`. It closes a connection unless `may_answer()`."""
    listener = socket.create_server((address[0], 0))

    def copy_stream(source, target, may_forward):
        with contextlib.suppress(OSError):
            while (data := source.recv(2**16)) and may_forward():
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client_socket, server_socket = listener.accept()[0], socket.create_connection(address)
            for arguments in (
                (client_socket, server_socket, lambda: True),
                (server_socket, client_socket, may_answer),
            ):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def check_successor(cluster, name, loses_answer):
    cluster.start_pilot(name, 1)
    is_dropping, config_text = loses_answer, cluster.config_path.read_text()
    endpoint = urlsplit(tomllib.loads(config_text)["endpoints"][0])
    port = start_proxy(
        (endpoint.hostname, endpoint.port),
        lambda: not is_dropping or (not has_ended and cluster.client.get_pilot(name).state == "running"),
    )
    Path("proxy.toml").write_text(config_text.replace(endpoint.netloc, f"{endpoint.hostname}:{port}"))
    with ThreadPoolExecutor() as pool:
        has_ended = False
        stop_future = pool.submit(Client("proxy.toml").stop_pilot, name)
        has_ended = cluster.client.wait_for_pilot_end(name, timeout_s=20).state == "ended"
        cluster.start_pilot(name, 1)
        is_dropping = False
        stop_future.result()
    state = cluster.client.get_pilot(name).state
    return Result(state == "running", f"after one stop and a later start, the pilot is {state}")


def check_retry():
    with start_cluster(3) as cluster:
        require_control(check_successor(cluster, "control", loses_answer=False))
        return check_successor(cluster, "tomo", loses_answer=True)


run_reproduction(check_retry)
