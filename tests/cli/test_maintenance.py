"""A maintenance window on a real cluster."""

import signal
import subprocess
import time

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

# The first attempt holds a lock, records its notice, and blocks. A later one succeeds.
SCRIPT = """[ "$NODELEASE_ATTEMPT" = 1 ] || exit 0
trap 'touch notice' TERM
exec 9> lock && flock 9 && touch started
while :; do sleep 0.1 & wait; done"""


def test_window_empties_its_node_without_a_scheduler(start_default_cluster, run_json, run_text, tmp_path):
    cluster = start_default_cluster(1, 1)
    [name] = run_json("pilot", "start", "p", "--nodes=1", "--notice=1", "--wait")["nodes"]
    run_json("task", "submit", "--pilot=p", "--", "sh", "-c", SCRIPT)
    wait_until((tmp_path / "started").exists, 60, "the first attempt")

    assert "--duration" in run_json("node", "drain", name, "--start=now", exit_code=2)["message"]
    window = run_json("node", "drain", name, f"--start={time.time() + 8}", "--duration=1h", "--reason=BIOS")
    assert (window["state"], window["nodes"]) == ("pending", [name])
    schedulers = [process for process in cluster.list_processes() if process.role == "scheduler"]
    run_json("node", "list")  # Its answer follows the step that has sent the new end.
    with inject_fault(cluster, schedulers, signal.SIGSTOP):
        subprocess.run(["flock", tmp_path / "lock", "true"], timeout=60, check=True)
    assert (tmp_path / "notice").exists()

    with Client() as client:
        wait_until(lambda: client.get_node(name).state == "drained", 60, "the drained node")
        wait_until(lambda: client.list_maintenance()[0].state == "active", 60, "the active window")
        assert client.get_node(name).reason == f"maintenance window {window['name']}; BIOS"
    assert "BIOS" in run_text("maintenance", "list")
    request = ("urgent", "request", "--nodes=1", "--deadline=30", "--walltime=10", "--", "true")
    assert window["name"] in run_json(*request, exit_code=3)["reason"]

    run_json("maintenance", "delete", window["name"])
    assert run_json("maintenance", "list") == []
    assert run_json("task", "wait", "--pilot=p", "--timeout=2m")["counts"]["succeeded"] == 1
