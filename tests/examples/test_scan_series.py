"""The series of scans in docs/beamline.md."""

import os
import runpy
import shlex
import signal
import subprocess
import sys

import numpy as np

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.documentation import ROOT, find_code_block
from tests.launch.support import TIMEOUT_S

SCAN_COUNT, ROW_COUNT = 3, 2
SERIES_TIMEOUT_S = 240  # The refinements are limited by the CPU.


def test_series_on_busy_nodes_is_reconstructed_across_a_failover(start_default_cluster):
    cluster = start_default_cluster(2, 1)
    _, path, *arguments = shlex.split(
        find_code_block("docs/beamline.md", "sh", "scan_series.py").splitlines()[-1]
    )
    arguments += f"--nodes=1 --scans={SCAN_COUNT} --rows={ROW_COUNT} --interval=0 --iterations=3".split()
    with Client() as client:
        client.start_pilot("work", 2)
        client.submit_tasks("work", [["sleep", "600"]] * 2)
        wait_until(lambda: len(client.list_tasks("work", state="running")) == 2, TIMEOUT_S, "busy nodes")
        argv = [sys.executable, ROOT / path, *arguments]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, bufsize=0) as series:
            assert series.stdout.readline().startswith(b"scan 0: first slice after")
            [pilot] = [
                each for each in cluster.list_processes() if each.role == "pilot" and "scans" in each.name
            ]
            os.kill(pilot.pid, signal.SIGKILL)
            assert b"wrote 3 previews" in series.communicate(timeout=SERIES_TIMEOUT_S)[0]
        assert series.returncode == 0
        wait_until(lambda: len(client.list_tasks("work", state="running")) == 2, TIMEOUT_S, "the regrowth")
    create_sample = runpy.run_path(str(ROOT / path))["create_sample"]
    for kind in ("preview", "refined"):
        for index in range(SCAN_COUNT):
            volume = np.load(f"series/scan{index}.{kind}.npy")
            errors = [np.std(volume - create_sample(each, ROW_COUNT)) for each in range(SCAN_COUNT)]
            assert np.argmin(errors) == index and errors[index] < 0.04
