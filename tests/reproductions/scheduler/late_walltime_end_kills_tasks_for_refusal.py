"""A request that waits for a late walltime end kills tasks, although the hooks cannot finish in time.

Steps: a site has a hook of 2.5 s. A pilot is busy on 2 of 3 nodes, and a request holds the third with a
    walltime of 8 s. Another request needs all 3 with a deadline of 10 s. In the control run, that walltime is
    12 s.
Promise: URG-10 (a task is killed only for a demand that can be met).
Expected: the request is refused, and no task is killed.
Got: both tasks are killed, and the request is refused.
Cause: `_fits_at_cutoff` in scheduler/planning/urgent.py keeps the request beyond its early refusal, and
    leaves no time for the hooks.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import kill_daemon
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

HOOK = '\n[[hook]]\nname = "cleanup"\ncommand = ["/bin/sleep", "2.5"]\n'


def add_hook(cluster):
    names = [cluster.client.get_status().leader, *(node.name for node in cluster.client.list_nodes())]
    site_path = cluster.state_directory / "site.toml"
    site_path.write_text(site_path.read_text() + HOOK)
    for name in names:
        kill_daemon(cluster, name)
    for name in names:
        cluster.run_local("start", name)
    wait_until(lambda: cluster.count_nodes("free") == 3, "all nodes were free")


def send_requests(walltime_s):
    with start_cluster(3) as cluster:
        client = cluster.client
        add_hook(cluster)
        cluster.start_busy_pilot("tomo", 2)
        first = client.request_urgent(["sleep", "600"], nodes=1, deadline_s=5, walltime_s=walltime_s)
        require_setup(first.status == "granted", f"the first request is {first.status}")
        sent_at_s = time.monotonic()
        second = client.request_urgent(["true"], nodes=3, deadline_s=10, walltime_s=5)
        elapsed_s = time.monotonic() - sent_at_s
        time.sleep(2)
        killed_count = cluster.count_killed_attempts("tomo")
        return Result(
            second.status == "granted" or killed_count == 0,
            f"behind {walltime_s=}, it is {second.status} after {elapsed_s:.1f} s, with {killed_count=}",
        )


def check_tasks():
    require_control(send_requests(walltime_s=12))
    return send_requests(walltime_s=8)


run_reproduction(check_tasks)
