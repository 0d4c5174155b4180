import subprocess
import sys
from pathlib import Path

from nodelease import Client
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import REPLICA_COUNT

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"


def run_example(name, *arguments):
    return subprocess.run(
        [sys.executable, EXAMPLE_DIRECTORY / name, *arguments], capture_output=True, text=True
    )


def test_examples(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv(
        "NODELEASE_CONFIG", str(start_cluster(3, 1, replicas=REPLICA_COUNT).client_config_path)
    )
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        client.start_pilot("tomo", 3)
        client.wait_for_pilot("tomo", node_count=3, timeout_s=120)

    for _ in range(2):  # The second trigger is the same request.
        command = ("sh", "-c", "echo $SCAN part $NODELEASE_RANK | tee -a runs")
        trigger = run_example("beamline_trigger.py", "scan-1", "--", *command)
        assert (trigger.returncode, trigger.stdout) == (0, "scan-1 part 0\nscan-1 part 1\n"), trigger.stderr
    assert len((tmp_path / "runs").read_text().splitlines()) == 2

    trigger = run_example("beamline_trigger.py", "scan-2", "--nodes=4", "--retry-delay=0", "--", "true")
    assert trigger.returncode == 3 and "scan-2.retry2 is refused" in trigger.stderr
    trigger = run_example("beamline_trigger.py", "scan 3", "--", "true")
    assert trigger.returncode == 2 and trigger.stderr.startswith("id='scan 3' is not a valid name")

    pipeline = run_example("tomography.py", "--pilot", "tomo", "--slices", "16")
    assert pipeline.stdout == "densest voxel: (20, 11, 8)\n", pipeline.stderr


def test_foreign_pilot_system(start_cluster, monkeypatch):
    monkeypatch.setenv(
        "NODELEASE_CONFIG", str(start_cluster(2, 1, replicas=REPLICA_COUNT).client_config_path)
    )
    with Client() as client:
        client.start_pilot("primes", 2)
        result = start_thread(lambda: run_example("foreign_pilot.py", "--pilot", "primes", "--chunks", "30"))
        wait_until(lambda: client.list_tasks("primes", state="running"), 120, "a worker")
        request = client.request_urgent(["true"], nodes=2, deadline_s=60, grace_s=0, walltime_s=60)
        assert request.status == "granted"
        assert result.result().stdout == "primes below 30000: 3245\n", result.result().stderr
        assert "offer of" in result.result().stderr
