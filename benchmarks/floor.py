"""The floor of the storm on this machine: kill, proof and start, with nothing else.

Forked agents hold tasks in a PID namespace, and an empty spare namespace. A round kills the tasks, waits for
every proof, and starts one command in each spare. There is no TLS, commit, client, pilot or other busy node.
The floor runs the storm's probes, until the last start record. The sleep floor runs `sleep`, until its exec.
"""

import itertools
import json
import os
import random
import select
import signal
import socket
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from command_line import create_parser, parse_count
from figures import Samples, publish_samples

from nodelease import linux
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.evidence import VARIANT_WEIGHTS, Evidence, find_memory_directory
from nodelease.verify.waiting import wait_until

PREPARE, REVOKE, GRANT, ACKNOWLEDGEMENT = b"p", b"r", b"g", b"a"
SETTLE_TIME_S = 0.5  # After the starts, so that the processes have loaded and sleep.
DURATION_S = 600

Launch = tuple[list[str], dict[str, str]]  # (argv, environment)
LaunchFactory = Callable[[str, int, int | None], Launch]  # (node, epoch, task id or None for the command)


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
        while packet := init_end.recv(2**16):
            argv, environment = json.loads(packet)
            os.posix_spawnp(argv[0], argv, environment)
            init_end.send(ACKNOWLEDGEMENT)

    def run_keeper() -> None:
        linux.unshare_namespaces(linux.CLONE_NEWPID | (linux.CLONE_NEWUSER if os.geteuid() else 0))
        init_end.send(str(fork_child(run_init)).encode())
        signal.pause()

    with init_end:
        keeper_pid = fork_child(run_keeper)
    return Namespace(keeper_pid, linux.open_pidfd(int(agent_end.recv(16))), agent_end)


def start_processes(namespace: Namespace, packet: bytes) -> None:
    namespace.init_socket.send(packet)
    namespace.init_socket.recv(1)


def kill_processes(namespace: Namespace) -> None:
    linux.signal_pidfd(namespace.init_pidfd, signal.SIGKILL)
    select.select([namespace.init_pidfd], [], [])


def delete_namespace(namespace: Namespace) -> None:
    os.kill(namespace.keeper_pid, signal.SIGKILL)
    os.waitpid(namespace.keeper_pid, 0)
    os.waitid(linux.P_PIDFD, namespace.init_pidfd, os.WEXITED)
    os.close(namespace.init_pidfd)
    namespace.init_socket.close()


def run_agent(address: tuple[str, int], node: str, slots: int, create_launch: LaunchFactory) -> None:
    linux.set_process_option(linux.PR_SET_CHILD_SUBREAPER, 1)
    connection = socket.create_connection(address)
    namespaces: list[Namespace] = []
    epochs, task_ids, command_packet = itertools.count(1), itertools.count(int(node) << 32), b""
    while command := connection.recv(1):
        if command == PREPARE:
            for namespace in namespaces:
                delete_namespace(namespace)
            namespaces = [create_namespace(), create_namespace()]
            epoch = next(epochs)
            for _ in range(slots):
                start_processes(
                    namespaces[0], json.dumps(create_launch(node, epoch, next(task_ids))).encode()
                )
            command_packet = json.dumps(create_launch(node, next(epochs), None)).encode()
        elif command == REVOKE:
            kill_processes(namespaces[0])
        else:
            start_processes(namespaces[1], command_packet)
        connection.send(ACKNOWLEDGEMENT)


def broadcast_command(connections: list[socket.socket], command: bytes) -> None:
    """Return when every agent has acknowledged `command`."""
    for connection in connections:
        connection.send(command)
    for connection in connections:
        if connection.recv(1) != ACKNOWLEDGEMENT:
            raise SystemExit(f"floor: an agent failed at {command=}; PID namespaces must be permitted")


def measure_rounds(
    nodes: list[str],
    slots: int,
    round_count: int,
    create_launch: LaunchFactory,
    evidence: Evidence | None = None,
) -> list[tuple[float, float, float]]:
    """Return when each round began, had all proofs and had all execs. The first round is a warm-up."""
    with socket.create_server(("127.0.0.1", 0), backlog=len(nodes)) as listener:
        address = listener.getsockname()
        pids = [
            fork_child(lambda node=node: run_agent(address, node, slots, create_launch)) for node in nodes
        ]
        connections = [listener.accept()[0] for _ in pids]
    rounds = []

    def settle(started_count: int) -> None:
        def have_probes_started() -> bool:
            evidence.read_new_records()
            return len(evidence.executions) >= started_count * len(nodes)

        if evidence is not None:
            wait_until(have_probes_started, DURATION_S, "the start records")
        time.sleep(SETTLE_TIME_S)

    for index in range(round_count + 1):
        broadcast_command(connections, PREPARE)
        settle(index * (slots + 1) + slots)
        times_s = [read_clock_s()]
        for command in (REVOKE, GRANT):
            broadcast_command(connections, command)
            times_s.append(read_clock_s())
        rounds.append(tuple(times_s))
        settle((index + 1) * (slots + 1))
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    return rounds


def measure_probe_floor(nodes: list[str], slots: int, round_count: int) -> Samples:
    def create_launch(node: str, epoch: int, task_id: int | None) -> Launch:
        [variant] = random.choices(list(VARIANT_WEIGHTS), list(VARIANT_WEIGHTS.values()))
        owner = f"epoch{epoch}"
        environment = {"NODELEASE_NODE": node, "NODELEASE_OWNER": owner, "NODELEASE_EPOCH": str(epoch)}
        environment["LANG"] = os.environ.get("LANG", "C.UTF-8")  # As an agent sets it.
        if task_id is not None:
            environment["NODELEASE_TASK_ID"] = str(task_id)
        return list(
            evidence.create_command(owner, DURATION_S, "plain" if task_id is None else variant)
        ), environment

    with tempfile.TemporaryDirectory(prefix="nodelease-", dir=find_memory_directory()) as directory:
        evidence = Evidence(Path(directory), nodes)
        rounds = measure_rounds(nodes, slots, round_count, create_launch, evidence)
        evidence.close()
    if len(evidence.records) != len(rounds) * len(nodes) * (slots + 1):
        raise SystemExit(f"floor: expected one start record for each probe, not {len(evidence.records)=}")
    samples: Samples = {"floor, kill and proof": [], "floor, start": [], "floor": []}
    for index, (began_at_s, proven_at_s, _) in list(enumerate(rounds))[1:]:
        ranks = evidence.executions_by_owner[f"epoch{2 * index + 2}"]
        started_at_s = max(rank.started_at_s for rank in ranks)
        samples["floor, kill and proof"].append(proven_at_s - began_at_s)
        samples["floor, start"].append(started_at_s - proven_at_s)
        samples["floor"].append(started_at_s - began_at_s)
    return samples


def print_floors() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="agent processes")
    parser.add_argument("--slots", type=parse_count, default=7, help="tasks on each node")
    parser.add_argument("--count", type=parse_count, default=10, help="rounds")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended for report.py")
    options = parser.parse_args()
    nodes = [str(index) for index in range(options.request_nodes)]
    print(f"{len(nodes)} nodes, {options.slots} slots, {len(os.sched_getaffinity(0))} cores")
    rounds = measure_rounds(nodes, options.slots, options.count, lambda *_: (["sleep", str(DURATION_S)], {}))
    samples = {"sleep floor": [executed_at_s - began_at_s for began_at_s, _, executed_at_s in rounds[1:]]}
    publish_samples(samples | measure_probe_floor(nodes, options.slots, options.count), options.samples)


if __name__ == "__main__":
    print_floors()
