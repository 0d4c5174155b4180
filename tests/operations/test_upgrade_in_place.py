"""After the `pip install` of an upgrade, the former release's daemons start the new release's programs."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Client, Executor
from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import wait_until
from nodelease.verify.worlds import write_pmi_program
from tests.documentation import ROOT
from tests.operations.load import TIMEOUT_S
from tests.operations.test_rolling_restart import (
    list_child_pids,
    list_daemons,
    old_build,
    restart_daemons,
    run_build,
)

__all__ = ["old_build"]

NODE_COUNT = 5
SUBMIT = ("task", "submit", "--array=1-3", "--wait")
WRITE_RESULT = ("sh", "-c", 'echo output; echo result > "$NODELEASE_RESULT_DIRECTORY/file"')
REQUEST = ("urgent", "request", "--nodes=2", "--deadline=2m", "--walltime=2m", "--wait")


def check_stage(stage, python_path, cluster, client):
    """Use each program that a daemon starts, with the clients of the new release."""

    def run_cli(*arguments):
        command = [python_path, "-P", "-m", "nodelease", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, f"{stage=}, {arguments=}: {result.stdout}{result.stderr}"
        return result.stdout

    run_cli("pilot", "start", stage, "--nodes=1", "--wait", "--timeout", TIMEOUT_S)
    for pilot in ("old", stage):
        directory = Path(f"{stage}-{pilot}")
        run_cli(*SUBMIT, "--pilot", pilot, "--result-directory", directory, "--", *WRITE_RESULT)
        assert [path.read_text() for path in directory.glob("[0-9]*/file")] == ["result\n"] * 3
        assert client.read_task_logs(pilot, client.list_tasks(pilot)[-1].id) == b"output\n"
        with Executor(pilot, config_path=cluster.client_config_path) as executor:
            assert executor.submit(abs, -1).result(TIMEOUT_S) == 1
    run_cli("pilot", "stop", stage, "--wait")
    step = [python_path, "-P", "-m", "nodelease", "exec", "--", "echo", "step"]
    assert run_cli(*REQUEST, "--once", "--", *step).splitlines().count("step") == 2
    remote = ["sh", "-c", '$NODELEASE_RSH "$(tail -n 1 "$NODELEASE_HOSTFILE")" echo remote']
    assert "remote" in run_cli(*REQUEST, "--once", "--", *remote).splitlines()
    run_cli(*REQUEST, "--ranks-per-node=2", "--", write_pmi_program(Path.cwd()))


@pytest.mark.cores(4)
@pytest.mark.timeout(900)
def test_commands_work_at_each_stage_of_an_upgrade_in_place(tmp_path, old_build, monkeypatch):
    python_path = Path(old_build, "bin", "python")
    monkeypatch.chdir(tmp_path)
    with LocalCluster(tmp_path / "cluster") as cluster:
        options = ["--nodes", NODE_COUNT, "--slots", 2, "--state-dir", cluster.state_directory]
        run_build(python_path, "local", "up", *options)
        monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
        run_build(python_path, "pilot", "start", "old", "--nodes=1", "--wait")
        install = ["-m", "pip", "install", "-q", "--constraint", ROOT / "constraints.txt", ROOT]
        subprocess.run([python_path, *install], check=True)
        run_build(sys.executable, "site", "mark-directories", "--config", cluster.site_config_path)
        with Client(timeout_s=TIMEOUT_S) as client:
            check_stage("installed", python_path, cluster, client)
            for replica in list_daemons(cluster, "scheduler"):
                [heartbeat_pid] = list_child_pids(replica)
                os.kill(heartbeat_pid, signal.SIGKILL)
            check_stage("children", python_path, cluster, client)
            for prefix in ("store", "scheduler", "service", "node"):
                for process in list_daemons(cluster, prefix):
                    restart_daemons(cluster, [process])
                wait_until(
                    lambda: "quarantined" not in client.get_status().node_counts, TIMEOUT_S, "the nodes"
                )
                if prefix != "store":
                    check_stage(prefix, python_path, cluster, client)
