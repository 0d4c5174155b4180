"""A service host that is cut off from the nodes kills the tasks on half of them before its pilot is moved.

Steps: in a private network namespace (it needs root and nft), a pilot runs a long task on each of 8 nodes.
    Its service host's packets to the agents are dropped until the pilot's process has moved to the other
    host. The control run drops all of that host's packets.
Promise: OWN-11, OWN-14. The scheduler and the other service host reach every node all the time.
Expected: the new process adopts all 8 attempts, as in the control run.
Got: the tasks on 4 nodes are killed without their notice.
Cause: `_release_unused_nodes` in allocation/negotiator.py sends one `Release` for each node, and
    `replace_isolated_process` in scheduler/owners/incarnations.py lets each through until it has seen a
    majority of the pilot's nodes.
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
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

CLONE_NEWNET = 0x4000_0000
HOST_GROUP_ID = 47201  # It marks the sockets of the service host and of its pilots.
NODE_COUNT = 8


def enter_network_namespace():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a private network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets(condition):
    """A closed socket has no group, and still retransmits, so `condition` spares only the group 0."""
    rule = f"type filter hook output priority 0; meta skgid 0 accept; {condition} drop"
    rules = f"table ip cut {{\nchain output {{\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def list_agent_hosts(cluster):
    pids = [process["pid"] for process in cluster.list_processes() if process["name"].startswith("node")]
    lines = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    hosts = {
        line.split()[3].partition(":")[0] for line in lines if any(f"pid={pid}," in line for pid in pids)
    }
    return hosts - {"127.0.0.1"}  # That is the address of the clients too.


def count_killed_tasks(*, reaches_scheduler):
    enter_network_namespace()
    with start_cluster(NODE_COUNT, replicas=3) as cluster:
        os.kill(cluster.get_pid("service1"), signal.SIGTERM)
        wait_until(lambda: all(p["name"] != "service1" for p in cluster.list_processes()), "service1 exited")
        start = ("local", "start", "--state-dir", cluster.state_directory, "service1")
        run_cli(*start, check=True, group=HOST_GROUP_ID)
        wait_until(lambda: cluster.client.get_status().service_host_count == 2, "service1 connected")
        time.sleep(5)  # Only a host that has sent its first report gets a pilot.
        command = ("sh", "-c", 'echo "$NODELEASE_TASK_ID" >> starts; exec sleep 900')
        cluster.start_busy_pilot("tomo", NODE_COUNT, command)

        def has_moved():
            return any(event.detail == "on service2" for event in cluster.client.list_events())

        require_setup(not has_moved(), "the pilot has started on service2")
        hosts = ", ".join(list_agent_hosts(cluster))
        drop_packets(f"ip daddr {{ {hosts} }}" if reaches_scheduler else f"meta skgid {HOST_GROUP_ID}")
        wait_until(has_moved, "the pilot moved to service2", timeout_s=40)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        time.sleep(5)
        killed_count = cluster.count_killed_attempts("tomo")
        start_count = len(Path("starts").read_text().split())
    return Result(not killed_count, f"{killed_count} of {NODE_COUNT} tasks were killed, with {start_count=}")


def check_adoption():
    require_control(count_killed_tasks(reaches_scheduler=False))
    return count_killed_tasks(reaches_scheduler=True)


run_reproduction(check_adoption)
