"""The commands of docs/beamline.md, and the retries of its trigger."""

import importlib.util
import os
import pwd
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault
from tests.documentation import ROOT, find_code_block
from tests.launch.support import ENVIRONMENT, TIMEOUT_S


def run_block(text, *replacements):
    script = find_code_block("docs/beamline.md", "sh", text).replace("pip install", "true")
    for old, new in replacements:
        script = script.replace(old, new)
    environment = os.environ | ENVIRONMENT | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    process = subprocess.run(["sh", "-ec", script], env=environment, capture_output=True, text=True)
    assert process.returncode == 0, process
    return process.stdout


@pytest.mark.skipif(
    not importlib.util.find_spec("etspy"),
    reason="needs `pip install --no-deps etspy`",
)
def test_tomogram_from_a_reservation_on_busy_nodes(start_default_cluster):
    start_default_cluster(4, 1)
    Path("examples").symlink_to(ROOT / "examples")
    with Client() as client:
        client.start_pilot("work", 4)
        client.submit_tasks("work", [["sleep", "600"]] * 4)
        wait_until(lambda: len(client.list_tasks("work", state="running")) == 4, TIMEOUT_S, "busy nodes")
        run_block(
            "reservation create", ("ana", pwd.getpwuid(os.geteuid()).pw_name), ("2027-03-02 08:00", "now")
        )
        assert "tomo-shift" in run_block("reservation list")
        assert "8 ranks on 4 nodes wrote scan-0042.npy" in run_block("beamline_trigger.py")
        assert client.get_urgent("scan-0042").reclaimed_node_counts == {"work": 4}
    volume = np.load("scan-0042.npy")
    assert volume.shape == (256, 256, 256)
    # The needle lies on the tilt axis, has a radius of 35 voxels there, and narrows toward its tip.
    radii = np.hypot(*np.mgrid[-127.5:128, -127.5:128])
    assert volume[110][radii < 30].min() > 5 * np.abs(volume[110][radii > 45]).mean()
    areas = [(volume[index] > volume[index].max() / 2).sum() for index in (110, 150, 185)]
    assert 3000 < areas[0] < 4500 and areas[0] > areas[1] > areas[2] > 0


@pytest.mark.parametrize("is_timed", [False, pytest.param(True, marks=pytest.mark.release)])
def test_trigger_starts_one_analysis_despite_a_refusal_and_an_outage(start_cluster, tmp_path, is_timed):
    cluster = start_cluster(1, 1, replicas=1)
    argv = [
        sys.executable,
        ROOT / "examples/beamline_trigger.py",
        "scan",
        "--nodes=1",
        f"--deadline={3 if is_timed else 15}",
    ]
    argv += ["--tries=20", "--retry-delay=0.2", "--", "sh", "-c", "echo analysed | tee -a runs"]
    environment = os.environ | {"NODELEASE_CONFIG": str(cluster.client_config_path)}
    options = {"env": environment, "cwd": tmp_path, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with Client(cluster.client_config_path) as client:
        blocker = client.request_urgent(["sleep", "600"], nodes=1, deadline_s=60, walltime_s=600)
        with subprocess.Popen(argv, text=True, **options) as trigger:
            if is_timed:
                assert trigger.stderr.readline().startswith("scan is refused")
            else:  # On a slow host, `unavailable` can come first.
                assert any(" is refused" in line for line in trigger.stderr)
            schedulers = [process for process in cluster.list_processes() if process.role == "scheduler"]
            with inject_fault(cluster, schedulers, signal.SIGSTOP):
                assert any("is unavailable" in line for line in trigger.stderr)
            client.release_urgent(blocker.id)
            assert (trigger.communicate()[0], trigger.returncode) == ("analysed\n", 0)
    assert (tmp_path / "runs").read_text() == "analysed\n"
