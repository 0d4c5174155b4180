"""The task API of a real pilot process, through the SDK."""

import os
import signal
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.protocol.errors import InvalidInputError, NotFoundError
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120


def create_shell_task(script, **fields):
    return TaskSpec(command=("sh", "-c", script), **fields)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, 2, replicas=1)


@pytest.fixture
def client(cluster):
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("p", 2)
        yield client


def test_results_and_output_survive_the_pilot_process(cluster, client):
    tasks = [
        create_shell_task("echo $NODELEASE_ARRAY_INDEX $WORD", array=((5, 9, 2),), environment={"WORD": "a"}),
        create_shell_task("echo $NODELEASE_ATTEMPT >&2; exit 3", retries=1),
        create_shell_task("head -c 300000 /dev/zero"),
        create_shell_task("sleep 600", time_limit_s=2),  # A start that takes longer is repeated.
        create_shell_task("echo started; sleep 600"),
    ]
    client.submit_tasks("p", tasks, key="first")
    assert wait_until(lambda: client.read_task_logs("p", 7), TIMEOUT_S, "the task's output") == b"started\n"
    (process,) = [process for process in cluster.list_processes() if process.role == "pilot"]
    os.kill(process.pid, signal.SIGKILL)
    assert client.submit_tasks("p", tasks, key="first").is_duplicate
    client.cancel_tasks("p", [7])
    client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
    client.stop_pilot("p")
    client.wait_for_pilot_end("p", timeout_s=TIMEOUT_S)

    assert [(task.state, task.exit_code, task.attempt_count) for task in client.list_tasks("p")] == [
        *[("succeeded", 0, 1)] * 3,
        ("failed", 3, 2),
        ("succeeded", 0, 1),
        ("failed", None, 1),
        ("cancelled", None, 1),
    ]
    assert client.read_task_logs("p", 3) == b"9 a\n"
    assert client.read_task_logs("p", 4, stream="stderr", attempt=1) == b"1\n"
    assert client.read_task_logs("p", 5, offset=100_000) == bytes(200_000)
    assert client.read_task_logs("p", 5, offset=300_000) == b""
    with pytest.raises(NotFoundError, match="task_id=8"):
        client.get_task("p", 8)

    output_directory = Path(load_site_config(cluster.site_config_path).output_directory)
    assert len(list(output_directory.glob("tasks/*/*"))) == 1
    assert client.purge_tasks("p", [1, (4, 6)]).counts == {
        "succeeded": 2,
        "cancelled": 1,
        "queued": 0,
        "running": 0,
        "failed": 0,
    }
    assert not list(output_directory.glob("tasks/*/*"))
    with pytest.raises(NotFoundError, match="task_id=5 was purged"):
        client.read_task_logs("p", 5)
    assert [task.id for task in client.list_tasks("p")] == [2, 3, 7]
    assert client.read_task_logs("p", 3) == b"9 a\n"  # From a page of the snapshot that the purge took.
    assert client.submit_tasks("p", tasks, key="first").is_duplicate
    client.purge_tasks("p", None)
    assert client.submit_tasks("p", tasks[:1], key="first").id_ranges == [(8, 10)]


def test_restarted_pilot_resumes_its_unfinished_tasks(client, tmp_path):
    with pytest.raises(InvalidInputError, match="slots=3 fits no node: the largest has 2"):
        client.submit_tasks("p", [create_shell_task("true", slots=3)])
    gate_path = tmp_path / "gate"
    client.submit_tasks("p", [create_shell_task(f"test -e {gate_path} || sleep 600", array=((1, 6, 1),))])
    wait_until(lambda: client.get_task_summary("p").counts["running"] == 4, TIMEOUT_S, "four running tasks")
    client.stop_pilot("p")
    client.wait_for_pilot_end("p", timeout_s=TIMEOUT_S)
    assert client.get_task_summary("p").counts["queued"] == 6
    assert "not running" in client.get_task("p", 1).explanation
    gate_path.touch()
    client.start_pilot("p", 1)
    assert client.wait_for_tasks("p", timeout_s=TIMEOUT_S).counts["succeeded"] == 6
