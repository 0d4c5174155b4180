"""`nodelease demo`, as users run it."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

DEMO_COMMAND = [sys.executable, "-m", "nodelease", "demo", "--nodes", "10"]


@pytest.fixture
def environment(tmp_path):
    """The environment of a command that must leave no file and no process behind."""
    yield {**os.environ, "TMPDIR": str(tmp_path)}
    assert list(tmp_path.iterdir()) == []
    for path in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            assert f"TMPDIR={tmp_path}".encode() not in path.read_bytes().split(b"\0"), path


def test_demo_prints_one_json_value(environment):
    process = subprocess.run(
        [*DEMO_COMMAND, "--json"], env=environment, capture_output=True, text=True, check=False
    )
    assert process.returncode == 0, process.stdout + process.stderr
    result = json.loads(process.stdout)
    assert (result["status"], result["requested_node_count"], result["gate"]["violations"]) == (
        "granted",
        3,
        [],
    )
    assert result["start_latency_s"] > 0
    assert result["gate"]["requeued_task_count"] > 0
    assert "urgent:scan1" in process.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM], ids=["sigint", "sigterm"])
@pytest.mark.parametrize("step", ["Starting", "Requesting"])
def test_interrupted_demo_cleans_up(environment, step, signal_number):
    with subprocess.Popen(
        DEMO_COMMAND, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        assert any(line.startswith(step) for line in process.stdout)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(0.5)
        process.send_signal(signal_number)
        _, error_output = process.communicate(timeout=120)
    assert (process.returncode, error_output) == (130, "")
