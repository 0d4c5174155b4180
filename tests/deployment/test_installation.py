"""The main job runs outside the checkout, after each installation that the manual describes."""

import os
import subprocess
import sys

import pytest

from tests.documentation import ROOT, find_code_block


@pytest.fixture
def run_command(tmp_path):
    """The virtual environment `venv` is first on PATH, and no browser opens."""
    removed_names = ("PYTHONPATH", "BROWSER", "DISPLAY", "WAYLAND_DISPLAY")
    environment = {name: value for name, value in os.environ.items() if name not in removed_names}
    environment |= {"PATH": f"{tmp_path}/venv/bin:{environment['PATH']}", "XDG_STATE_HOME": str(tmp_path)}
    return lambda *command: subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)


@pytest.fixture
def installation(source, run_command, tmp_path):
    run_command(sys.executable, "-m", "venv", "venv")
    if source == "wheel":
        variable = f"PIP_CONSTRAINT={(ROOT / 'constraints.txt').as_uri()}"  # For the build backend.
        run_command("env", variable, "venv/bin/pip", "wheel", "--no-deps", "--wheel-dir", "dist", ROOT)
        [requirement] = tmp_path.glob("dist/nodelease-*.whl")
        run_command("venv/bin/pip", "install", "--constraint", ROOT / "constraints.txt", requirement)
    else:  # With the newest dependencies, as users get them.
        commit = run_command("git", "-C", ROOT, "rev-parse", "HEAD").strip()
        run_command("venv/bin/pip", "install", f"git+file://{ROOT}@{commit}")
    return tmp_path / "venv"


def list_files(directory):
    """Return each file's relative path, and whether it is executable."""
    paths = (path for path in directory.rglob("*") if path.is_file() and "__pycache__" not in path.parts)
    return {(path.relative_to(directory), os.access(path, os.X_OK)) for path in paths}


@pytest.mark.slow
@pytest.mark.cores(4)
@pytest.mark.timeout(900)
@pytest.mark.parametrize("source", ["wheel", pytest.param("git", marks=pytest.mark.release)])
def test_installed_package_has_every_file_and_runs_the_demo(installation, run_command):
    [package_directory] = installation.glob("lib/python*/site-packages")
    for package in ("nodelease", "psij-descriptors", "snakemake_executor_plugin_nodelease"):
        assert list_files(package_directory / package) == list_files(ROOT / "src" / package)
    assert list_files(installation / "share/nodelease") == list_files(ROOT / "deploy")
    assert "PASSED" in run_command("venv/bin/nodelease", "demo")


@pytest.mark.release
@pytest.mark.cores(4)
@pytest.mark.timeout(900)
@pytest.mark.usefixtures("installation")
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_the_commands_of_the_readme(run_command):
    lines = find_code_block("README.md", "sh", "nodelease local up").splitlines()
    commands = [line for line in lines if line.startswith("nodelease ")]
    output = run_command("sh", "-ec", "\n".join(["trap 'nodelease local down || true' EXIT", *commands]))
    assert "granted" in output and "succeeded" in output
