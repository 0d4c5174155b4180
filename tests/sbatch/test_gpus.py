"""Concurrent steps of a script on a node with GPUs, which the agent only accounts for."""

import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
SCRIPT = """#!/bin/sh
#SBATCH -t 5 --gres=gpu:4 --ntasks-per-node=8
for index in 1 2 3 4 5; do
    srun --exact -n1 --gres=gpu:2 sh -c 'mkdir "busy-$CUDA_VISIBLE_DEVICES"
        touch "used-$CUDA_VISIBLE_DEVICES"
        until [ -e used-0,1 -a -e used-2,3 ]; do sleep 0.05; done
        sleep 0.2; rmdir "busy-$CUDA_VISIBLE_DEVICES" && echo ended' &
done
wait
srun -l -n4 --gpus-per-task=1 printenv CUDA_VISIBLE_DEVICES | sort
"""


@pytest.mark.slow
def test_concurrent_steps_share_no_gpu(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(
        1, 1, replicas=1, external_agent_names=["gpu1"], policy={"urgent_headroom_nodes": 0}
    )
    monkeypatch.chdir(tmp_path)
    Path("job.sh").write_text(SCRIPT)
    argv = [sys.executable, "-m", "nodelease", "agent", "run", "--config", cluster.site_config_path]
    argv += ["--run-directory", tmp_path / "gpu1", "--name=gpu1", "--address=127.0.0.1:0", "--gpus=4"]
    with subprocess.Popen(argv) as agent, Client(cluster.client_config_path) as client:
        try:
            wait_until(lambda: len(client.list_nodes()) == 2, TIMEOUT_S, "gpu1")
            job = client.wait_for_job(client.submit_job(["job.sh"], is_batch_script=True).id)
            lines = client.read_job_logs(job.id).decode().splitlines()
        finally:
            agent.terminate()
    assert lines == ["ended"] * 5 + [f"{index}: {index}" for index in range(4)]
