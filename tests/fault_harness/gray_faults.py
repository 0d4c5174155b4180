"""Faults of a part that is broken but alive. Each is a context manager that repairs it on exit."""

import asyncio
import contextlib
import os
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

import grpc
from aetcd import rpc
from msgspec.structs import replace

from nodelease.config import load_site_config
from nodelease.linux import open_pidfd, signal_pidfd
from nodelease.store.client import StoreClient
from nodelease.store.status import get_store_status
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import inject_fault
from tests.cluster.test_api_processes import list_api_processes
from tests.fault_harness.faults import RECOVERY_TIMEOUT_S, create_fault, list_children, read_process_file
from tests.fault_harness.network import CLIENT_HOST

RACK_FRACTION = 0.2
TRANSFER_TIMEOUT_S = 3.0
# `target` is the set of the faulty machines, and `port` the schedulers' HTTP port.
FIREWALL_RULES = {
    "rejected_port": "ip daddr {target} tcp dport {port} reject",
    "dropped_port": "ip daddr {target} tcp dport {port} drop",
    "one_reachable_replica": (
        "ip daddr {target} tcp dport {port} drop; ip daddr {follower} tcp dport {port} drop"
    ),
    "small_mtu": "ip daddr {target} meta length > 1500 drop; ip saddr {target} meta length > 1500 drop",
    "packet_loss": (
        "ip daddr {target} numgen random mod 10 == 0 drop; ip saddr {target} numgen random mod 10 == 0 drop"
    ),
    "reset_connections": "ip daddr {target} meta l4proto tcp reject with tcp reset",
    "cut_from_service_hosts": "ip saddr {target} ip daddr {services} drop",
    "cut_from_schedulers": "ip saddr {target} ip daddr {schedulers} drop",
    "cut_from_nodes": "ip saddr {nodes} ip daddr {target} drop",
    "cut_gateways": "ip saddr {nodes} ip daddr {target} drop",
    "cut_from_rack": "ip saddr {rack} ip daddr {target} drop",
    "rejected_client": "ip saddr {client} ip daddr {target} reject",
    "dropped_client": "ip saddr {client} ip daddr {target} drop",
    "small_mtu_of_client": "ip saddr {client} ip daddr {target} meta length > 1500 drop",
}
SYNC_DELAYS_S = {"slow_disk": 0.12, "very_slow_disk": 0.4}  # Below and above `store_election_timeout_s`.
# By kind: the seconds with the fault and without it, in each period.
DUTY_CYCLES_S = {"starve": (0.09, 0.01), "flap": (0.5, 0.5)}

_MACHINE_KINDS = ["small_mtu", "packet_loss", "reset_connections", *DUTY_CYCLES_S]
GRAY_FAULTS = [
    (target, kind)
    for target, kinds in {
        "scheduler_leader": [
            *_MACHINE_KINDS,
            *("rejected_port", "dropped_port", "dropped_client", "stop_api_process", "kill_api_process"),
            *("cut_from_service_hosts", "cut_from_schedulers", "cut_from_rack"),
        ],
        "store1": [*SYNC_DELAYS_S],
        "store_leader": [*_MACHINE_KINDS, "cut_from_schedulers"],
        "service_host": [*_MACHINE_KINDS, "cut_from_schedulers"],
        "nodes": [
            *_MACHINE_KINDS,
            *("absent_mount", "hung_mount", "stop_supervisor", "kill_supervisor", "stop_keeper"),
        ],
    }.items()
    for kind in kinds
]


def create_gray_fault(cluster, processes, kind, *, store_file_system, program_file_system):
    """The nodes use `program_file_system` through its backing directory. It also creates each of `FAULTS`."""
    action, _, role = kind.partition("_")
    if kind in SYNC_DELAYS_S:
        return slow_down_raft_leader(cluster, store_file_system, SYNC_DELAYS_S[kind])
    if kind in DUTY_CYCLES_S:
        if kind == "starve":
            return _starve_processes(processes)
        return _repeat_fault(partial(create_fault, cluster, processes, "isolate"), *DUTY_CYCLES_S[kind])
    if role == "mount":
        return _break_mount(processes, program_file_system, is_hung=action == "hung")
    if role in ("api_process", "gateway", "keeper", "supervisor"):
        list_targets = {
            "api_process": lambda: list_api_processes(processes[0]),
            "gateway": lambda: [p for p in list_children(processes) if _is_gateway(p)][:1],
            "keeper": lambda: list_children(processes),
            "supervisor": lambda: list_children(list_children(processes)),
        }[role]
        pids = [each.pid for each in wait_until(list_targets, RECOVERY_TIMEOUT_S, role)]
        return create_fault(cluster, [replace(processes[0], pid=pid) for pid in pids], action)
    if kind in FIREWALL_RULES and kind != "cut_from_nodes":
        return create_firewall_fault(cluster, [process.name for process in processes], kind)
    return create_fault(cluster, processes, kind)


def _is_gateway(process):
    return b"gateways" in read_process_file(process, "cmdline")


def create_firewall_fault(cluster, names, kind):
    def format_set(hosts):
        return f"{{ {', '.join(hosts)} }}"

    schedulers, nodes = cluster.list_hosts("scheduler"), list(cluster.list_hosts("node").values())
    rules = FIREWALL_RULES[kind].format(
        target=format_set(map(cluster.list_hosts().get, names)),
        follower=min(host for name, host in schedulers.items() if name not in names),
        client=CLIENT_HOST,
        port=load_site_config(cluster.site_config_path).scheduler[0].http_address.rpartition(":")[2],
        schedulers=format_set(schedulers.values()),
        services=format_set(cluster.list_hosts("service").values()),
        nodes=format_set(nodes),
        rack=format_set(nodes[: int(RACK_FRACTION * len(nodes))]),
    )
    return cluster.apply_firewall_rules(rules)


@contextlib.contextmanager
def _starve_processes(processes):
    """Each is identified by a pidfd, because a child can exit meanwhile, and its pid be reused."""
    children = list_children(processes)
    grandchildren = list_children(children) if processes[0].role == "agent" else []

    def send_signals(signal_number):
        for pidfd in pidfds:
            with contextlib.suppress(ProcessLookupError):
                signal_pidfd(pidfd, signal_number)

    @contextlib.contextmanager
    def stop_processes():
        send_signals(signal.SIGSTOP)
        yield
        send_signals(signal.SIGCONT)

    with contextlib.ExitStack() as stack:
        pidfds = []
        for process in (*processes, *children, *grandchildren):
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                pidfds.append(open_pidfd(process.pid))
                stack.callback(os.close, pidfds[-1])
        with _repeat_fault(stop_processes, *DUTY_CYCLES_S["starve"]):
            yield


@contextlib.contextmanager
def _repeat_fault(create_period, fault_s, rest_s):
    is_repaired = threading.Event()

    def run_periods():
        while not is_repaired.wait(rest_s):
            with create_period():
                time.sleep(fault_s)

    thread = start_thread(run_periods)
    try:
        yield
    finally:
        is_repaired.set()
        thread.result()


@contextlib.contextmanager
def _break_mount(agents, file_system, is_hung):
    directory = file_system.backing_directory
    source = ["--bind", file_system.mount_point] if is_hung else ["-t", "tmpfs", "tmpfs"]
    with contextlib.ExitStack() as stack:
        for agent in agents:
            prefix = ["nsenter", f"--mount=/proc/{agent.pid}/ns/mnt"]
            subprocess.run([*prefix, "mount", *source, directory], check=True)
            stack.callback(subprocess.run, [*prefix, "umount", "--lazy", directory], check=True)
        if is_hung:
            file_system.pause_server()
            stack.callback(file_system.resume_server)
        yield


async def make_first_member_lead(config):
    """A transfer to a member that has just restarted can stay without an answer, so it is repeated."""
    async with StoreClient(config, "store1") as client:
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            while True:
                statuses = [await channel.get_status(RECOVERY_TIMEOUT_S) for channel in client.channels]
                if any(status is None for status in statuses):  # A member is still starting.
                    await asyncio.sleep(0.05)
                    continue
                if statuses[0].leader == (first_id := statuses[0].header.member_id):
                    return
                for channel, status in zip(client.channels, statuses, strict=True):
                    if status.leader == status.header.member_id:
                        with contextlib.suppress(grpc.RpcError):
                            request = rpc.MoveLeaderRequest(targetID=first_id)
                            await channel.maintenance.MoveLeader(request, timeout=TRANSFER_TIMEOUT_S)
                await asyncio.sleep(0.05)


def list_member_states(cluster):
    status = asyncio.run(get_store_status(load_site_config(cluster.site_config_path), "store1"))
    return [member.state for member in status.members]


@contextlib.contextmanager
def slow_down_raft_leader(cluster, file_system, delay_s):
    """Make store1 lead, with its write-ahead log on `file_system`. Moving the log there takes a restart."""
    (member,) = [p for p in cluster.list_processes(marks_leaders=False) if p.name == "store1"]
    if not (path := Path(member.data_directory, "member/wal")).is_symlink():
        with inject_fault(cluster, [member], signal.SIGKILL):
            for stale_path in file_system.backing_directory.iterdir():
                stale_path.unlink()
            file_system.replace_directory(path)
    wait_until(lambda: list_member_states(cluster)[0] in ("follower", "leader"), RECOVERY_TIMEOUT_S, "store1")
    asyncio.run(make_first_member_lead(load_site_config(cluster.site_config_path)))
    file_system.set_sync_delay(delay_s)
    yield
    file_system.set_sync_delay(0)
