import os
import subprocess

import pytest

from nodelease.agent.handles import exit_monitor
from nodelease.agent.handles.exit_monitor import ExitMonitor, ExitProgress


@pytest.mark.parametrize(
    ("memory_kib", "expected_estimate_s"),
    [
        pytest.param(900, pytest.approx(8.0), id="800 KiB remain at 100 KiB/s"),
        pytest.param(1099, None, id="shared pages are not freed yet"),
        pytest.param(1200, None, id="another process allocates"),
        pytest.param(50, None, id="below the baseline"),
    ],
)
def test_progress_is_cpu_time_or_an_exit_and_the_estimate_follows_the_memory(
    monkeypatch, memory_kib, expected_estimate_s
):
    memory_readings_kib = iter([1100, memory_kib, memory_kib])
    monkeypatch.setattr(exit_monitor, "read_anonymous_memory_kib", lambda: next(memory_readings_kib))
    script = "echo; read line; i=0; while [ $i -lt 100000 ]; do i=$((i + 1)); done; echo; read line"
    with subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as victim:
        monkeypatch.setattr(exit_monitor, "iterate_descendants", lambda _: [victim.pid])
        victim.stdout.readline()
        monitor = ExitMonitor(os.getpid(), baseline_kib=100, now_s=0.0)
        assert monitor.measure_progress(1.0) is None

        os.write(victim.stdin.fileno(), b"\n")
        victim.stdout.readline()
        assert monitor.measure_progress(2.0).estimate_s == expected_estimate_s
        assert monitor.measure_progress(3.0) is None
    assert monitor.measure_progress(4.0) == ExitProgress(None)
