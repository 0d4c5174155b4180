"""A `--once` script whose step has lost a node gets no chance to report a success."""

import signal
from pathlib import Path

import pytest

from nodelease import Client, ConflictError
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault
from tests.launch.support import NODELEASE, TIMEOUT_S

STEP = """'trap "" TERM; touch started; sleep 600'"""
LAUNCHERS = [
    pytest.param(f"{NODELEASE} exec --node $node -- sh -c {STEP}", id="exec", marks=pytest.mark.slow),
    pytest.param(f"$NODELEASE_RSH $node {STEP}", id="remote_shell", marks=pytest.mark.release),
]


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_script_does_not_go_on_after_the_loss_of_a_steps_node(start_cluster, tmp_path, monkeypatch, launcher):
    cluster = start_cluster(5, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
    monkeypatch.chdir(tmp_path)
    script = f"""
        node=$(tail -n 1 $NODELEASE_HOSTFILE | cut -d ' ' -f 1 | cut -d : -f 1)
        [ $NODELEASE_RESTART_COUNT = 1 ] || {launcher}
        echo finished"""
    with Client(cluster.client_config_path) as client:

        def start_step(**options):
            request = client.request_urgent(
                ["sh", "-c", script], nodes=2, is_once=True, deadline_s=TIMEOUT_S, walltime_s=600, **options
            )
            wait_until(Path("started").exists, TIMEOUT_S, "the step")
            Path("started").unlink()
            return request.id, request.nodes[1]

        for restart_count, expected_state in enumerate(("failed", "succeeded")):
            run_id, name = start_step(restarts=restart_count)
            agents = [process for process in cluster.list_processes() if process.name == name]
            with inject_fault(cluster, agents, signal.SIGKILL):
                request = client.wait_for_urgent(run_id, timeout_s=TIMEOUT_S)
            assert (request.state, request.restart_count) == (expected_state, restart_count)
            assert b"finished" not in client.read_urgent_logs(run_id, restart=0)
        run_id, name = start_step()
        client.release_urgent(run_id, [name])
        assert client.wait_for_urgent(run_id, timeout_s=TIMEOUT_S).state == "succeeded"


@pytest.mark.slow
def test_step_on_all_nodes_fails_after_the_loss_of_one(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(2, 1, replicas=1)
    monkeypatch.chdir(tmp_path)
    with Client(cluster.client_config_path) as client:
        request = client.request_urgent(["sleep", "600"], nodes=2, deadline_s=TIMEOUT_S, walltime_s=600)
        agents = [process for process in cluster.list_processes() if process.name == request.nodes[1]]
        with inject_fault(cluster, agents, signal.SIGKILL):
            pass
        wait_until(lambda: client.get_urgent(request.id).ranks[1].state == "lost", TIMEOUT_S, "the loss")
        access = client.get_urgent_access(request.id)
        with pytest.raises(ConflictError, match=f"has lost 1 of its 2 nodes, such as {request.nodes[1]}"):
            client.run_step(access, ["true"], all_nodes=True)
        assert client.run_step(access, ["true"]).exit_code == 0
        client.extend_urgent(request.id, walltime_s=900)  # The first node gets the addresses again.
        inner_step = client.run_step(access, [NODELEASE, "exec", "--", "true"])
        assert inner_step.exit_code != 0 and request.nodes[1] in inner_step.stderr.decode()
