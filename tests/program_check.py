"""Makes the verdict of a cluster's program check independent of the host's speed."""

import contextlib
import os

import pytest

# The check admits a request whose nodes answer late. tests/scheduler/test_program_check.py covers that.
_PATCH = """
import sys

if "nodelease.local.launcher" in sys.orig_argv:  # It forks the daemons.
    from nodelease.agent import program_queries
    from nodelease.scheduler.api import program_check

    program_queries.LOOKUP_TIMEOUT_S = program_check.MAX_CHECK_S = program_check.MAX_CHECK_AFTER_ERROR_S = 60
    program_check.MAX_DEADLINE_FRACTION = 0.5
"""


@contextlib.contextmanager
def extend_program_check(directory):
    """A cluster that starts in this context waits up to 60 s for its nodes' answers."""
    (directory / "sitecustomize.py").write_text(_PATCH)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
        yield
