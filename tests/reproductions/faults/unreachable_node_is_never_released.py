"""A node that only its pilot cannot reach is never released if renewals are rarer than `node_timeout_s`.

Steps: in a private network namespace (it needs root and nft), a pilot runs a long task on each of 3 nodes,
    with `node_timeout_s = 3` and `pilot_renewal_interval_s = 3`. The service hosts' packets to one agent are
    dropped. The control run has the default `pilot_renewal_interval_s`.
Promise: OWN-14.
Expected: the scheduler applies the pilot's release of that node.
Got: it ignores each repetition of the release. The pilot keeps the node and runs nothing on it.
Cause: `replace_isolated_process` in scheduler/owners/incarnations.py forgets a first release after
    `node_timeout_s`, so each repetition counts as the first and is deferred.
"""

import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    poll_until,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

CLONE_NEWNET = 0x4000_0000
HOST_GROUP_ID = 47201  # It marks the sockets of the service hosts and of their pilots.
TIMEOUT_S = 20
SETTINGS = ("timeouts.heartbeat_interval_s=1", "timeouts.node_timeout_s=3")


def enter_network_namespace():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a private network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets_to_agent(pid):
    lines = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    addresses = ", ".join(line.split()[3].replace(":", " . ") for line in lines if f"pid={pid}," in line)
    condition = f"ip daddr . tcp dport {{ {addresses} }}"
    rule = f"type filter hook output priority 0; meta skgid 0 accept; {condition} drop"
    rules = f"table ip cut {{\nchain output {{\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def restart_service_host(cluster, name):
    os.kill(cluster.get_pid(name), signal.SIGTERM)
    wait_until(lambda: all(p["name"] != name for p in cluster.list_processes()), f"{name} exited")
    run_cli("local", "start", "--state-dir", cluster.state_directory, name, check=True, group=HOST_GROUP_ID)


def run_partition(renewal_interval_s):
    enter_network_namespace()
    settings = (*SETTINGS, f"timeouts.pilot_renewal_interval_s={renewal_interval_s}")
    with start_cluster(3, replicas=3, settings=settings) as cluster:
        client = cluster.client
        restart_service_host(cluster, "service1")
        restart_service_host(cluster, "service2")
        wait_until(lambda: client.get_status().service_host_count == 2, "the service hosts connected")
        time.sleep(2)
        cluster.start_busy_pilot("tomo", 3)
        drop_packets_to_agent(cluster.get_pid("node0002"))
        is_released = poll_until(lambda: any(e.kind == "released" for e in client.list_events()), TIMEOUT_S)
        node, counts = client.get_node("node0002"), client.get_task_summary("tomo").counts
    return Result(
        is_released, f"{is_released=} within {TIMEOUT_S} s; the node is {node.state}, and {counts=}"
    )


def check_release():
    require_control(run_partition(1))
    return run_partition(3)


run_reproduction(check_release)
