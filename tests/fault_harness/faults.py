"""Faults of one control machine or of a few nodes. Each is a context manager that repairs it on exit."""

import contextlib
import errno
import itertools
import os
import select
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from nodelease.linux import open_pidfd
from nodelease.local.leaders import read_scheduler_status
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

RECOVERY_TIMEOUT_S = 90.0
FAULTY_NODE_COUNT = 3

_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}
_PARTITIONS = ["isolate", "drop_inbound", "drop_outbound"]
FAULTS = [
    (target, kind)
    for target, kinds in {
        "scheduler_leader": [*_SIGNALS, *_PARTITIONS, "cut_from_store", "cut_from_nodes"],
        "store_leader": [*_SIGNALS, *_PARTITIONS, "empty_disk", "old_disk"],
        "store_follower": [*_SIGNALS, "isolate", "empty_disk", "old_disk"],
        "pilots": [*_SIGNALS],
        "service_host": [*_SIGNALS, *_PARTITIONS, "empty_disk", "cut_from_nodes"],
        "nodes": [*_SIGNALS, *_PARTITIONS, "empty_disk", "swap_disks"],
    }.items()
    for kind in kinds
]


def select_processes(cluster, target, generator):
    def find_processes():
        processes = cluster.list_processes(marks_leaders=target in ("store_leader", "store_follower"))
        if target == "scheduler_leader":  # Without a wait for a silent member of the store.
            status = read_scheduler_status(cluster.client_config_path)
            return [process for process in processes if status and process.name == status.leader]

        def select(prefix, is_leader=False):
            return [p for p in processes if p.name.startswith(prefix) and p.is_leader == is_leader]

        if target in ("store_follower", "nodes"):
            prefix, count = ("node", FAULTY_NODE_COUNT) if target == "nodes" else ("store", 1)
            return generator.sample(select(prefix), count)
        pilots = [process for process in processes if process.role == "pilot"]
        pilot_directories = [pilot.data_directory for pilot in pilots]
        return {
            "store1": select("store1"),
            "store_leader": select("store", is_leader=True),
            "pilots": pilots,
            "service_host": [p for p in select("service") if p.data_directory in pilot_directories][:1],
        }[target]

    return wait_until(find_processes, RECOVERY_TIMEOUT_S, target)


def read_process_file(process, name):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{process.pid}/{name}").read_bytes()
    return b""


def list_children(processes):
    """An agent's children are its keeper and its copier, and the keeper's child is the supervisor."""
    return [
        replace(process, pid=int(pid))
        for process in processes
        for pid in read_process_file(process, f"task/{process.pid}/children").split()
    ]


def save_old_disks(cluster):
    """Copy each store member's data directory while the member is stopped, for the fault `old_disk`."""
    for process in cluster.list_processes():
        if process.role == "store":
            with inject_fault(cluster, [process], signal.SIGSTOP):
                shutil.copytree(process.data_directory, f"{process.data_directory}.old")


@contextlib.contextmanager
def fill_disk(directory):
    path = Path(directory, "filler")
    with path.open("wb", buffering=0) as file, pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        for _ in itertools.count():
            file.write(bytes(2**20))
    yield path
    path.unlink()


def create_fault(cluster, processes, kind):
    if kind in _SIGNALS:
        return inject_fault(cluster, processes, _SIGNALS[kind])
    if kind in ("empty_disk", "old_disk", "swap_disks"):
        return _replace_disks(cluster, processes, kind)
    return _partition_network(cluster, processes, kind)


@contextlib.contextmanager
def _replace_disks(cluster, processes, kind):
    pidfds = [open_pidfd(process.pid) for process in processes]
    with inject_fault(cluster, processes, signal.SIGKILL):
        for pidfd in pidfds:
            select.select([pidfd], [], [], RECOVERY_TIMEOUT_S)
            os.close(pidfd)
        yield
        directories = [Path(process.data_directory) for process in processes]
        removed_directories = [directory.rename(f"{directory}.removed") for directory in directories]
        for index, directory in enumerate(directories):
            if kind == "old_disk":
                shutil.copytree(f"{directory}.old", directory)
            elif kind == "swap_disks":
                removed_directories[index - 1].rename(directory)
        for directory in removed_directories:
            shutil.rmtree(directory, ignore_errors=True)


@contextlib.contextmanager
def _partition_network(cluster, processes, kind):
    hosts = [cluster.list_hosts()[process.name] for process in processes]
    peer_kinds = {"cut_from_store": ["store"], "cut_from_nodes": ["node"]}.get(kind, [])
    peer_hosts = [host for host in cluster.list_hosts(*peer_kinds).values() if host not in hosts]
    with (
        cluster.drop_packets(hosts if kind != "drop_inbound" else [], peer_hosts),
        cluster.drop_packets(peer_hosts, hosts if kind != "drop_outbound" else []),
    ):
        yield
