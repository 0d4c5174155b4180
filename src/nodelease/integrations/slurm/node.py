"""Runs one node's agent until standard input ends.

Usage: python -m nodelease.integrations.slurm.node STATE_DIRECTORY LEASE_PATH INDEX HOST_NAME SLOTS
"""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from nodelease.integrations.slurm.lease import renew_lease, start_process
from nodelease.integrations.slurm.node_types import count_allocated_gpus
from nodelease.integrations.slurm.state import JobStateDirectory, get_node_name


def supervise_agent(state: JobStateDirectory, index: int, host_name: str, slots: int) -> int:
    name = get_node_name(index)
    with (
        tempfile.TemporaryDirectory(prefix="nodelease-", ignore_cleanup_errors=True) as run_directory,
        state.get_log_path(name).open("ab") as log_file,
    ):
        command = [sys.executable, "-P", "-m", "nodelease", "agent", "run", f"--name={name}"]
        command += [f"--config={state.site_config_path}", f"--run-directory={run_directory}"]
        command += [f"--address={socket.gethostname()}:0", f"--slots={slots}", f"--label=host={host_name}"]
        command += [f"--gpus={count_allocated_gpus()}", "--in-batch-job"]
        agent = start_process(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

        def terminate_at_end_of_input() -> None:
            os.read(sys.stdin.fileno(), 1)
            agent.terminate()

        for signal_number in (signal.SIGTERM, signal.SIGTSTP, signal.SIGCONT):
            signal.signal(signal_number, lambda number, _: agent.send_signal(number))
        threading.Thread(target=terminate_at_end_of_input, daemon=True).start()
        return agent.wait()


def run_node(state: JobStateDirectory, lease_path: Path, index: int, host_name: str, slots: int) -> int:
    """Keep a file beside the lease while the agent may have tasks, so that a later job waits for them."""
    running_path = lease_path.with_suffix(f".{get_node_name(index)}")
    running_path.touch()
    exit_code = supervise_agent(state, index, host_name, slots) if renew_lease(lease_path) else 1
    running_path.unlink(missing_ok=True)
    return exit_code


if __name__ == "__main__":
    path, lease, index, host_name, slots = sys.argv[1:]
    sys.exit(run_node(JobStateDirectory(Path(path)), Path(lease), int(index), host_name, int(slots)))
