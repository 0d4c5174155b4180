"""Urgent pilots, partial releases and preemptible jobs, on one real cluster."""

import os
import signal
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from nodelease import Client, Executor
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
NODE_COUNT = 4
URGENT = ("--deadline=2m", "--grace=0")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(NODE_COUNT, 1, replicas=1, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    with Client(timeout_s=TIMEOUT_S) as client:
        yield client
        for pilot in client.list_pilots():
            client.stop_pilot(pilot.name)


def start_busy_pilot(client, name):
    client.start_pilot(name, NODE_COUNT, notice_s=0)
    client.submit_tasks(name, [["sleep", "1000"]] * NODE_COUNT)
    wait_until(lambda: client.get_task_summary(name).counts["running"] == NODE_COUNT, TIMEOUT_S, "tasks")


def test_pilot_starts_grows_and_shrinks_beside_busy_pilot(client, run_json, run_text):
    start_busy_pilot(client, "sweep")
    answer = run_json("pilot", "start", "scan", "--nodes=1", *URGENT)
    assert (answer["status"], answer["pilot"], answer["reclaimed_node_counts"]) == (
        "granted",
        "scan",
        {"sweep": 1},
    )
    assert run_json("pilot", "start", "scan", "--nodes=1", *URGENT)["nodes"] == answer["nodes"]
    with Executor("scan") as executor:
        assert executor.submit(pow, 2, 10).result(TIMEOUT_S) == 1024
    refusal = run_json("pilot", "resize", "scan", "--nodes=5", *URGENT, exit_code=3)
    assert (refusal["secured_node_count"], client.get_pilot("scan").nodes) == (4, answer["nodes"])
    assert "granted 3 nodes to pilot scan" in run_text(
        "pilot", "resize", "scan", "--nodes=3", "--id=grow", *URGENT
    )
    assert run_json("status")["urgent_available_node_count"] == 1
    for options in ((), ("--node", answer["nodes"][0])):
        error = run_json("urgent", "release", answer["id"], *options, exit_code=2)
        assert "release grow instead" in error["message"]
    run_json("urgent", "release", "grow", "--node", answer["nodes"][0])
    run_json("pilot", "resize", "scan", "--nodes=1")
    client.wait_for_pilot("sweep", node_count=3, timeout_s=TIMEOUT_S)
    assert run_json("pilot", "show", "scan")["urgent_node_count"] == 1


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("start bad --nodes=1 --grace=1", "--grace applies only with --deadline"),
        ("start bad --nodes=1 --deadline=0", "deadline"),
        ("start bad --nodes=1 --min-nodes=2 --deadline=1m", "greater than"),
        ("resize bad --deadline=1m --max-nodes=2", "--deadline needs --nodes"),
        ("resize bad --deadline=1m --nodes=2", "does not exist"),
    ],
)
def test_bad_input_names_its_cause(client, run_json, arguments, cause):
    assert cause in run_json("pilot", *arguments.split(), exit_code=2)["message"]


def test_request_with_once_gives_back_nodes_and_goes_on(client, run_json, tmp_path):
    step = f"{sys.executable} -m nodelease exec --all -- printenv NODELEASE_NODE"
    script = f"until [ -e {tmp_path}/go ]; do sleep 0.05; done; {step}"
    options = ("--nodes=3", "--walltime=5m", "--once", "--id=once", *URGENT)
    names = run_json("urgent", "request", *options, "--", "sh", "-c", script)["nodes"]
    wait_until(
        lambda: {rank.state for rank in client.get_urgent("once").ranks} == {"running"}, TIMEOUT_S, "ranks"
    )
    request = run_json("urgent", "release", "once", "--node", names[1])
    assert [rank["state"] for rank in request["ranks"]] == ["running", "killed", "running"]
    assert client.get_node(names[1]).owner is None
    (tmp_path / "go").touch()
    assert client.wait_for_urgent("once", timeout_s=TIMEOUT_S).state == "succeeded"
    output = client.read_urgent_logs("once").decode()
    assert [name in output for name in names] == [True, False, True]


def test_exit_of_preempted_job_is_no_result(client, run_json, tmp_path):
    log_path = tmp_path / "log"
    script = f"""trap 'echo saved >> {log_path}; exit 0' USR1
        echo start $NODELEASE_RESTART_COUNT >> {log_path}
        [ $NODELEASE_RESTART_COUNT = 1 ] || while :; do sleep 0.05; done"""
    options = (f"--nodes={NODE_COUNT}", "--walltime=1h", "--preemptible", "--signal=USR1", "--notice=30s")
    run_json("job", "submit", "--id=train", *options, "--", "sh", "-c", script)
    wait_until(
        lambda: log_path.exists() and log_path.read_text().count("start") == NODE_COUNT, TIMEOUT_S, "ranks"
    )
    answer = run_json("urgent", "request", "--nodes=1", "--deadline=2m", "--walltime=1m", "--", "true")
    job = client.wait_for_job("train", timeout_s=TIMEOUT_S)
    assert (answer["preempted_jobs"], job.state, job.preemption_count) == (["train"], "succeeded", 1)
    assert log_path.read_text().splitlines() == [
        line for line in ("start 0", "saved", "start 1") for _ in job.nodes
    ]


def test_pilot_ends_when_each_worker_has_succeeded_once(cluster, client, run_json, tmp_path):
    """One worker succeeds at once, and one fails first. A purge and a failover come between them."""
    script = f"""cd {tmp_path}; echo $NODELEASE_NODE >> starts; mkdir first 2> /dev/null && exit 0
        until [ -e go ]; do sleep 0.05; done; ! mkdir failed 2> /dev/null"""
    options = ("--nodes=2", f"--worker-command=sh -c '{script}'", "--until-success", *URGENT)
    run_json("pilot", "start", "train", *options)
    wait_until(lambda: client.get_task_summary("train").counts["succeeded"], TIMEOUT_S, "the first success")
    assert client.purge_tasks("train", None).counts["succeeded"] == 1
    [process] = [p for p in cluster.list_processes() if p.role == "pilot" and "train" in p.name]
    os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: client.get_pilot("train").incarnation > 1, TIMEOUT_S, "a new process")
    (tmp_path / "go").touch()
    assert client.wait_for_pilot_end("train", timeout_s=TIMEOUT_S).reason == "its workers have succeeded"
    assert sorted(Counter((tmp_path / "starts").read_text().split()).values()) == [1, 2]


@pytest.mark.parametrize(("command", "exit_code"), [("true", 0), ("false", 1)])
def test_wait_with_until_success_tells_the_outcome(client, run_json, command, exit_code):
    options = ("--nodes=2", f"--worker-command={command}", "--until-success", "--wait")
    walltime = "--walltime=3s" if exit_code else "--walltime=1h"
    for start_count in (1, 2):
        assert (
            run_json("pilot", "start", command, walltime, *options, exit_code=exit_code)["state"] == "ended"
        )
        assert client.get_task_summary(command).counts["succeeded"] == (0 if exit_code else 2 * start_count)


def test_concurrent_starts_are_granted_under_their_own_ids(client):
    def start_pilot(request_id):
        return client.start_urgent_pilot("twice", 1, deadline_s=TIMEOUT_S, grace_s=0, id=request_id)

    with ThreadPoolExecutor() as executor:
        first, second = executor.map(start_pilot, ("twice-a", "twice-b"))
    assert [(each.id, each.status) for each in (first, second)] == [
        ("twice-a", "granted"),
        ("twice-b", "granted"),
    ]
    assert first.nodes == second.nodes
