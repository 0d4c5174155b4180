"""The examples, when an id or a scan's name is used again."""

import os
import signal
import subprocess
import sys

from nodelease import Client
from tests.documentation import ROOT


def test_task_does_not_resume_the_checkpoint_of_a_former_task_with_its_id(tmp_path):
    variables = {"NODELEASE_OWNER": "pilot:tomo", "NODELEASE_TASK_ID": "1", "NODELEASE_ATTEMPT": "1"}
    command = [sys.executable, ROOT / "examples/checkpoint_task.py", "--steps"]
    options = {"env": os.environ | variables, "cwd": tmp_path, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*command, "6000"], **options) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGUSR1)
    assert process.returncode == 0 and any(tmp_path.glob("checkpoint-*.json"))
    assert subprocess.run([*command, "5"], **options).stdout == "attempt 1 starts at step 0\ntotal: 10\n"


def test_trigger_analyses_a_refused_scan_when_it_is_called_again(start_cluster, tmp_path):
    def run_trigger(scan):
        argv = [sys.executable, ROOT / "examples/beamline_trigger.py", scan, "--nodes=1", "--retry-delay=0"]
        argv += ["--", "sh", "-c", "echo $SCAN >> analyses"]
        environment = os.environ | {"NODELEASE_CONFIG": str(config_path)}
        return subprocess.run(argv, env=environment, cwd=tmp_path).returncode

    config_path = start_cluster(1, 1, replicas=1).client_config_path
    with Client(config_path) as client:
        client.drain_nodes("node0001")
        assert run_trigger("7") == 3
        client.resume_nodes("node0001")
    assert [run_trigger(scan) for scan in ("7", "7", "7.1")] == [0, 0, 0]
    assert (tmp_path / "analyses").read_text().split() == ["7", "7.1"]
