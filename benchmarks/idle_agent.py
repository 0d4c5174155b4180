"""The memory and CPU time of one idle agent with its child processes, free, under a pilot and after work.

The agent is started by `nodelease agent run`, as on a site. Its proportional set size (PSS) depends on which
other processes map the same libraries. "Alone" is the PSS if none does: each resident file page counts once,
in full. With --pid it measures a running agent.
"""

import array
import contextlib
import mmap
import re
import subprocess
import sys
import time
from pathlib import Path

from command_line import create_parser, parse_count

from nodelease import Client
from nodelease.agent.output.copier_handle import IDLE_TIMEOUT_S
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until

AGENT_NAME = "idle"
SETTLE_DURATION_S = 5.0  # For the spare containment.
START_TIMEOUT_S = 60.0
HANDOFF_COUNT = 20
PRESENT_FILE_PAGE_BITS = 1 << 63 | 1 << 61  # Of an entry of /proc/PID/pagemap.


def list_threads(pid: int) -> list[Path]:
    """Return the /proc directory of each thread of `pid` and of its descendants."""
    threads = list(Path(f"/proc/{pid}/task").iterdir())
    child_pids = [int(child) for thread in threads for child in (thread / "children").read_text().split()]
    return threads + [thread for child_pid in child_pids for thread in list_threads(child_pid)]


def has_copier(pid: int) -> bool:
    with contextlib.suppress(OSError):  # A process has just ended.
        return any((thread / "comm").read_text() == "nodelease-copy\n" for thread in list_threads(pid))
    return True


def list_file_pages(process: Path) -> set[tuple[str, int]]:
    """Return the path and the page index of each resident page that `process` maps from a file."""
    pages = set()
    with (process / "pagemap").open("rb", buffering=0) as pagemap:
        for line in (process / "maps").read_text().splitlines():
            addresses, _, offset, _, inode, *path = line.split(maxsplit=5)
            if inode != "0":
                start, end = (int(address, 16) // mmap.PAGESIZE for address in addresses.split("-"))
                pagemap.seek(8 * start)
                entries = array.array("Q", pagemap.read(8 * (end - start)))
                pages |= {
                    (path[0], index)
                    for index, entry in enumerate(entries, int(offset, 16) // mmap.PAGESIZE)
                    if entry & PRESENT_FILE_PAGE_BITS == PRESENT_FILE_PAGE_BITS
                }
    return pages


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
    pss_mb, anonymous_mb = (
        sum(map(int, re.findall(rf"^{field}: +(\d+) kB", rollups, re.MULTILINE))) * 1024 / 1e6
        for field in ("Pss", "Pss_Anon")
    )
    file_mb = len(set().union(*map(list_file_pages, processes))) * mmap.PAGESIZE / 1e6
    print(
        f"{title}: {len(processes)} processes, {pss_mb:.1f} MB PSS here, "
        f"{anonymous_mb + file_mb:.1f} MB alone ({anonymous_mb:.1f} anonymous, {file_mb:.1f} of files), "
        f"{core_fraction:.3%} of a core",
        flush=True,
    )


def run_workload(client: Client, task_count: int) -> None:
    client.submit_tasks("pilot", [["true"]] * task_count)
    client.wait_for_tasks("pilot")
    for _ in range(HANDOFF_COUNT):
        request = client.request_urgent(["true"], nodes=2, deadline_s=60, walltime_s=60, grace_s=0)
        if request.status != "granted":
            sys.exit(f"request {request.id} was not granted: {request.status}")
        client.wait_for_urgent(request.id)
        wait_until(lambda: len(client.get_pilot("pilot").nodes) == 2, START_TIMEOUT_S, "the regrowth")


def measure_local_agent(duration_s: float, task_count: int) -> None:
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
                run_workload(client, task_count)
                wait_until(lambda: not has_copier(agent.pid), 2 * IDLE_TIMEOUT_S, "the idle copier's end")
                measure_agent("under a pilot, after tasks and handoffs", agent.pid, duration_s)
            finally:
                agent.terminate()


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--duration", type=float, default=60.0, help="seconds of each measurement")
    parser.add_argument("--tasks", type=parse_count, default=10_000, help="before the last measurement")
    parser.add_argument("--pid", type=int, help="of an agent that is already running")
    options = parser.parse_args()
    if options.pid is None:
        measure_local_agent(options.duration, options.tasks)
    else:
        measure_agent(f"agent {options.pid}", options.pid, options.duration)
