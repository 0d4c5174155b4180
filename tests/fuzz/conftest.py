"""`make test` runs fixed examples. `make test-fuzz` sets `NODELEASE_FUZZ_FACTOR` for more, at random."""

import os

import pytest
from hypothesis import HealthCheck, settings


@pytest.fixture
def create_settings():
    def create(quick_example_count):
        factor = int(os.environ.get("NODELEASE_FUZZ_FACTOR", 0))
        return settings(
            max_examples=factor * quick_example_count or quick_example_count,
            derandomize=not factor,
            database=None,
            deadline=None,
            suppress_health_check=list(HealthCheck),
        )

    return create
