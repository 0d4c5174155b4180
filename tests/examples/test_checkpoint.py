import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from nodelease import Client
from nodelease.config import Timeouts
from nodelease.verify.waiting import wait_until

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "checkpoint_task.py"
STEP_COUNT = 300
WRITE_TIME_S = Timeouts().node_lease_s + 2


def test_checkpoint_outlasts_the_node_lease_and_the_next_attempt_resumes(
    start_cluster, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    command = [sys.executable, str(EXAMPLE_PATH), f"--steps={STEP_COUNT}", f"--write-time={WRITE_TIME_S}"]
    with Client(start_cluster(1, 1, replicas=1).client_config_path) as client:
        client.start_pilot("long", 1, signal_number=signal.SIGUSR1, notice_s=120)
        client.submit_tasks("long", [command])
        wait_until(lambda: client.list_tasks("long", state="running"), 120, "the first attempt")
        wait_until(lambda: client.read_task_logs("long", 1), 120, "its first output")

        request = client.request_urgent(["true"], nodes=1, deadline_s=200, grace_s=120, walltime_s=60)
        assert request.status == "granted"
        assert WRITE_TIME_S < request.timeline["committed"] < 120  # The task's exit ends the notice period.

        client.wait_for_tasks("long", timeout_s=120)
        assert client.get_task("long", 1).attempts[0].saved_s > WRITE_TIME_S
        output = client.read_task_logs("long", 1).decode()
        assert re.fullmatch(rf"attempt 2 starts at step [1-9]\d*\ntotal: {sum(range(STEP_COUNT))}\n", output)


def test_program_with_another_thread_saves_its_checkpoint(tmp_path):
    launcher = (
        "import runpy, sys, threading; threading.Thread(target=threading.Event().wait, daemon=True).start(); "
        "runpy.run_path(sys.argv.pop(1), run_name='__main__')"
    )
    argv = [sys.executable, "-c", launcher, EXAMPLE_PATH, "--steps=3000"]
    environment = os.environ | {"NODELEASE_OWNER": "p", "NODELEASE_TASK_ID": "1", "NODELEASE_ATTEMPT": "1"}
    with subprocess.Popen(argv, cwd=tmp_path, env=environment, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGUSR1)
    assert (process.returncode, len(list(tmp_path.glob("checkpoint-*.json")))) == (0, 1)
