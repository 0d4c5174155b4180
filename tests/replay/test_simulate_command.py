import json
import subprocess
import sys

import pytest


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
    process = run_simulate("--pilots", "0", "--urgent-per-day", "0")
    assert ["utilization", "13.5%", "13.5%", "13.5%"] in map(str.split, process.stdout.splitlines())


@pytest.mark.parametrize(
    ("option", "value"),
    [("--pilot-nodes", "9-3"), ("--urgent-nodes", "41"), ("--task-duration", "0"), ("--pilot-growth", "inf")],
)
def test_invalid_option_is_named_with_its_value(run_simulate, option, value):
    process = run_simulate(option, value)
    assert process.returncode == 2
    assert option in process.stderr
    assert value in process.stderr
