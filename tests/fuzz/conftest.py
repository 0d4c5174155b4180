"""`make test` runs fixed examples. `make test-fuzz` sets `NODELEASE_FUZZ_FACTOR` for more, at random."""

import os

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.constants_ast import Constants


@pytest.fixture
def create_settings(monkeypatch):
    factor = int(os.environ.get("NODELEASE_FUZZ_FACTOR", 0))
    if not factor:
        # Hypothesis also draws constants from the imported modules, which depend on the earlier tests.
        providers = "hypothesis.internal.conjecture.providers"
        monkeypatch.setattr(f"{providers}._get_local_constants", Constants)
        monkeypatch.setattr(f"{providers}.CONSTANTS_CACHE", {})

    def create(quick_example_count):
        return settings(
            max_examples=factor * quick_example_count or quick_example_count,
            derandomize=not factor,
            database=None,
            deadline=None,
            suppress_health_check=list(HealthCheck),
        )

    return create
