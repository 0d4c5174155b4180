"""A leader that no client can reach keeps the lead, so every urgent request is `unavailable`.

Steps: in a private network namespace (it needs root and nft), packets to the leader's `http_address` are
    dropped, as when a head machine loses its link to the clients' network. The clients still reach both
    followers. Requests for 1 of 2 free nodes follow for 30 s. The control run stops the leader instead.
Promise: URG-8, ASM-6, OWN-14. The store, two schedulers, the nodes and the client reach each other.
Expected: a request is granted, as in the control run.
Got: every request is `unavailable` for as long as the fault lasts.
Cause: `_get_leader` in scheduler/api/routes.py only redirects, and a leader resigns only for lack of agents
    (scheduler/service/agent_counts.py).
"""

import ctypes
import os
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

CLONE_NEWNET = 0x4000_0000
TIMEOUT_S = 30


def drop_packets(address):
    host, _, port = address.rpartition(":")
    rule = f"type filter hook output priority 0; ip daddr {host} tcp dport {port} drop"
    rules = f"table ip cut {{\nchain output {{\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def send_requests(*, is_leader_running):
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a private network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with start_cluster(2, replicas=3) as cluster:
        leader = cluster.client.get_status().leader
        site = tomllib.loads((cluster.state_directory / "site.toml").read_text())
        drop_packets(next(each["http_address"] for each in site["scheduler"] if each["name"] == leader))
        if not is_leader_running:
            os.kill(cluster.get_pid(leader), signal.SIGKILL)
        statuses, end_time_s = [], time.monotonic() + TIMEOUT_S
        while "granted" not in statuses and time.monotonic() < end_time_s:
            answer = cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5)
            statuses.append(answer.status)
    return Result("granted" in statuses, f"within {TIMEOUT_S} s, the requests had {statuses=}")


def check_requests():
    require_control(send_requests(is_leader_running=False))
    return send_requests(is_leader_running=True)


run_reproduction(check_requests)
