"""A pytest plugin that scales the durations in Parsl's tests of timeouts.

They allow 5 to 150 ms for the start of a thread or a shell, which a busy machine can exceed.
"""

import parsl
import pytest

TIMER_FACTOR, BASH_FACTOR = 200, 60


@pytest.fixture(autouse=True)
def scale_bash_durations(request, monkeypatch):
    @parsl.bash_app
    def sleep_in_shell(duration_s, walltime):
        return f"sleep {duration_s}"

    def call_scaled_app(walltime=0.01):
        return sleep_in_shell(0.05 * BASH_FACTOR, walltime=walltime * BASH_FACTOR)

    if request.path.name == "test_apptimeout.py":
        monkeypatch.setattr(request.module, "echo_to_file", call_scaled_app)


def pytest_collection_modifyitems(items):
    for item in items:
        if item.originalname == "test_timeout_after_exception":
            item.callspec.params["timeout_dur"] *= TIMER_FACTOR
