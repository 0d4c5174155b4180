import os
import signal
from pathlib import Path

import pytest
import typer

from nodelease import Client, InvalidInputError, TaskSpec, UnavailableError
from nodelease.cli.task_display import wait_and_report
from nodelease.verify.waiting import wait_until
from tests.cluster.support import REPLICA_COUNT

TIMEOUT_S = 120
SCRIPT = """
echo "part of attempt $NODELEASE_ATTEMPT" >> "$NODELEASE_RESULT_DIRECTORY/image"
test -e started || { touch started; sleep 1000; }
echo rest >> "$NODELEASE_RESULT_DIRECTORY/image"
exit $1
"""


def test_only_the_recorded_success_is_published(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Client(start_cluster(1, 1, replicas=REPLICA_COUNT).client_config_path) as client:
        client.start_pilot("p", 1)
        tasks = [["sh", "-c", SCRIPT, "sh", exit_code] for exit_code in ("0", "1")]
        client.submit_tasks("p", tasks, result_directory="my results")
        wait_until((tmp_path / "started").exists, TIMEOUT_S, "the first attempt")
        dependent = TaskSpec(command=("cat", "my results/1/image"), after=(1,))
        client.submit_tasks("p", [dependent])
        assert client.publish_results("p", "my results") == []
        request = client.request_urgent(["true"], nodes=1, deadline_s=60, grace_s=0, walltime_s=60)
        assert request.status == "granted"
        client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
        attempt = client.get_task("p", 1).attempts[-1].attempt
        assert client.read_task_logs("p", 3) == f"part of attempt {attempt}\nrest\n".encode()
    directory = tmp_path / "my results"
    assert attempt > 1
    assert (directory / "1" / "image").read_text() == f"part of attempt {attempt}\nrest\n"
    assert sorted(path.name for path in directory.iterdir()) == [".attempts-p", "1"]
    assert (link_path := directory / f".attempts-p/1.{attempt}").resolve() == (directory / "1").resolve()
    assert {path.stem for path in link_path.parent.iterdir() if path != link_path} == {"2"}


def test_next_incarnation_or_a_client_completes_a_publication(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(1, 1, replicas=REPLICA_COUNT)
    with Client(cluster.client_config_path) as client:
        client.start_pilot("p", 1)
        script = 'mkdir -p out/1/other; touch "$NODELEASE_RESULT_DIRECTORY/image"'
        client.submit_tasks("p", [[Path("sh"), "-c", script]], result_directory="out")
        assert client.wait_for_tasks("p", timeout_s=TIMEOUT_S).unpublished_count == 1
        published_path = tmp_path / "out" / "1"
        pilot_pid = next(p.pid for p in cluster.list_processes() if p.role == "pilot")
        os.kill(pilot_pid, signal.SIGKILL)
        os.removedirs(published_path / "other")
        wait_until((published_path / "image").exists, TIMEOUT_S, "the publication by the next incarnation")
        wait_until(lambda: client.get_task("p", 1).state == "succeeded", TIMEOUT_S, "the success")
        os.unlink("out/.attempts-p/1.1")
        published_path.rename("out/.attempts-p/1.1")  # As a pilot of release 0.4.0 can leave it.
        assert client.publish_results("p", "out") == [1] and published_path.exists()

        (tmp_path / "out" / "2").mkdir()  # The result of another queue.
        client.submit_tasks("p", [["true"]], result_directory="out")
        assert client.wait_for_tasks("p", timeout_s=TIMEOUT_S).counts["failed"] == 1
        assert b"result_directory already has 2" in client.read_task_logs("p", 2, stream="stderr")

        with pytest.raises(InvalidInputError, match="service host"):
            client.submit_tasks("p", [["true"]], result_directory="/dev/null/out")
        obstruction = 'mkdir -p "out/$NODELEASE_TASK_ID/other"; touch "$NODELEASE_RESULT_DIRECTORY/image"'
        client.submit_tasks("p", [["sh", "-c", obstruction]], result_directory="out")
        client.submit_tasks("p", [TaskSpec(command=("test", "-e", "out/3/image"), after=(3,))])
        assert "File exists" in client.wait_for_tasks("p", [3], timeout_s=TIMEOUT_S).publication_error
        assert client.wait_for_tasks("p", [1], timeout_s=TIMEOUT_S).publication_error is None
        with pytest.raises(typer.Exit):
            wait_and_report(client, "p", TIMEOUT_S, id_ranges=[(3, 3)])
        assert "result directory of a dependency" in client.get_task("p", 4).explanation
        os.removedirs("out/3/other")
        summary = client.wait_for_tasks("p", [3, 4], timeout_s=TIMEOUT_S)
        assert (summary.counts["succeeded"], summary.publication_error) == (2, None)

        client.submit_tasks(
            "p", [["sh", "-c", 'rmdir "$NODELEASE_RESULT_DIRECTORY"']], result_directory="out"
        )
        assert client.wait_for_tasks("p", [5], timeout_s=TIMEOUT_S).publication_error is None


def test_task_with_a_result_directory_needs_no_program_on_its_path(start_cluster, tmp_path):
    with Client(start_cluster(1, 1, replicas=1).client_config_path) as client:
        client.start_pilot("p", 1)
        client.submit_tasks("p", [["/bin/true"]], environment={"PATH": "/none"}, result_directory=tmp_path)
        assert client.wait_for_tasks("p", timeout_s=TIMEOUT_S).counts["succeeded"] == 1


def test_cancellation_is_not_acknowledged_while_a_rename_can_complete(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, replicas=1)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("p", 1)
        script = f"until test -e {tmp_path}/released; do sleep 0.1; done"
        client.submit_tasks("p", [["sh", "-c", script]], result_directory=tmp_path / "out")
        pilot_pid = next(process.pid for process in cluster.list_processes() if process.role == "pilot")
        publisher_pids = Path(f"/proc/{pilot_pid}/task/{pilot_pid}/children").read_text().split()
        assert publisher_pids
        try:
            for pid in publisher_pids:
                os.kill(int(pid), signal.SIGSTOP)
            (tmp_path / "released").touch()
            wait_until(lambda: client.get_task("p", 1).reason, TIMEOUT_S, "the task's exit")
            with Client(cluster.client_config_path, timeout_s=2) as other, pytest.raises(UnavailableError):
                other.cancel_tasks("p", [1])
        finally:
            for pid in publisher_pids:
                os.kill(int(pid), signal.SIGCONT)
        assert client.cancel_tasks("p", [1]).counts["running"] == 0
