"""Runs one node's agent until standard input ends.

Usage: python -m nodelease.integrations.slurm.node STATE_DIRECTORY INDEX HOST_NAME SLOTS
"""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from nodelease.integrations.slurm.node_types import count_allocated_gpus
from nodelease.integrations.slurm.state import JobStateDirectory, get_node_name
from nodelease.linux import bind_to_parent


def supervise_agent(state: JobStateDirectory, index: int, host_name: str, slots: int) -> int:
    name, parent_pid = get_node_name(index), os.getpid()
    with (
        tempfile.TemporaryDirectory(prefix="nodelease-", ignore_cleanup_errors=True) as run_directory,
        state.get_log_path(name).open("ab") as log_file,
    ):
        command = [sys.executable, "-P", "-m", "nodelease", "agent", "run", f"--name={name}"]
        command += [f"--config={state.site_config_path}", f"--run-directory={run_directory}"]
        command += [f"--address={socket.gethostname()}:0", f"--slots={slots}", f"--label=host={host_name}"]
        command += [f"--gpus={count_allocated_gpus()}", "--in-batch-job"]
        agent = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            preexec_fn=lambda: bind_to_parent(parent_pid),
        )

        def terminate_at_end_of_input() -> None:
            os.read(sys.stdin.fileno(), 1)
            agent.terminate()

        signal.signal(signal.SIGTERM, lambda *_: agent.terminate())
        threading.Thread(target=terminate_at_end_of_input, daemon=True).start()
        return agent.wait()


if __name__ == "__main__":
    path, index, host_name, slots = sys.argv[1:]
    sys.exit(supervise_agent(JobStateDirectory(Path(path)), int(index), host_name, int(slots)))
