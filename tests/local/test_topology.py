import ipaddress
from pathlib import Path

from msgspec.structs import replace

from nodelease.local.topology import MAX_NODE_COUNT, create_topology


def test_every_daemon_has_own_address_in_subnet():
    topology = create_topology(MAX_NODE_COUNT, slots=1, replicas=5)
    subnet = ipaddress.ip_network(f"{topology.subnet_address}/20")
    hosts = {ipaddress.ip_address(daemon.host) for daemon in topology.list_daemons()}
    assert len(hosts) == MAX_NODE_COUNT + 12
    assert subnet.is_loopback
    assert all(host in subnet for host in hosts)


def test_ports_are_not_ephemeral():
    first_port, last_port = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    for _ in range(100):
        port = create_topology(1, slots=1, replicas=1).port
        assert port + 1 < first_port or port > last_port


def test_more_nodes_keep_existing_addresses():
    topology = create_topology(2, slots=1, replicas=3)
    daemons = topology.list_daemons()
    assert replace(topology, node_count=5).list_daemons()[: len(daemons)] == daemons
    assert [daemon.name for daemon in topology.list_daemons("node")] == ["node0001", "node0002"]
