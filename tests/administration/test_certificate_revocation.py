"""`site revoke` disconnects a machine, and refuses its certificate for good."""

import json
import os
import signal
import socket
import ssl
from pathlib import Path

import pytest

from nodelease import ForbiddenError, InvalidInputError
from nodelease.certificates import Authority
from nodelease.cli.main import run_command
from nodelease.config import load_site_config
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.revocations import CERTIFICATE_REVOCATION_PREFIX
from nodelease.store.backup import _read_revocations
from nodelease.transport.tls import Identity, create_context
from nodelease.verify.waiting import wait_until
from tests.administration.support import TIMEOUT_S, get_processes, kill_leader, open_client, reload_daemons
from tests.cluster.test_gateways import count_connections

pytestmark = pytest.mark.slow


def open_connection(config, replica, identity):
    """Return None if the replica closes the connection instead of sending its preamble."""
    context = create_context(config.tls_directory, identity, is_server=False)
    try:
        connection = context.wrap_socket(socket.create_connection(split_address(replica.address), TIMEOUT_S))
        if connection.recv(4):
            return connection
        connection.close()
    except (ConnectionResetError, ssl.SSLEOFError):
        pass
    return None


def is_closed(connection):
    with connection:
        try:
            return connection.recv(1) == b""
        except (ConnectionResetError, ssl.SSLEOFError):
            return True


def test_revoked_node_is_disconnected_until_it_has_a_new_certificate(start_full_cluster, tmp_path, capsys):
    cluster = start_full_cluster(2)
    config = load_site_config(cluster.site_config_path)
    with open_client(cluster) as client:
        client.start_pilot("tomo", 1)
        client.wait_for_pilot("tomo", timeout_s=TIMEOUT_S)
        [name] = (node.name for node in client.list_nodes() if node.owner == "pilot:tomo")
        identity, agent = Identity("agent", name), get_processes(cluster)[name]
        [agent_address] = (
            node.address for node in cluster.read_topology().list_daemons("node") if node.name == name
        )
        wait_until(lambda: count_connections(agent, agent_address), TIMEOUT_S, "the pilot's link")
        connections = [open_connection(config, replica, identity) for replica in config.scheduler]
        assert run_command(["site", "revoke", name, "--json", f"--config={cluster.client_config_path}"]) == 0
        assert json.loads(capsys.readouterr().out)["drained_nodes"] == [name]
        assert all(map(is_closed, connections))
        wait_until(lambda: client.get_node(name).owner is None, TIMEOUT_S, "the pilot's loss of the node")
        wait_until(
            lambda: not count_connections(agent, agent_address), TIMEOUT_S, "the end of the pilot's link"
        )
        kill_leader(cluster)
        for replica in config.scheduler:
            wait_until(lambda r=replica: not open_connection(config, r, identity), TIMEOUT_S, "the refusal")
        assert [revocation.names for revocation in client.list_certificate_revocations()] == [[name]]
        assert [
            e.detail for e in client.list_events(actor=config.admin_user) if e.kind == "certificate_revoked"
        ] == [name]
        [(key, _)] = _read_revocations(config)  # A restore of an earlier backup applies it again.
        assert key.startswith(CERTIFICATE_REVOCATION_PREFIX.encode())

        authority, authority_path = Authority.create("second"), Path(config.tls_directory, "ca.pem")
        authority_path.write_bytes(authority_path.read_bytes() + authority.certificate_pem)
        Path(config.tls_directory, "agent", f"{name}.pem").write_bytes(
            authority.issue_certificate(identity, [])
        )
        reload_daemons(cluster)
        client.resume_nodes([name])
        client.stop_pilot("tomo")
        client.submit_job(["true"], nodes=2, walltime_s=60, id="batch")
        assert client.wait_for_job("batch", timeout_s=TIMEOUT_S).state == "succeeded"


def test_pilot_leaves_a_revoked_service_host(start_cluster):
    cluster = start_cluster(1, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
    with open_client(cluster) as client:
        with pytest.raises(InvalidInputError, match="site rotate"):
            client.revoke_certificates("scheduler1")
        with (
            open_client(cluster, client.create_token("nobody", "urgent")[0]) as other,
            pytest.raises(ForbiddenError),
        ):
            other.revoke_certificates("node1")
        client.start_pilot("tomo", 1)
        client.wait_for_pilot("tomo", timeout_s=TIMEOUT_S)

        def list_hosts():
            return [e.detail.removeprefix("on ") for e in client.list_events() if e.kind == "process_started"]

        [host] = list_hosts()
        assert client.revoke_certificates([host]).service_hosts == [host]
        assert wait_until(lambda: list_hosts()[1:], TIMEOUT_S, "the next process") != [host]
        assert client.get_status().service_host_count == 1
        client.submit_tasks("tomo", [["true"]])
        assert client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S).counts["succeeded"] == 1


def test_replica_leads_only_once_it_has_read_the_revocations(patch_daemons, start_cluster, tmp_path):
    """A node that is resumed, or restored from a backup, has no drain to keep work off it."""
    patch_daemons(
        "import asyncio, os, sys",
        "if 'nodelease.local.launcher' in sys.orig_argv:",
        "    from nodelease.scheduler.service.certificate_revocations import CertificateRevocations as C",
        "    async def list_slowly(self, list_revocations=C.list_revocations):",
        f"        await asyncio.sleep(3 * os.path.exists({str(tmp_path / 'slow')!r}))",
        "        return await list_revocations(self)",
        "    C.list_revocations = list_slowly",
    )
    cluster = start_cluster(1, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
    with open_client(cluster) as client:
        [node], leader = client.list_nodes(), client.get_status().leader
        client.revoke_certificates(node.name)
        client.resume_nodes(node.name)
        (tmp_path / "slow").touch()
        os.kill(pid := get_processes(cluster)[leader].pid, signal.SIGKILL)
        wait_until(lambda: getattr(get_processes(cluster).get(leader), "pid", None) != pid, TIMEOUT_S, "exit")
        cluster.start_processes([leader])
        client.submit_job(["true"], nodes=1, walltime_s=60, id="batch")
        client.list_certificate_revocations()
        assert client.get_job("batch").state == "queued"
