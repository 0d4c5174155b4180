"""Fixtures of the fault harness."""

import contextlib
import subprocess

import pytest

from nodelease.local.topology import Topology
from tests.cluster.conftest import patch_daemons, start_workload  # noqa: F401
from tests.fault_harness import network


@pytest.fixture
def start_routed_cluster(tmp_path, monkeypatch):
    """Return `start_routed_cluster(node_count, slots, **options) -> RoutedCluster`."""

    def create_topology(node_count, slots, replicas):
        return Topology(
            node_count=node_count,
            slots=slots,
            replicas=replicas,
            subnet_address=network.SUBNET_ADDRESS,
            port=7000,
        )

    monkeypatch.setattr("nodelease.local.cluster.create_topology", create_topology)
    with network.create_router(), contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            network.RoutedCluster.create(tmp_path / "cluster", *arguments, **options)
        )


@pytest.fixture
def mount_tmpfs():
    """Return `mount_tmpfs(directory, size_mb)`. Only this test and its children see the mounts."""
    network.call_libc("unshare", network.CLONE_NEWNS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with contextlib.ExitStack() as stack:

        def mount(directory, size_mb):
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mb}m", "tmpfs", directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)

        yield mount
