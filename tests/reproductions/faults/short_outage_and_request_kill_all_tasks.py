"""A request for one node during a short outage of the compute network kills every task of the cluster.

Steps: in a private network namespace (it needs root and nft), a pilot runs a task on each of 24 nodes. All
    packets of the agents are dropped for 9 s, which is below `node_timeout_s`. The three schedulers, the
    store and the service hosts stay connected. Meanwhile one node is requested, with a deadline of 30 s. The
    control run makes the request after the outage.
Promise: URG-18 (a request for N nodes empties at most 2N + 8), URG-10, OWN-10.
Expected: the request is granted after the outage, and at most 10 tasks are killed.
Got: all 24 tasks are killed. The leader fences ever more substitutes, none of which can answer, and each
    agent gets its revocation when the network returns.
Cause: scheduler/planning/selection.py:65-72 adds spare nodes for each failure, and the limit of line 91
    counts only the nodes that the request still has, not the silent ones that it has given up. After the
    first leader has resigned, no isolation check stops its successor: scheduler/isolation.py:118-125 samples
    only nodes that have reported in this term.
"""

import ctypes
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

CLONE_NEWNET = 0x4000_0000
NODE_COUNT = 24
OUTAGE_S = 9
AGENT_GROUP_ID = 47200  # It marks the agents' sockets.
RULE = f"type filter hook output priority 0; meta skgid {AGENT_GROUP_ID} drop"
RULES = f"table ip cut {{\nchain output {{\n{RULE}\n}}\n}}\n"


def enter_network_namespace():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a private network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def restart_agents_in_group(cluster):
    pids = {p["name"]: p["pid"] for p in cluster.list_processes() if p["name"].startswith("node")}
    for pid in pids.values():
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: all(p["name"] not in pids for p in cluster.list_processes()), "the agents exited")
    run_cli("local", "start", "--state-dir", cluster.state_directory, *pids, check=True, group=AGENT_GROUP_ID)


def request_node(client):
    return client.request_urgent(["true"], nodes=1, deadline_s=30, walltime_s=5)


def count_killed_tasks(*, requests_during_outage):
    enter_network_namespace()
    with start_cluster(NODE_COUNT, replicas=3) as cluster, ThreadPoolExecutor() as threads:
        restart_agents_in_group(cluster)
        cluster.start_busy_pilot("tomo", NODE_COUNT)
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
        early_request = threads.submit(request_node, cluster.client) if requests_during_outage else None
        time.sleep(OUTAGE_S)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        if early_request is None:
            time.sleep(8)  # TCP retransmits.
        answer = early_request.result() if early_request else request_node(cluster.client)
        time.sleep(5)
        cluster.wait_for_regrowth("tomo")
        killed_count = cluster.count_killed_attempts("tomo")
    return Result(
        killed_count <= 2 * 1 + 8,
        f"a request for 1 node is {answer.status}, and {killed_count} of {NODE_COUNT} tasks were killed",
    )


def check_victim_count():
    control = count_killed_tasks(requests_during_outage=False)
    print(f"control: {control.message}")
    require_control(control)
    return count_killed_tasks(requests_during_outage=True)


run_reproduction(check_victim_count)
