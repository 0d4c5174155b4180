"""Runs each test of the files check_*.py in the namespaces of a private Slurm."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.documentation import ROOT
from tests.guest import needs_guest, run_guest_checks
from tests.runner.suites import NESTED_OPTIONS
from tests.slurm.current_slurm import install_current_slurm, wrap_command

CI_CHECKS = (
    "check_transfers.py::test_urgent_script_gets_exactly_the_chosen_nodes",
    "check_guarantee.py::test_batch_jobs_take_no_reserved_node_and_preempt_no_urgent_command",
    "check_script_starts.py::test_no_task_is_killed_for_a_script_that_cannot_start",
)
CHECKS = [
    f"{path.name}::{name}"
    for path in sorted(Path(__file__).parent.glob("check_*.py"))
    for name in re.findall(r"^def (test_\w+)", path.read_text(), re.MULTILINE)
]


def run_check(check, wrap=list):
    command = [sys.executable, "-m", "tests.slurm.private_slurm", sys.executable, "-m", "pytest"]
    command += ["--suite", "ci", *NESTED_OPTIONS, f"tests/slurm/{check}"]
    assert subprocess.run(wrap(command), cwd=ROOT).returncode == 0


@pytest.mark.cores(2)
@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    "check",
    [
        pytest.param(check, marks=pytest.mark.slow if check in CI_CHECKS else pytest.mark.release)
        for check in CHECKS
    ],
)
def test_on_a_real_slurm(check):
    run_check(check)


@pytest.mark.release
@pytest.mark.cores(2)
@pytest.mark.timeout(2400)
@pytest.mark.parametrize("check", CHECKS)
def test_on_the_current_slurm(check):
    install_current_slurm()
    run_check(check, wrap_command)


@needs_guest
@pytest.mark.release
@pytest.mark.cores(3)
@pytest.mark.timeout(2400)
def test_on_the_current_slurm_with_cgroups(tmp_path):
    install_current_slurm()
    prefix = [
        sys.executable,
        "-m",
        "tests.slurm.current_slurm",
        sys.executable,
        "-m",
        "tests.slurm.private_slurm",
    ]
    run_guest_checks(tmp_path, "tests/slurm/guest_cgroups.py", prefix, memory_mb=3072)
