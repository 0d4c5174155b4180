"""A replica that is cut off from all nodes before it wins an election never resigns, so every request is
refused.

Steps: in a private network namespace (it needs root and nft), packets to a follower's address for daemons are
    dropped. It still reaches the store and the clients. The other two replicas are paused for 5 s, so it
    takes the lead. 20 s after they have resumed, 1 of 4 idle nodes is requested. The control run drops the
    packets only after the failover.
Promise: CALL-8 (a leader that reaches few nodes resigns) and URG-8. ASM-6 holds: two replicas reach all
    nodes.
Expected: another replica takes over, and the request is granted.
Got (0.4.0): the replica leads for as long as it is cut off. All nodes are quarantined, and the request is
    refused.
Cause: scheduler/nodes.py:96 and scheduler/isolation.py:151 resign only if `has_reached_majority` in this
    term, and the sample of isolation.py:118-125 has only nodes that have reported in this term.
"""

import ctypes
import subprocess
import sys
import time
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import pause_processes
from support import Result, require_control, require_setup, run_reproduction, start_cluster

CLONE_NEWNET = 0x4000_0000


def enter_network_namespace():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a private network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets(address):
    host, _, port = address.partition(":")
    rule = f"type filter hook input priority 0; ip daddr {host} tcp dport {port} drop"
    subprocess.run(
        ["nft", "-f", "-"], input=f"table ip cut {{\nchain input {{\n{rule}\n}}\n}}\n", text=True, check=True
    )


def request_after_failover(*, is_cut_before_failover):
    enter_network_namespace()
    with start_cluster(4, replicas=3) as cluster:
        client = cluster.client
        replicas = tomllib.loads((cluster.state_directory / "site.toml").read_text())["scheduler"]
        time.sleep(3)
        follower = next(replica for replica in replicas if replica["name"] != client.get_status().leader)
        other_pids = [cluster.get_pid(replica["name"]) for replica in replicas if replica is not follower]
        if is_cut_before_failover:
            drop_packets(follower["address"])
        with pause_processes(other_pids):
            time.sleep(5)
        if not is_cut_before_failover:
            drop_packets(follower["address"])
        time.sleep(20)
        answer = client.request_urgent(["true"], nodes=1, deadline_s=30, walltime_s=5)
        status = client.get_status()
        message = (
            f"{follower['name']} is cut off, {status.leader} leads, {status.node_counts}: {answer.status}"
        )
        return Result(answer.status == "granted", f"{message} ({answer.reason})")


def check_resignation():
    require_control(request_after_failover(is_cut_before_failover=False))
    return request_after_failover(is_cut_before_failover=True)


run_reproduction(check_resignation)
