"""Each test runs fixed examples, and in the release suite `RANDOM_FACTOR` times as many at random."""

import functools
import importlib

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.constants_ast import Constants, constants_from_module

from tests.hypothesis_settings import replace_local_constants

RANDOM_FACTOR = 50
RANDOM_MARKS = [pytest.mark.release, pytest.mark.timeout(1800)]
PARSER_MODULES = (
    "nodelease.client.task_template",
    "nodelease.client.times",
    "nodelease.config",
    "nodelease.protocol.durations",
    "nodelease.protocol.host_lists",
    "nodelease.protocol.identifiers",
    "nodelease.protocol.limits",
    "nodelease.simulation.replay.swf",
)


@functools.cache
def collect_parser_constants():
    constants = Constants()
    for name in PARSER_MODULES:
        constants |= constants_from_module(importlib.import_module(name))
    return constants


@pytest.fixture(params=["fixed", pytest.param("random", marks=RANDOM_MARKS)])
def create_settings(request, monkeypatch):
    factor = RANDOM_FACTOR if request.param == "random" else 0
    monkeypatch.setattr("hypothesis.core.global_force_seed", None)  # It is that of `--seed`.
    if not factor:
        replace_local_constants(monkeypatch, collect_parser_constants)

    def create(quick_example_count):
        return settings(
            max_examples=factor * quick_example_count or quick_example_count,
            derandomize=not factor,
            database=None,
            deadline=None,
            suppress_health_check=list(HealthCheck),
        )

    return create
