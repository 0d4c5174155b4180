"""The parts of `nodelease slurm exec` that need no Slurm."""

import math
import time

import pytest

from nodelease.cli.main import run_command
from nodelease.config import load_site_config
from nodelease.directory_markers import list_shared_directories, read_site_id
from nodelease.integrations.slurm.allocation import SlurmAllocation, parse_time_left
from nodelease.integrations.slurm.state import JobStateDirectory


@pytest.mark.parametrize(
    ("text", "expected_s"),
    [("0:07", 7), ("59:59", 3599), ("1:02:03", 3723), ("2-00:00:01", 172_801), ("UNLIMITED", math.inf)],
)
def test_parse_time_left(text, expected_s):
    assert parse_time_left(text) == expected_s


def test_end_time_variable_needs_no_call(monkeypatch):
    end_time = int(time.time()) + 3600
    for name, value in {"ID": 1, "NUM_NODES": 1, "END_TIME": end_time}.items():
        monkeypatch.setenv(f"SLURM_JOB_{name}", str(value))
    assert 3000 < SlurmAllocation().read_initial_time_left_s() <= 3600


def test_exec_outside_job_names_variable(tmp_path, monkeypatch, capsys):
    monkeypatch.delenv("SLURM_JOB_ID", raising=False)
    assert run_command(["slurm", "exec", f"--state-dir={tmp_path}/state", "--", "true"]) == 2
    assert "SLURM_JOB_ID" in capsys.readouterr().err
    assert not (tmp_path / "state").exists()


def test_job_hides_no_directory_and_marks_its_shared_ones(tmp_path):
    """The batch script may have staged files in /tmp, and an agent does not start without the site's id."""
    (state := JobStateDirectory(tmp_path)).write_configuration(1)
    config = load_site_config(state.site_config_path)
    assert not config.node.private_directories
    assert read_site_id(list_shared_directories(config))


@pytest.mark.parametrize(
    ("output", "expected_phase"),
    [("7 1:00 RUNNING\n", "active"), ("7 0:00 COMPLETING\n", "completing"), ("8 1:00 RUNNING\n", "ended")],
)
def test_phase_of_a_former_job(monkeypatch, output, expected_phase):
    monkeypatch.setenv("SLURM_JOB_ID", "8")
    monkeypatch.setenv("SLURM_JOB_NUM_NODES", "1")
    monkeypatch.setattr("nodelease.integrations.slurm.allocation.run_command", lambda _: output)
    assert SlurmAllocation().read_job_phase("7") == expected_phase
