"""Concurrent sequences of faults: of the control machines, of nodes, of single pilots and of the output."""

import contextlib
import math
import os
import random
import signal
import time

from nodelease import Client
from nodelease.protocol.errors import ConflictError
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault
from tests.cluster.test_faults import wait_for_store_members
from tests.fault_harness.faults import (
    FAULTS,
    FAULTY_NODE_COUNT,
    RECOVERY_TIMEOUT_S,
    create_fault,
    fill_disk,
    list_children,
    read_process_file,
    select_processes,
)
from tests.fault_harness.gray_faults import GRAY_FAULTS, RACK_FRACTION
from tests.fault_harness.promises.record import Fault, retry_call
from tests.fault_harness.promises.stale_reads import QUEUE_PILOT

CONTROL_FAULTS = [fault for fault in FAULTS if fault[0] != "nodes"] + [
    *((target, kind) for target in ("all_scheduler", "all_store") for kind in ("kill", "stop")),
    *[("all_scheduler", "step_wall_clock"), ("scheduler_leader", "pause_and_refuse")] * 3,
    ("queue_host", "isolate"),  # Its pilots are replaced while clients still reach them.
]
NODE_FAULTS = [fault for fault in FAULTS if fault[0] == "nodes"] + [
    *((target, kind) for target in ("keepers", "supervisors") for kind in ("kill", "stop")),
    ("nodes", "drain"),
    ("nodes", "remove"),
    ("nodes", "lose_with_pilots"),
    *[("granted_nodes", "kill"), ("granted_nodes", "stop")] * 2,
]
_CRASHES = [(t, kind) for t in ("scheduler_leader", "pilots", "nodes") for kind in ("kill", "stop")]
_GATEWAY_FAULTS = [("scheduler_leader", f"{action}_gateway") for action in ("kill", "stop")]
_GRAY_FAULTS = [fault for fault in GRAY_FAULTS + _GATEWAY_FAULTS + _CRASHES if "mount" not in fault[1]]
# Two concurrent sequences, so that at most one scheduler and one store member have a fault.
GRAY_CONTROL_FAULTS = [
    [fault for fault in _GRAY_FAULTS if fault[0].startswith(prefixes)]
    for prefixes in ("scheduler", ("store", "service_host", "pilots"))
]
GRAY_NODE_FAULTS = [fault for fault in _GRAY_FAULTS if fault[0] == "nodes"] + [("nodes", "drain")]
GRAY_DURATION_RANGE_S = (2.0, 6.0)
WALL_CLOCK_STEPS_S = (50_000.0, -50_000.0, 8.0, -8.0)  # Beyond a pilot's walltime, and within a loan.
LONG_FAULT_S = 13.0  # Longer than the pilot lease and the node timeout.


def inject_control_faults(cluster, record, generator, faults=CONTROL_FAULTS):
    """Inject each of `faults` once."""
    for target, kind in generator.sample(faults, len(faults)):
        duration_s, pause_s = draw_duration(generator), generator.uniform(0.5, 2.5)
        wait_for_store_members(cluster)
        if target.startswith("all_"):
            processes = [p for p in cluster.list_processes() if p.role == target.removeprefix("all_")]
        elif target == "queue_host":
            processes, duration_s = _find_service_host(cluster, QUEUE_PILOT), LONG_FAULT_S
        else:
            processes = select_processes(cluster, target, generator)
        with (
            contextlib.suppress(ProcessLookupError),
            record_fault(record, target, kind, processes) as fault,
            _create_control_fault(cluster, record, generator, processes, kind),
        ):
            fault.applied_time = time.time()
            time.sleep(duration_s)
        time.sleep(pause_s)


def inject_node_faults(cluster, record, generator, is_finished):
    client = Client(cluster.client_config_path)
    while True:
        for target, kind in generator.sample(NODE_FAULTS, len(NODE_FAULTS)):
            if is_finished.wait(generator.uniform(0.5, 3.0)):
                return
            agents, duration_s = select_processes(cluster, "nodes", generator), draw_duration(generator)
            if target == "granted_nodes":
                agents = _wait_for_granted_agents(cluster, record) or agents
            with (
                contextlib.suppress(ProcessLookupError),
                record_fault(record, target, kind, agents) as fault,
                _create_node_fault(cluster, client, agents, target, kind),
            ):
                fault.applied_time = time.time()
                time.sleep(duration_s)


def inject_gray_faults(cluster, record, create, faults, generator, is_finished=None):
    """Inject each of `faults` once, also after `is_finished`. `create` is like `create_fault`."""
    for target, kind in generator.sample(faults, len(faults)):
        if target.startswith("store"):
            wait_for_store_members(cluster)
        _inject_gray_fault(cluster, record, create, target, kind, generator)


def inject_gray_node_faults(cluster, record, create, generator, is_finished):
    while True:
        for target, kind in generator.sample(GRAY_NODE_FAULTS, len(GRAY_NODE_FAULTS)):
            if is_finished.is_set():
                return
            _inject_gray_fault(cluster, record, create, target, kind, generator)


def _inject_gray_fault(cluster, record, create, target, kind, generator):
    duration_s, pause_s = generator.uniform(*GRAY_DURATION_RANGE_S), generator.uniform(0.5, 2.5)
    processes = select_processes(cluster, target, random.Random(generator.random()))
    with (
        Client(cluster.client_config_path) as client,
        contextlib.suppress(ProcessLookupError),
        record_fault(record, target, kind, processes) as fault,
        _create_node_fault(cluster, client, processes, target, kind)
        if kind == "drain"
        else create(cluster, processes, kind),
    ):
        fraction = {"cut_from_rack": RACK_FRACTION, "stop_gateway": 1}.get(kind, 0)
        fault.unreachable_node_count = int(fraction * len(cluster.list_hosts("node")))
        fault.applied_time = time.time()
        time.sleep(duration_s)
    time.sleep(pause_s)


def interrupt_pilots(cluster, record, task_users, generator, is_finished):
    """Kill or pause one pilot as soon as it writes a segment, or stop it and start it again."""
    client, archive_directory = Client(cluster.client_config_path), cluster.state_directory / "archive"
    while not is_finished.wait(generator.uniform(3, 9)):
        user, kind = generator.choice(task_users), generator.choice(("kill", "kill", "stop", "restart"))
        pilot = user.profile.name
        processes = [p for p in cluster.list_processes() if p.role == "pilot" and p.name == pilot]
        if kind == "restart":
            with record_fault(record, "pilot", kind, processes) as fault:
                fault.names = [pilot]  # Also if it has no process now.
                retry_call(client.stop_pilot, pilot)
                retry_call(client.wait_for_pilot_end, pilot, timeout_s=RECOVERY_TIMEOUT_S)
                user.start_pilot(client)
        elif processes:
            names, deadline_s = set(os.listdir(archive_directory)), time.monotonic() + 5
            while time.monotonic() < deadline_s and not any(
                name.startswith(pilot) for name in set(os.listdir(archive_directory)) - names
            ):
                time.sleep(0.002)
            with contextlib.suppress(ProcessLookupError), record_fault(record, "pilot", kind, processes):
                # The pid may have been reused during the wait.
                processes = [p for p in processes if b"nodelease.pilot" in read_process_file(p, "cmdline")]
                with create_fault(cluster, processes, kind) if processes else contextlib.nullcontext():
                    time.sleep(draw_duration(generator) if kind == "stop" else 0)


def fill_output_disk(cluster, record, generator, is_finished):
    while not is_finished.wait(generator.uniform(15, 40)):
        with (
            record_fault(record, "output", "full", []),
            fill_disk(cluster.state_directory / "output") as path,
        ):
            deadline_s = time.monotonic() + draw_duration(generator)
            while time.monotonic() < deadline_s:  # Purges free space.
                time.sleep(0.02)
                with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
                    file.write(bytes(2**20))


def kill_containment(cluster, record, node):
    """Kill the supervisor of `node`, which loses its rank and needs no repair."""
    agents = [process for process in cluster.list_processes() if process.name == node]
    with (
        contextlib.suppress(ProcessLookupError),
        record_fault(record, "supervisors", "kill", agents) as fault,
    ):
        fault.names = [node]
        with _create_node_fault(cluster, None, agents, "supervisors", "kill"):
            fault.applied_time = time.time()


def _find_service_host(cluster, pilot):
    with Client(cluster.client_config_path) as client:
        name = wait_until(lambda: retry_call(client.get_pilot, pilot).service_host, RECOVERY_TIMEOUT_S, pilot)
    return [process for process in cluster.list_processes() if process.name == name]


def _wait_for_granted_agents(cluster, record):
    """Return agents of the next grant at once: they have just killed tasks, and not yet told their pilots."""
    agents = {process.name: process for process in cluster.list_processes() if process.role == "agent"}
    start_time = time.time()
    while time.time() < start_time + 5:
        for call in record.urgent_calls[-20:]:
            if start_time < call.answered_time < math.inf and call.answer.nodes:
                return [agents[name] for name in call.answer.nodes[:FAULTY_NODE_COUNT]]
        time.sleep(0.002)
    return []


def draw_duration(generator):
    return LONG_FAULT_S if generator.random() < 0.1 else generator.uniform(0.2, 4.0)


@contextlib.contextmanager
def record_fault(record, target, kind, processes):
    record.faults.append(fault := Fault(target, kind, [p.name for p in processes], time.time()))
    print(f"{fault.start_time:.2f} {target} {kind} {fault.names}")
    try:
        yield fault
    finally:
        fault.end_time = time.time()


@contextlib.contextmanager
def _create_control_fault(cluster, record, generator, processes, kind):
    if kind == "pause_and_refuse":
        # The followers take the leader for exited, and it resumes while it still has its authority.
        hosts, leader_name = cluster.list_hosts("scheduler"), processes[0].name
        with cluster.refuse_connections(hosts.keys() - {leader_name}, hosts[leader_name]):
            with create_fault(cluster, processes, "stop"):
                time.sleep(generator.uniform(0.3, 0.8))
            yield
        return
    if kind == "step_wall_clock":
        path, kind = record.wall_clock_error_path, "kill"
        path.write_text(str(float(path.read_text()) + generator.choice(WALL_CLOCK_STEPS_S)))
    with create_fault(cluster, processes, kind):
        yield


def _kill_pilots(cluster):
    for process in cluster.list_processes():
        if process.role == "pilot":
            with contextlib.suppress(ProcessLookupError), inject_fault(cluster, [process], signal.SIGKILL):
                pass


@contextlib.contextmanager
def _create_node_fault(cluster, client, agents, target, kind):
    names = [agent.name for agent in agents]
    if kind == "drain":
        retry_call(client.drain_nodes, names, grace_s=1)
        yield
        retry_call(client.resume_nodes, names)
    elif kind == "remove":
        retry_call(client.drain_nodes, names, grace_s=0)
        with inject_fault(cluster, agents, signal.SIGKILL):
            yield
            with contextlib.suppress(ConflictError):  # A command or a loan still owns one of them.
                retry_call(client.remove_nodes, names)
        if remaining := [node.name for node in retry_call(client.list_nodes) if node.name in names]:
            retry_call(client.resume_nodes, remaining)
    elif kind == "lose_with_pilots":  # Attempts that no log names are lost, and the pilots fail over twice.
        _kill_pilots(cluster)
        with create_fault(cluster, agents, "empty_disk"):
            yield
        time.sleep(1)
        _kill_pilots(cluster)
    else:
        keepers = list_children(agents)
        processes = {"keepers": keepers, "supervisors": list_children(keepers)}.get(target, agents)
        with create_fault(cluster, processes, kind) if processes else contextlib.nullcontext():
            yield
