"""A pilot whose only node has GPUs and accounts for memory. No device is needed."""

import contextlib
import os
import subprocess
import sys

from nodelease import Client
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
MEMORY_MB = 2048


@contextlib.contextmanager
def open_gpu_pilot(start_cluster, pilot, *, slots):
    """Yield the path of client.toml. The node's agent is restricted to the GPUs 2 and 3."""
    cluster = start_cluster(1, 1, replicas=1, external_agent_names=["gpu1"])
    arguments = ["--config", cluster.site_config_path, "--run-directory", cluster.state_directory / "gpu1"]
    arguments += ["--name=gpu1", "--address=127.0.0.1:0", "--label=gpu=yes"]
    arguments += [f"--slots={slots}", f"--memory-mb={MEMORY_MB}", "--gpus=2"]
    command = [sys.executable, "-m", "nodelease", "agent", "run", *arguments]
    with (
        subprocess.Popen(command, env=os.environ | {"CUDA_VISIBLE_DEVICES": "2,3"}) as agent,
        Client(cluster.client_config_path) as client,
    ):
        try:
            wait_until(lambda: len(client.list_nodes()) == 2, TIMEOUT_S, "the registration of gpu1")
            client.start_pilot(pilot, 1, labels={"gpu": "yes"})
            client.wait_for_pilot(pilot, node_count=1, timeout_s=TIMEOUT_S)
            yield cluster.client_config_path
        finally:
            agent.terminate()
