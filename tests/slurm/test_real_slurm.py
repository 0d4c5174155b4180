"""Runs each test of the files check_*.py in the namespaces of a private Slurm."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.documentation import ROOT

CI_CHECKS = (
    "check_transfers.py::test_urgent_script_gets_exactly_the_chosen_nodes",
    "check_guarantee.py::test_batch_jobs_take_no_reserved_node_and_preempt_no_urgent_command",
)
CHECKS = [
    f"{path.name}::{name}"
    for path in sorted(Path(__file__).parent.glob("check_*.py"))
    for name in re.findall(r"^def (test_\w+)", path.read_text(), re.MULTILINE)
]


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
    command = [sys.executable, "-m", "tests.slurm.private_slurm", sys.executable, "-m", "pytest"]
    command += ["--suite", "ci", "-p", "no:cacheprovider", f"tests/slurm/{check}"]
    assert subprocess.run(command, cwd=ROOT).returncode == 0
