"""Makes the verdict of a cluster's program check independent of the host's speed."""

import contextlib
import os

import pytest

# A late answer is a refusal and no rejection. tests/scheduler/test_program_check.py covers that.
_PATCH = """
import sys

if "nodelease.local.launcher" in sys.orig_argv:  # It forks the daemons.
    from nodelease.scheduler import program_checks

    program_checks.MAX_VERDICT_DELAY_S, program_checks.MAX_VERDICT_DEADLINE_FRACTION = 60, 0.5
"""


@contextlib.contextmanager
def extend_program_check(directory):
    """A cluster that starts in this context waits up to 60 s for its nodes' answers."""
    (directory / "sitecustomize.py").write_text(_PATCH)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
        yield
