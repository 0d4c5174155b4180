"""The memory and CPU time of one idle agent with its keepers and inits, first free and then under a pilot.

The agent is started by `nodelease agent run`, as on a site. Its proportional set size is lower here than on a
machine of its own, because the local cluster maps the same libraries. With --pid it measures a running agent.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

from command_line import create_parser

from nodelease import Client
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until

AGENT_NAME = "idle"
SETTLE_DURATION_S = 5.0  # For the spare containment.
START_TIMEOUT_S = 60.0


def list_threads(pid: int) -> list[Path]:
    """Return the /proc directory of each thread of `pid` and of its descendants."""
    threads = list(Path(f"/proc/{pid}/task").iterdir())
    child_pids = [int(child) for thread in threads for child in (thread / "children").read_text().split()]
    return threads + [thread for child_pid in child_pids for thread in list_threads(child_pid)]


def measure_agent(title: str, pid: int, duration_s: float) -> None:
    time.sleep(SETTLE_DURATION_S)
    threads = list_threads(pid)

    def read_cpu_s() -> float:
        return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9

    cpu_before_s = read_cpu_s()
    time.sleep(duration_s)
    core_fraction = (read_cpu_s() - cpu_before_s) / duration_s
    processes = {thread.parent.parent for thread in threads}
    rollups = "".join((process / "smaps_rollup").read_text() for process in processes)
    pss_mb = sum(map(int, re.findall(r"^Pss: +(\d+) kB", rollups, re.MULTILINE))) * 1024 / 1e6
    print(
        f"{title}: {len(processes)} processes, {pss_mb:.1f} MB PSS, {core_fraction:.3%} of a core", flush=True
    )


def measure_local_agent(duration_s: float) -> None:
    with (
        start_temporary_cluster(1, 1, external_agent_names=[AGENT_NAME]) as (cluster, run_directory),
        Client(cluster.client_config_path) as client,
    ):
        command = [sys.executable, "-m", "nodelease", "agent", "run", "--name", AGENT_NAME]
        command += ["--config", cluster.site_config_path, "--run-directory", run_directory]
        with subprocess.Popen([*command, "--address", "127.0.0.1:0"], stderr=subprocess.DEVNULL) as agent:
            try:
                wait_until(
                    lambda: client.get_status().node_counts.get("free") == 2, START_TIMEOUT_S, "the agent"
                )
                measure_agent("free", agent.pid, duration_s)
                client.start_pilot("pilot", 2)
                wait_until(
                    lambda: client.get_status().node_counts.get("owned") == 2, START_TIMEOUT_S, "the pilot"
                )
                measure_agent("under a pilot without tasks", agent.pid, duration_s)
            finally:
                agent.terminate()


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--duration", type=float, default=60.0, help="seconds of each measurement")
    parser.add_argument("--pid", type=int, help="of an agent that is already running")
    options = parser.parse_args()
    if options.pid is None:
        measure_local_agent(options.duration)
    else:
        measure_agent(f"agent {options.pid}", options.pid, options.duration)
