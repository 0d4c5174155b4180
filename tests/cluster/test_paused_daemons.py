"""Results of commands that end while a daemon is paused or down, on one shared cluster."""

import os
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from nodelease import Client, TaskSpec
from nodelease.linux import list_children
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 60
# No pause or restart in these tests outlasts them.
TIMEOUTS = {"node_timeout_s": 300, "node_lease_s": 300, "pilot_lease_s": 300}
SCRIPT = "touch started; until test -e finish; do sleep 0.05; done; echo done >> completions"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1, 1, replicas=1, timeouts=TIMEOUTS, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        yield client
        for pilot in client.list_pilots():
            client.stop_pilot(pilot.name)
            client.wait_for_pilot_end(pilot.name, timeout_s=TIMEOUT_S)


def select_processes(cluster, name):
    return [process for process in cluster.list_processes() if process.name == name]


def restart_agent(cluster, agent):
    wait_until(lambda: not select_processes(cluster, agent.name), TIMEOUT_S, "the exit of the agent")
    cluster.start_processes([agent.name])


def wait_for_start():
    wait_until(Path("started").exists, TIMEOUT_S, "the start of the command")


def finish_command(agent):
    """Return when the init has spooled the exit of `SCRIPT`."""
    spool_path = Path(agent.data_directory, "spool/outcomes")
    former_content = spool_path.read_bytes()
    Path("finish").touch()
    wait_until(lambda: spool_path.read_bytes() != former_content, TIMEOUT_S, "the spooled exit")


@pytest.mark.parametrize("fault", ["paused_agent", "scheduler_outage"])
def test_job_that_has_exited_is_not_repeated_after_a_restart_of_its_agent(cluster, client, fault):
    job = client.submit_job(["sh", "-c", SCRIPT], nodes=1, walltime_s=600, restarts=1)
    wait_for_start()
    [agent], [scheduler] = select_processes(cluster, "node0001"), select_processes(cluster, "scheduler1")
    if fault == "paused_agent":
        with inject_fault(cluster, [agent], signal.SIGSTOP):
            finish_command(agent)
            os.kill(agent.pid, signal.SIGKILL)
        restart_agent(cluster, agent)
    else:
        with inject_fault(cluster, [scheduler], signal.SIGKILL):
            finish_command(agent)
            os.kill(agent.pid, signal.SIGTERM)
            restart_agent(cluster, agent)
    job = client.wait_for_job(job.id, timeout_s=TIMEOUT_S)
    assert (job.state, Path("completions").read_text()) == ("succeeded", "done\n")


def test_task_that_exits_before_its_cancellation_reaches_the_node_is_cancelled(cluster, client):
    client.start_pilot("cancelling", 1)
    parent = TaskSpec(command=("sh", "-c", SCRIPT), key="parent")
    client.submit_tasks("cancelling", [parent, TaskSpec(command=("touch", "dependent"), after=("parent",))])
    wait_for_start()
    [agent] = select_processes(cluster, "node0001")
    with inject_fault(cluster, [agent], signal.SIGSTOP):
        client.cancel_tasks("cancelling", [1])
        finish_command(agent)
    client.wait_for_tasks("cancelling", timeout_s=TIMEOUT_S)
    assert [task.state for task in client.list_tasks("cancelling")] == ["cancelled", "cancelled"]
    assert not Path("dependent").exists()


@pytest.mark.slow
def test_success_is_not_shown_while_the_publisher_is_paused(cluster, client):
    def get_task_after_publisher_timeout():
        task = client.get_task("publishing", 1)
        summary = client.get_task_summary("publishing")
        return (task.state != "running" or summary.publication_error) and client.get_task("publishing", 1)

    client.start_pilot("publishing", 1)
    client.submit_tasks("publishing", [["sh", "-c", SCRIPT]], result_directory="results")
    wait_for_start()
    [pilot] = select_processes(cluster, "publishing")
    publishers = [replace(pilot, pid=pid) for pid in list_children(pilot.pid)]
    with inject_fault(cluster, publishers, signal.SIGSTOP):
        Path("finish").touch()
        task = wait_until(get_task_after_publisher_timeout, TIMEOUT_S, "the timeout of the publication")
        assert (task.state, client.read_task_results("publishing", 0).results) == ("running", [])
    wait_until(lambda: client.get_task("publishing", 1).state == "succeeded", TIMEOUT_S, "the success")
    assert Path("results/1").exists()
