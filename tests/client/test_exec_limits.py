"""A command that `execve` cannot take is refused at its submission, and the largest accepted one starts."""

import os
import subprocess
import sys

import pytest

from nodelease import Client, InvalidInputError, TaskSpec

TIMEOUT_S = 60
STRING_LENGTH = 2**17 - 1  # The longest that Linux takes.
CASES = {  # Test ID: (arguments, environment, the expected error)
    "argument": (["x" * (STRING_LENGTH + 1)], {}, r"command\[1\] has byte_count=131072"),
    "multibyte_argument": (["é" * 2**16], {}, r"command\[1\] has byte_count=131072"),
    "variable": ([], {"FRAMES": "x" * (STRING_LENGTH - 6)}, "variable 'FRAMES' has byte_count=131072"),
    "pointers": (["x"] * 300_000, {}, "MAX_EXEC_BYTES"),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", 1)
    return cluster


@pytest.fixture
def client(cluster, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    with Client(cluster.client_config_path) as client:
        yield client


def submit_command(client, kind, argv, **options):
    """Return whether the command succeeds."""
    if kind == "task":
        task_id = client.submit_tasks("tomo", [TaskSpec(command=tuple(argv))], **options).id_ranges[0][0]
        return client.wait_for_tasks("tomo", [task_id], timeout_s=TIMEOUT_S).counts["succeeded"] == 1
    options |= {"nodes": 1, "walltime_s": TIMEOUT_S}
    if kind == "job":
        return client.wait_for_job(client.submit_job(argv, **options).id).state == "succeeded"
    request = client.request_urgent(argv, deadline_s=TIMEOUT_S, **options)
    return client.wait_for_urgent(request.id).state == "succeeded"


@pytest.mark.parametrize("kind", ["urgent", "job", "task"])
@pytest.mark.parametrize(("arguments", "environment", "expected_error"), CASES.values(), ids=CASES)
def test_command_beyond_the_kernels_limits_is_refused(client, kind, arguments, environment, expected_error):
    with pytest.raises(InvalidInputError, match=expected_error):
        submit_command(client, kind, ["true", *arguments], environment=environment)


def test_index_of_an_oversized_argument_excludes_the_wrapper_of_a_result_directory(client):
    with pytest.raises(InvalidInputError, match=r"command\[2\] has byte_count=131072"):
        submit_command(client, "task", ["true", "", "x" * (STRING_LENGTH + 1)], result_directory="results")


@pytest.mark.parametrize("kind", ["urgent", "task"])
def test_inherited_variables_count(client, kind, monkeypatch):
    monkeypatch.setenv("FRAMES", "x" * STRING_LENGTH)
    with pytest.raises(InvalidInputError, match="variable 'FRAMES' has byte_count"):
        submit_command(client, kind, ["true"])
    for index in range(7):
        monkeypatch.setenv(f"FRAMES{index or ''}", "x" * 130_000)
    with pytest.raises(InvalidInputError, match="MAX_EXEC_BYTES"):
        submit_command(client, kind, ["true", *["x"] * 110_000])


@pytest.mark.parametrize("kind", ["urgent", "task"])
def test_command_at_the_limits_starts(client, kind):
    argv = ["true", "x" * STRING_LENGTH, *["x"] * 163_000]  # With the pointers, 1.8 MiB.
    assert submit_command(client, kind, argv, environment={"A": "x" * (STRING_LENGTH - 2)}, export="PATH")


def test_cli_refuses_a_line_of_a_task_file(cluster, tmp_path):
    (path := tmp_path / "tasks.jsonl").write_text(f'{{"command": ["true", "{"x" * 2**17}"]}}\n')
    argv = [sys.executable, "-m", "nodelease", "task", "submit", "--pilot", "tomo", "--file", path]
    environment = os.environ | {"NODELEASE_CONFIG": str(cluster.client_config_path)}
    process = subprocess.run(argv, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert process.returncode == 2 and "MAX_STRING_BYTES=131071" in process.stderr
