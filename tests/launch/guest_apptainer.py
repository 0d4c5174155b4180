"""The checks of a container under Apptainer. test_containers.py runs this file in the guest."""

import shutil
import sys
from pathlib import Path

import pytest

from tests.launch.container_checks import *  # noqa: F403
from tests.launch.container_checks import write_marker

# The image has no programs of its own.
HOST_PATHS = ["/usr", "/etc/alternatives", "/etc/openmpi", sys.prefix]
TIMEOUTS = {
    "leader_timeout_s": 5,
    "replica_timeout_s": 5,
    "lease_margin_s": 20,
    "store_election_timeout_s": 2,
}


@pytest.fixture(autouse=True)
def select_mpich_transport(monkeypatch):
    """The guest has only the loopback device, on which UCX finds no route between two nodes."""
    monkeypatch.setenv("MPIR_CVAR_CH4_NETMOD", "ofi")
    monkeypatch.setenv("FI_PROVIDER", "tcp")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    paths = ",".join([*HOST_PATHS, "{run_directory}", "{working_directory}"])
    command = [shutil.which("apptainer"), "--silent", "exec", "--bind", paths, "{image}"]
    options = {
        "policy": {"urgent_headroom_nodes": 0},
        "timeouts": TIMEOUTS,
        "container": {"command": command},
    }
    return start_module_cluster(2, 2, replicas=1, **options)


@pytest.fixture(scope="module")
def image(tmp_path_factory, cluster):
    directory = tmp_path_factory.mktemp("image")
    for name in ("mnt", "etc", "dev", "proc", "sys", "tmp", "var/tmp", "root", *HOST_PATHS):
        (directory / name.lstrip("/")).mkdir(parents=True)
    for name in ("bin", "lib", "lib64"):
        (directory / name).symlink_to(Path("usr", name))
    write_marker(directory / "mnt")
    return str(directory)
