import signal

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 60


def test_logs_are_those_of_the_latest_start_if_a_restart_gets_no_nodes(start_cluster, run_text, monkeypatch):
    cluster = start_cluster(1, 1, replicas=1)
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    with Client(timeout_s=TIMEOUT_S) as client:
        command = ["sh", "-c", "echo center; exec sleep 600"]
        client.request_urgent(command, id="scan", nodes=1, deadline_s=TIMEOUT_S, walltime_s=600, restarts=1)
        wait_until(lambda: client.read_urgent_logs("scan"), TIMEOUT_S, "the output")
        client.drain_nodes("node0001")
        agents = [process for process in cluster.list_processes() if process.name == "node0001"]
        with inject_fault(cluster, agents, signal.SIGKILL):
            pass
        request = client.wait_for_urgent("scan", timeout_s=2 * TIMEOUT_S)
        assert (request.state, request.restart_count) == ("failed", 1)
        assert client.read_urgent_logs("scan").startswith(b"center\n")
    assert "center" in run_text("urgent", "logs", "scan", "--all")
