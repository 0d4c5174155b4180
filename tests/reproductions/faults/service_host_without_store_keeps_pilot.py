"""A pilot whose service host is cut off from the store never moves to another host, so no task runs.

Steps: in a private network namespace (it needs root and nft), a pilot runs on one of two service hosts. That
    host's packets to the store's members are dropped. It still reaches the scheduler and the nodes. A task
    is submitted. The control run drops all of the host's packets.
Promise: OWN-14, OWN-11. The store has its quorum, and the scheduler and the other service host reach it.
Expected: the pilot's process is replaced on the other host, as in the control run, and the task runs.
Got: the process keeps its lease and its nodes, and every task call is `unavailable` while the fault lasts.
Cause: the `Renew` of allocation/negotiator.py does not depend on a commit, the commit in pilot/driver.py has
    no timeout, and scheduler/owners/incarnations.py replaces only a silent or isolated process.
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
HOST_GROUP_ID = 47201  # It marks the sockets of the service host and of its pilots.
NODE_COUNT = 2
TIMEOUT_S = 90


def enter_network_namespace():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a private network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets(condition):
    """A closed socket has no group, and still retransmits, so `condition` spares only the group 0."""
    rule = f"type filter hook output priority 0; meta skgid 0 accept; {condition} drop"
    rules = f"table ip cut {{\nchain output {{\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_task(*, reaches_scheduler):
    enter_network_namespace()
    with start_cluster(NODE_COUNT, replicas=3) as cluster:
        os.kill(cluster.get_pid("service1"), signal.SIGTERM)
        wait_until(lambda: all(p["name"] != "service1" for p in cluster.list_processes()), "service1 exited")
        start = ("local", "start", "--state-dir", cluster.state_directory, "service1")
        run_cli(*start, check=True, group=HOST_GROUP_ID)
        wait_until(lambda: cluster.client.get_status().service_host_count == 2, "service1 connected")
        time.sleep(5)  # Only a host that has sent its first report gets a pilot.
        cluster.start_pilot("tomo", NODE_COUNT)
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", "true", check=True)
        events = run_cli("events", check=True).stdout
        require_setup("on service1" in events and "on service2" not in events, f"{events=}")
        site = tomllib.loads((cluster.state_directory / "site.toml").read_text())
        addresses = ", ".join(member["address"].replace(":", " . ") for member in site["store"])
        condition = f"ip daddr . tcp dport {{ {addresses} }}"
        drop_packets(condition if reaches_scheduler else f"meta skgid {HOST_GROUP_ID}")
        cluster.start_cli("task", "submit", "--pilot", "tomo", "--", "touch", "ran")
        has_run = poll_until(Path("ran").exists, TIMEOUT_S)
        pilot, warnings = cluster.client.get_pilot("tomo"), cluster.client.get_status().warnings
    return Result(
        has_run,
        f"{has_run=} after {TIMEOUT_S} s; the pilot is {pilot.state} on {pilot.node_count} nodes, "
        f"with reason={pilot.reason} and {warnings=}",
    )


def check_task():
    require_control(run_task(reaches_scheduler=False))
    return run_task(reaches_scheduler=True)


run_reproduction(check_task)
