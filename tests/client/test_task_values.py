"""Values of a submission that JSON, the option parser or `os.path.abspath` would misread."""

import math
import re

import pytest

from nodelease import Client, InvalidInputError, TaskSpec
from nodelease.cli.main import run_command
from nodelease.client.specs import resolve_directory


@pytest.fixture
def client(start_default_cluster):
    start_default_cluster(1, 1)
    with Client() as client:
        client.start_pilot("tomo", 1)
        yield client


def test_misreadable_values_are_refused(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for fields, expected_text in [
        ({"array": []}, "tasks[1].array=[] has no index"),
        ({"array": ()}, "tasks[1].array=() has no index"),
        ({"command": ("echo", b"quartz")}, "tasks[1].command[1]=b'quartz' must be a string"),
        ({"environment": {"SAMPLE": b"quartz"}}, "tasks[1].environment['SAMPLE']"),
        ({"time_limit_s": math.nan}, "tasks[1].time_limit_s=nan"),
    ]:
        with pytest.raises(InvalidInputError, match=re.escape(expected_text)):
            client.submit_tasks("tomo", [["true"], TaskSpec(**{"command": ("true",), **fields})])
    with pytest.raises(InvalidInputError, match="result_directory='' is empty"):
        client.submit_tasks("tomo", [["true"]], result_directory="")
    assert not client.list_tasks("tomo")
    client.submit_tasks("tomo", [TaskSpec(command=("true",), time_limit_s=math.inf)])
    assert client.get_task("tomo", 1).spec.time_limit_s is None


@pytest.mark.parametrize("option", ["--file", "--each-line", "--each-row", "--array"])
def test_repeated_source_of_tasks_is_refused(capfd, option):
    assert run_command(["task", "submit", "--pilot", "tomo", option, "1", option, "2"]) == 2
    assert f"{option} has more than one value" in capfd.readouterr().err


def test_parent_of_a_link_is_that_of_its_target(tmp_path):
    (tmp_path / "storage/scan/raw").mkdir(parents=True)
    (tmp_path / "scan").symlink_to("storage/scan")
    assert resolve_directory(tmp_path / "scan/../results") == str(tmp_path / "storage/results")
    assert resolve_directory(tmp_path / "scan/raw/..") == str(tmp_path / "scan")
