"""Fixtures of `make test-slurm`."""

import os

import pytest

from nodelease.verify.private_slurm import BASE_PORT


@pytest.fixture(scope="session")
def base_port():
    """The workers of pytest-xdist share one network namespace."""
    return BASE_PORT + 100 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
