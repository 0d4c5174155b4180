"""The floor of the storm on this machine: kill, proof and start, with nothing else.

Forked agents hold sleeping tasks in a PID namespace, and an empty spare namespace. A round kills the tasks,
waits for every proof, and starts one command in each spare. There is no TLS, commit, client or pilot.
"""

import argparse
import os
import select
import signal
import socket
import time
from collections.abc import Callable
from typing import NamedTuple

from nodelease.agent import linux
from nodelease.verify.metrics import compute_percentile

PREPARE, REVOKE, GRANT, ACKNOWLEDGEMENT = b"p", b"r", b"g", b"a"
SETTLE_TIME_S = 0.5  # After the preparation, so that the tasks have loaded and sleep.


class Namespace(NamedTuple):
    keeper_pid: int
    init_pidfd: int
    init_socket: socket.socket


def fork_child(function: Callable[[], None]) -> int:
    if (pid := os.fork()) == 0:
        try:
            linux.set_process_option(linux.PR_SET_PDEATHSIG, signal.SIGKILL)
            function()
        finally:
            os._exit(1)
    return pid


def create_namespace() -> Namespace:
    agent_end, init_end = socket.socketpair(type=socket.SOCK_SEQPACKET)

    def run_init() -> None:
        while process_count := init_end.recv(16):
            for _ in range(int(process_count)):
                os.posix_spawnp("sleep", ["sleep", "600"], {})
            init_end.send(ACKNOWLEDGEMENT)

    def run_keeper() -> None:
        linux.unshare_namespaces(linux.CLONE_NEWPID | (linux.CLONE_NEWUSER if os.geteuid() else 0))
        init_end.send(str(fork_child(run_init)).encode())
        signal.pause()

    with init_end:
        keeper_pid = fork_child(run_keeper)
    return Namespace(keeper_pid, os.pidfd_open(int(agent_end.recv(16))), agent_end)


def start_processes(namespace: Namespace, process_count: int) -> None:
    namespace.init_socket.send(str(process_count).encode())
    namespace.init_socket.recv(1)


def kill_processes(namespace: Namespace) -> None:
    signal.pidfd_send_signal(namespace.init_pidfd, signal.SIGKILL)
    select.select([namespace.init_pidfd], [], [])


def delete_namespace(namespace: Namespace) -> None:
    os.kill(namespace.keeper_pid, signal.SIGKILL)
    os.waitpid(namespace.keeper_pid, 0)
    os.waitid(os.P_PIDFD, namespace.init_pidfd, os.WEXITED)
    os.close(namespace.init_pidfd)
    namespace.init_socket.close()


def run_agent(address: tuple[str, int], slots: int) -> None:
    linux.set_process_option(linux.PR_SET_CHILD_SUBREAPER, 1)
    connection = socket.create_connection(address)
    namespaces: list[Namespace] = []
    while command := connection.recv(1):
        if command == PREPARE:
            for namespace in namespaces:
                delete_namespace(namespace)
            namespaces = [create_namespace(), create_namespace()]
            start_processes(namespaces[0], slots)
        elif command == REVOKE:
            kill_processes(namespaces[0])
        else:
            start_processes(namespaces[1], 1)
        connection.send(ACKNOWLEDGEMENT)


def measure_broadcast(connections: list[socket.socket], command: bytes) -> float:
    """Return the seconds until every agent has acknowledged `command`."""
    started_at_s = time.monotonic()
    for connection in connections:
        connection.send(command)
    for connection in connections:
        if connection.recv(1) != ACKNOWLEDGEMENT:
            raise SystemExit(f"floor: an agent failed at {command=}; PID namespaces must be permitted")
    return time.monotonic() - started_at_s


def measure_floor(node_count: int, slots: int, round_count: int) -> list[tuple[float, float]]:
    """Return the seconds of the revocation and of the grant, for each round after one warm-up round."""
    with socket.create_server(("127.0.0.1", 0), backlog=node_count) as listener:
        pids = [fork_child(lambda: run_agent(listener.getsockname(), slots)) for _ in range(node_count)]
        connections = [listener.accept()[0] for _ in pids]
    rounds = []
    for _ in range(round_count + 1):
        measure_broadcast(connections, PREPARE)
        time.sleep(SETTLE_TIME_S)
        rounds.append((measure_broadcast(connections, REVOKE), measure_broadcast(connections, GRANT)))
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    return rounds[1:]


def print_floor() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--request-nodes", type=int, default=300, help="agent processes")
    parser.add_argument("--slots", type=int, default=7, help="tasks on each node")
    parser.add_argument("--count", type=int, default=10, help="rounds")
    options = parser.parse_args()
    for name, value in vars(options).items():
        if value < 1:
            parser.error(f"--{name.replace('_', '-')}={value} is less than 1")
    rounds = measure_floor(options.request_nodes, options.slots, options.count)
    print(
        f"floor: {options.request_nodes} nodes, {options.slots} slots, {len(os.sched_getaffinity(0))} cores"
    )
    for name, times_s in (
        ("revoke", [revoke_s for revoke_s, _ in rounds]),
        ("grant", [grant_s for _, grant_s in rounds]),
        ("total", [revoke_s + grant_s for revoke_s, grant_s in rounds]),
    ):
        print(f"{name}: p50 {compute_percentile(times_s, 0.5):.3f} s, max {max(times_s):.3f} s")


if __name__ == "__main__":
    print_floor()
