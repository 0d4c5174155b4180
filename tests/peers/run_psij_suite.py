"""Runs PSI/J's own tests of executors on a local cluster. Its package on PyPI lacks their helper modules.

Usage: python -m tests.peers.run_psij_suite CHECKOUT [PYTEST_ARGUMENT...]

CHECKOUT is a copy of ExaWorks/psij-python at the installed release. This module replaces its conftest.py,
which probes for batch systems and can upload results.
"""

import os
import sys
import tempfile
from pathlib import Path

import pytest

from nodelease.local.cluster import LocalCluster

LAUNCHERS = ("single", "multiple", "srun", "mpirun")


def pytest_generate_tests(metafunc):
    from executor_test_params import ExecutorTestParams

    parameters = [ExecutorTestParams(f"nodelease:{launcher}") for launcher in LAUNCHERS]
    if "execparams" in metafunc.fixturenames:
        metafunc.parametrize("execparams", parameters, ids=str)


def pytest_collection_modifyitems(items):
    items[:] = [item for item in items if "execparams" in item.fixturenames]


def run_suite(checkout, arguments):
    tests_directory = Path(checkout, "tests").absolute()
    paths = [str(path) for path in tests_directory.rglob("test_*.py") if "execparams" in path.read_text()]
    sys.path.insert(0, str(tests_directory))
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, ".psij/test").mkdir(parents=True)
        options = {"replicas": 1, "policy": {"urgent_headroom_nodes": 0}}
        with LocalCluster.create(Path(directory, "cluster"), 4, 2, **options) as cluster:
            os.environ |= {"HOME": directory, "NODELEASE_CONFIG": str(cluster.client_config_path)}
            os.chdir(directory)
            argv = ["--noconftest", "-p", "no:cacheprovider", *arguments, *sorted(paths)]
            return pytest.main(argv, plugins=[sys.modules[__name__]])


if __name__ == "__main__":
    sys.exit(run_suite(sys.argv[1], sys.argv[2:]))
