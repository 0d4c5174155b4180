"""Host names with an IPv4 address, an IPv6 address or both, in a private network and mount namespace."""

import asyncio
import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
import uvloop

from nodelease.api.server import start_api
from nodelease.certificates import create_certificates
from nodelease.protocol.message import LeaderAnnouncement
from nodelease.transport import endpoints
from nodelease.transport.connection import Handler
from nodelease.transport.endpoints import is_connection_refused, maintain_connection, start_listener
from nodelease.transport.paced_listener import create_listening_socket
from nodelease.transport.tls import Identity, create_context

HOSTS = "fd00::1 both only-v6\n127.0.0.1 both only-v4\n127.0.0.2 both\n"
AGENT, SERVICE = Identity("agent", "node1"), Identity("service", "service1")


def dial_agent(directory, address, on_open):
    context = create_context(directory, SERVICE, is_server=False)
    handler = Handler(LeaderAnnouncement, on_open, Mock(), Mock())
    return asyncio.create_task(maintain_connection(address, context, AGENT, handler))


async def check_host(directory, host, address_count):
    context, is_open = create_context(directory, AGENT, is_server=True), asyncio.Event()
    handler = Handler(LeaderAnnouncement, Mock(), Mock(), Mock())
    listener = await start_listener(f"{host}:0", context, lambda _: handler)
    runner = await start_api([], f"{host}:0", directory, SERVICE, Mock())
    for addresses in ([listening.getsockname() for listening in listener.sockets], runner.addresses):
        assert len(addresses) == address_count and len({address[1] for address in addresses}) == 1, addresses
    dialer = dial_agent(directory, f"{host}:{listener.sockets[0].getsockname()[1]}", lambda _: is_open.set())
    await asyncio.wait_for(is_open.wait(), 30)
    dialer.cancel()
    with create_listening_socket(f"{host}:0") as listening_socket:
        address = f"{host}:{listening_socket.getsockname()[1]}"
        assert not await is_connection_refused(address, 30)
    assert await is_connection_refused(address, 30)


@pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("ip") or not Path("/proc/net/if_inet6").exists(),
    reason="needs root, iproute2 and IPv6",
)
def test_advertised_port_is_reachable_whichever_addresses_a_host_name_has(tmp_path):
    create_certificates(tmp_path, {AGENT: [], SERVICE: []})
    (tmp_path / "hosts").write_text(HOSTS)
    script = "ip link set lo up && ip address add fd00::1 dev lo nodad && "
    script += 'mount --bind "$1/hosts" /etc/hosts && exec "$0" "$2" "$1"'
    command = ["unshare", "--net", "--mount", "sh", "-c", script, sys.executable, tmp_path, __file__]
    subprocess.run(command, check=True)


def test_lasting_failure_to_connect_is_logged_once(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(endpoints, "WARNING_DELAY_S", 0.0)
    create_certificates(tmp_path, {SERVICE: []})
    attempt_count = 0

    async def refuse_connection(*_):
        nonlocal attempt_count
        attempt_count += 1
        raise ConnectionRefusedError if attempt_count <= 3 else EOFError

    async def run_dialer():
        await dial_agent(str(tmp_path), "node1:7000", Mock())

    monkeypatch.setattr(endpoints, "connect_socket", refuse_connection)
    with pytest.raises(EOFError):
        asyncio.run(run_dialer())
    assert caplog.messages == ["cannot connect to agent node1 at node1:7000: ConnectionRefusedError()"]


if __name__ == "__main__":
    for host_name, count in (("both", 3), ("only-v4", 1), ("only-v6", 1)):
        uvloop.run(check_host(sys.argv[1], host_name, count))
