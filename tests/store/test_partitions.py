"""Partitions that drop packets silently, in a network namespace of the test."""

import asyncio
import contextlib
import os
import shutil
import socket
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
from aetcd import rpc

from nodelease.linux import duplicate_descriptor, open_pidfd
from nodelease.protocol.identifiers import split_address
from nodelease.store import peer_sockets
from tests.store.harness import WAIT_TIMEOUT_S, StoreCluster, wait_until

PARTITION_S = 15.5  # TCP's next retransmission would then be 10 s away.
PAUSE_S, COMMIT_TIMEOUT_S = 3.0, 5.0


class PartitionedStore(StoreCluster):
    """Each member runs with its own group id, which marks its connections."""

    def _spawn_process(self, name, command):
        super()._spawn_process(name, ["setpriv", "--regid", str(ord(name)), "--keep-groups", *command])
        run_nft(f"add rule inet test output meta skgid {ord(name)} ct mark set ct mark or {get_mark(name)}")


def get_mark(name):
    return 1 << ord(name) - ord("a")


def run_nft(rule):
    subprocess.run(["nft", rule], check=True)


async def run_partitions(store):
    await store.wait_for_members()
    await asyncio.sleep(3)  # The backoff is limited shortly after a start.
    run_nft(f"add rule inet test input ct mark and {get_mark('c')} != 0 drop")
    await asyncio.sleep(PARTITION_S)
    run_nft("flush chain inet test input")
    await asyncio.sleep(PAUSE_S)
    run_nft(f"add rule inet test input ct mark and {get_mark('a')} != 0 drop")
    async with store.create_client("b", "c") as client:
        await client.call("kv", "DeleteRange", rpc.DeleteRangeRequest(key=b"key"), COMMIT_TIMEOUT_S)


async def run_mtu_black_hole(store):
    """The leader's heartbeats arrive, but no large entry does."""
    leader = await store.wait_for_members()
    ports = ", ".join(str(split_address(member.peer_address)[1]) for member in store.config.store)
    condition = f"ct mark and {get_mark(leader)} != 0 ct original proto-dst {{ {ports} }}"
    run_nft(f"add rule inet test input meta l4proto tcp {condition} meta length > 1500 drop")
    follower_names = [name for name in store.names if name != leader]
    async with store.create_client(leader) as client, store.create_client(*follower_names) as follower_client:
        # A follower's large proposal would block its responses to heartbeats too.
        request = rpc.PutRequest(key=b"key", value=bytes(3000))
        proposal = asyncio.create_task(client.call("kv", "Put", request, None))
        await store.wait_for_members(*follower_names)
        proposal.cancel()
        await follower_client.call("kv", "Put", request, WAIT_TIMEOUT_S)


def list_backoff_limits(pid, peer_address):
    """Return whether each socket of process `pid` on `peer_address` has a limit of TCP's backoff."""
    limits, pidfd = [], open_pidfd(pid)
    for name in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:  # Closed, or not a TCP socket.
            stack.callback(os.close, descriptor := duplicate_descriptor(pidfd, int(name)))
            stack.callback((duplicate := socket.socket(fileno=descriptor)).detach)
            get_option = partial(duplicate.getsockopt, socket.IPPROTO_TCP)
            timeout_ms = get_option(socket.TCP_USER_TIMEOUT)
            if duplicate.getsockname()[:2] == split_address(peer_address):
                limits.append(False)
                limits[-1] = 0 < timeout_ms <= 2000 or get_option(peer_sockets.TCP_RTO_MAX_MS) <= 2000
    os.close(pidfd)
    return limits


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
async def test_backoff_is_limited_on_the_listener_and_the_streams_of_each_member(store):
    def has_limits(member):
        limits = list_backoff_limits(store.processes[member.name].pid, member.peer_address)
        return len(limits) >= len(store.names) and all(limits)

    await wait_until(lambda: all(map(has_limits, store.config.store)))


@pytest.mark.release
def test_second_partition_soon_after_the_first_leaves_a_quorum(tmp_path):
    run_in_namespace(run_partitions, tmp_path)


def test_leader_that_commits_nothing_is_replaced(tmp_path):
    run_in_namespace(run_mtu_black_hole, tmp_path)


def run_in_namespace(function, tmp_path):
    if os.geteuid() != 0 or not shutil.which("nft"):
        pytest.skip("needs root and nft")
    if subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], capture_output=True).returncode:
        pytest.skip("needs nftables in a network namespace")
    command = ["unshare", "--net", sys.executable, "-m", __name__, tmp_path, function.__name__]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_nft("add table inet test")
    for hook in ("input", "output"):
        run_nft(f"add chain inet test {hook} {{ type filter hook {hook} priority 0; }}")
    cluster = PartitionedStore(Path(sys.argv[1]))
    try:
        cluster.start_members(*cluster.names, is_new_cluster=True)
        asyncio.run(globals()[sys.argv[2]](cluster))
    finally:
        cluster.close()
