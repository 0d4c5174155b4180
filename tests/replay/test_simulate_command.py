import json
import subprocess
import sys
from types import SimpleNamespace

import pytest

from nodelease.cli import simulate


@pytest.fixture
def run_simulate(tmp_path, format_jobs):
    path = tmp_path / "trace.swf"
    path.write_text("; MaxNodes: 40\n" + format_jobs([(0, 9000, 30, 9000), (50_000, 600, 40, 900)]))
    return lambda *arguments: subprocess.run(
        [sys.executable, "-m", "nodelease", "simulate", str(path), *arguments], capture_output=True, text=True
    )


def test_json_report_and_plots(run_simulate, tmp_path):
    output_directory = tmp_path / "new" / "output"
    process = run_simulate("--json", "--output-directory", str(output_directory))
    report = json.loads(process.stdout)
    assert [result["policy"] for result in report["policies"]] == ["kill", "reclaim", "loans"]
    assert (report["trace"]["job_count"], report["trace"]["node_count"]) == (2, 40)
    assert json.loads((output_directory / "report.json").read_text()) == report
    for name in ("comparison.png", "utilization.png"):
        assert (output_directory / name).read_bytes().startswith(b"\x89PNG")


def test_text_report(run_simulate):
    process = run_simulate("--pilots", "0", "--urgent-per-day", "0", "--headroom", "0")
    assert ["utilization", "13.5%", "13.5%", "13.5%"] in map(str.split, process.stdout.splitlines())


def test_text_report_says_why_the_load_differs_from_the_trace(run_simulate):
    process = run_simulate("--nodes", "2", "--cores-per-node", "100", "--headroom", "0", "--pilots", "0")
    assert "2.9% as the trace states it" in process.stdout
    assert (
        "9.6% after rounding jobs up to whole nodes, which two jobs never share (2 of them)" in process.stdout
    )


def test_progress_is_printed_with_the_remaining_time(monkeypatch, capsys):
    times_s = iter([0.0, 1.0, 60.0, 61.0, 120.0])
    monkeypatch.setattr(simulate, "time", SimpleNamespace(monotonic=lambda: next(times_s)))
    print_progress = simulate._create_progress_printer(1000)
    for started_count in (1, 10, 11, 500):
        print_progress(started_count)
    assert capsys.readouterr().err.splitlines() == [
        "10 of 1,000 jobs have started; about 99 min remain "
        "(a shorter --duration or a larger --group-size is faster)",
        "500 of 1,000 jobs have started; about 2 min remain",
    ]


@pytest.mark.parametrize(
    ("option", "value"),
    [("--pilot-nodes", "9-3"), ("--urgent-nodes", "41"), ("--task-duration", "0"), ("--pilot-growth", "inf")],
)
def test_invalid_option_is_named_with_its_value(run_simulate, option, value):
    process = run_simulate(option, value)
    assert process.returncode == 2
    assert option in process.stderr
    assert value in process.stderr


def test_job_that_outlasts_the_duration_does_not_dilute_the_load(run_simulate, format_jobs, tmp_path):
    jobs = [(0, 5 * 86400, 1, 5 * 86400), *((time_s, 3600, 10, 3600) for time_s in range(0, 864_000, 450))]
    (tmp_path / "trace.swf").write_text("; MaxNodes: 100\n; MaxProcs: 100\n" + format_jobs(jobs))
    report = json.loads(run_simulate("--json", "--duration", "1d", "--pilots", "0").stdout)
    assert min(report["trace"]["trace_load"], report["policies"][0]["utilization"]) > 0.7
