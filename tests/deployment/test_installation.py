"""The demo runs outside the checkout, after each installation that the manual describes."""

import os
import subprocess
import sys

import pytest

from tests.documentation import ROOT


@pytest.mark.slow
@pytest.mark.cores(4)
@pytest.mark.timeout(900)
@pytest.mark.parametrize("source", ["wheel", pytest.param("git", marks=pytest.mark.release)])
def test_installed_package_runs_the_demo(source, tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}

    def run_command(*command):
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    run_command(sys.executable, "-m", "venv", "venv")
    if source == "wheel":
        run_command("venv/bin/pip", "wheel", "--no-deps", "--wheel-dir", "dist", ROOT)
        [requirement] = tmp_path.glob("dist/nodelease-*.whl")
        run_command("venv/bin/pip", "install", "--constraint", ROOT / "constraints.txt", requirement)
    else:  # With the newest dependencies, as users get them.
        commit = run_command("git", "-C", ROOT, "rev-parse", "HEAD").strip()
        run_command("venv/bin/pip", "install", f"git+file://{ROOT}@{commit}")
    assert "PASSED" in run_command("venv/bin/nodelease", "demo")
