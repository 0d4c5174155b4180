"""A local cluster with a network namespace for each daemon, and a router that can drop packets.

The router is the namespace of the test itself. It has no interface to any other network.
"""

import contextlib
import ctypes
import itertools
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nodelease import linux
from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import start_thread

CLONE_NEWNS = 0x0002_0000
CLONE_NEWNET = 0x4000_0000
SUBNET_ADDRESS = "10.213.0.0"
CLIENT_HOST = "10.213.255.254"  # The router's address.

_LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(name, *arguments):
    if getattr(_LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}{arguments} failed; the fault harness must run as root")


def run_ip_commands(commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join([*commands, ""]), text=True, check=True)


def open_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def enter_namespace(descriptor=None):
    """Move this thread, and what it starts, to the network namespace `descriptor` or to a new one."""
    previous_descriptor = open_namespace()
    try:
        if descriptor is None:
            call_libc("unshare", CLONE_NEWNET)
            run_ip_commands(["link set lo up"])
        else:
            call_libc("setns", descriptor, CLONE_NEWNET)
        yield
    finally:
        call_libc("setns", previous_descriptor, CLONE_NEWNET)
        os.close(previous_descriptor)


@contextlib.contextmanager
def create_router():
    with enter_namespace():
        run_ip_commands([f"address add {CLIENT_HOST}/32 dev lo"])
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # The namespace inherits the host's value, and the router's address is on none of its links.
        Path("/proc/sys/net/ipv4/conf/all/arp_ignore").write_text("0")
        yield


class RoutedCluster(LocalCluster):
    """Create it inside `create_router`, with a topology in `SUBNET_ADDRESS`."""

    def __init__(self, state_directory):
        super().__init__(state_directory)
        self._namespaces = {}
        self._rule_priorities = itertools.count(1)

    def __exit__(self, *exception):
        super().__exit__(*exception)
        for descriptor in self._namespaces.values():
            os.close(descriptor)

    def list_hosts(self, *kinds):
        return {daemon.name: daemon.host for daemon in self.read_topology().list_daemons(*kinds)}

    @contextlib.contextmanager
    def drop_packets(self, source_hosts, destination_hosts):
        """Drop packets in one direction, with no error at the sender. Clients still reach every daemon."""
        pairs = itertools.product(source_hosts, destination_hosts)
        priority = next(self._rule_priorities)  # Distinct, so that partitions can overlap.
        rules = [
            f"priority {priority} from {source} to {destination} blackhole" for source, destination in pairs
        ]
        run_ip_commands(f"rule add {rule}" for rule in rules)
        try:
            yield
        finally:
            run_ip_commands(f"rule delete {rule}" for rule in rules)

    @contextlib.contextmanager
    def apply_firewall_rules(self, rules):
        """Apply the nftables `rules` to the packets that the router forwards, and to those of clients."""
        table = f"table ip fault{next(self._rule_priorities)}"
        chains = [
            f"chain {h} {{\ntype filter hook {h} priority 0; {rules}\n}}" for h in ("forward", "output")
        ]
        script = "\n".join([f"{table} {{", *chains, "}\n"])
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", f"delete {table}"], check=True)

    @contextlib.contextmanager
    def refuse_connections(self, source_names, destination_host):
        """Make the named daemons' machines answer for `destination_host`, on which nothing listens there."""

        def change_address(verb):
            for name in source_names:
                with enter_namespace(self._namespaces[name]):
                    run_ip_commands([f"address {verb} {destination_host}/32 dev lo"])

        change_address("add")
        try:
            yield
        finally:
            change_address("delete")

    def _launch_daemons(self, daemons):
        for daemon in daemons:
            if daemon.name not in self._namespaces:
                self._namespaces[daemon.name] = create_machine(daemon.name, daemon.host)

        def launch(daemon):
            if daemon.kind == "node":  # A mount in the agent's namespace then reaches only its own commands.
                linux.enter_mount_namespace()
                subprocess.run(["mount", "--make-rshared", "/"], check=True)
            with enter_namespace(self._namespaces[daemon.name]):
                LocalCluster._launch_daemons(self, [daemon])

        with ThreadPoolExecutor(8) as executor:  # No thread is reused, because it keeps the mount namespace.
            list(executor.map(lambda daemon: start_thread(lambda: launch(daemon)).result(), daemons))


def create_machine(name, host):
    with enter_namespace():
        descriptor = open_namespace()
    run_ip_commands(
        [
            f"link add {name} type veth peer name eth0 netns /proc/{os.getpid()}/fd/{descriptor}",
            f"link set {name} up",
            f"route add {host}/32 dev {name} src {CLIENT_HOST}",
        ]
    )
    with enter_namespace(descriptor):
        run_ip_commands(
            [
                f"address add {host}/32 dev eth0",
                "link set eth0 up",
                f"route add default via {CLIENT_HOST} dev eth0 onlink",
            ]
        )
    return descriptor
