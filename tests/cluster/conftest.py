import contextlib
import os
import tempfile
from pathlib import Path

import pytest

from nodelease.verify.evidence import find_memory_directory
from nodelease.verify.workload import Workload


@pytest.fixture
def start_workload(start_cluster, tmp_path):
    """Return `start_workload(cluster, **options) -> Workload`. It is closed before the cluster stops."""
    with contextlib.ExitStack() as stack:
        # On a disk, thousands of probes queue for one file's lock, also between their end and their exit.
        parent = find_memory_directory() or tmp_path
        # After a failure, probes still write there until the cluster stops.
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=parent, ignore_cleanup_errors=True))
        yield lambda cluster, **options: stack.enter_context(
            Workload(cluster.client_config_path, Path(directory, "evidence"), **options)
        )


@pytest.fixture
def patch_daemons(tmp_path, monkeypatch):
    """Return a function that makes daemons started later call functions of daemon_patches.py first."""

    def patch(*calls):
        source = Path(__file__).with_name("daemon_patches.py").read_text()
        directory = tmp_path / "patches"
        directory.mkdir()
        (directory / "sitecustomize.py").write_text("\n".join([source, *calls]))
        monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)

    return patch
