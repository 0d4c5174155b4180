"""Fixtures of `make test-slurm`."""

import os

import pytest


@pytest.fixture(scope="session")
def base_port():
    """The workers of pytest-xdist share one network namespace."""
    return 21000 + 100 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
