"""SIGHUP reloads the policy, hooks, certificates and addresses, and ends no work."""

import contextlib
import os
import pwd
import secrets
import shutil
import signal
import socket
import ssl
from pathlib import Path

import pytest
from cryptography import x509

from nodelease import ForbiddenError, UnauthenticatedError
from nodelease.certificates import Authority, get_hosts
from nodelease.cli.main import run_command
from nodelease.config import load_site_config
from nodelease.linux import list_children
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.tokens import hash_token
from nodelease.transport.reload_socket import get_reload_address
from nodelease.transport.tls import Identity
from nodelease.verify.waiting import wait_until
from tests.administration.support import (
    TIMEOUT_S,
    edit_site_config,
    get_processes,
    kill_leader,
    open_client,
    reload_daemons,
)
from tests.cluster.test_gateways import count_connections

pytestmark = pytest.mark.slow


@contextlib.contextmanager
def keep_work_running(cluster, tmp_path):
    """A task and a job run throughout the block, and each must then succeed in its first attempt."""
    command = [
        "sh",
        "-c",
        f"touch {tmp_path}/$NODELEASE_OWNER; until [ -e {tmp_path}/end ]; do sleep 0.1; done",
    ]
    with open_client(cluster) as client:
        client.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [command])
        client.submit_job(command, nodes=1, walltime_s=3600, id="batch")
        for owner in ("pilot:tomo", "job:batch"):
            wait_until((tmp_path / owner).exists, TIMEOUT_S, f"the command of {owner}")
    yield
    (tmp_path / "end").touch()
    with open_client(cluster) as client:
        assert client.wait_for_job("batch", timeout_s=TIMEOUT_S).state == "succeeded"
        client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S)
        assert [(task.state, task.attempt_count) for task in client.list_tasks("tomo")] == [("succeeded", 1)]


def reload_validly(cluster, names=None):
    assert all(message.startswith("reloaded") for message in reload_daemons(cluster, names).values())


def list_child_pids(cluster):
    return [
        pid for p in get_processes(cluster).values() if p.role == "scheduler" for pid in list_children(p.pid)
    ]


def is_accepted(call):
    try:
        call()
    except UnauthenticatedError:
        return False
    return True


def test_policy_and_admin_token_reach_every_process(start_full_cluster, tmp_path):
    cluster, secret = start_full_cluster(3), secrets.token_hex(16)
    with keep_work_running(cluster, tmp_path), open_client(cluster) as client:
        wait_until(lambda: len(list_child_pids(cluster)) == 9, TIMEOUT_S, "the replicas' children")
        pids = [*(process.pid for process in get_processes(cluster).values()), *list_child_pids(cluster)]
        user_secret, former_text = client.create_token("nobody")[0], cluster.site_config_path.read_text()
        edit_site_config(
            cluster, lambda table: table["policy"].update(max_walltime_s="1h", urgent_headroom_nodes=1)
        )
        edit_site_config(cluster, lambda table: table.update(admin_token_sha256=hash_token(secret)))
        reload_validly(cluster)
        with open_client(cluster, secret) as new_client:
            for call in (new_client.get_status, lambda: new_client.list_tasks("tomo")):
                wait_until(lambda call=call: is_accepted(call), TIMEOUT_S, "the new admin token")
            assert not is_accepted(client.get_status)
            assert new_client.get_status().urgent_headroom_nodes == 1
            [event] = (event for event in new_client.list_events() if event.kind == "reloaded")
            assert "policy.max_walltime_s" in event.detail
        for pid in [*list_child_pids(cluster), get_processes(cluster)["tomo"].pid]:
            os.kill(pid, signal.SIGHUP)  # As to a process group.
        cluster.site_config_path.write_text(former_text)
        edit_site_config(cluster, lambda table: table["policy"].update(max_walltime_s="1h"))
        reload_validly(cluster)
        wait_until(lambda: is_accepted(client.get_status), TIMEOUT_S, "the former admin token")
        assert [*(p.pid for p in get_processes(cluster).values()), *list_child_pids(cluster)] == pids
        kill_leader(cluster)
        with (
            open_client(cluster, user_secret) as user_client,
            pytest.raises(ForbiddenError, match="users, 3600 s"),
        ):
            user_client.submit_job(["true"], nodes=1, walltime_s="2h")


@pytest.fixture(scope="module")
def small_cluster(start_module_cluster):
    return start_module_cluster(2, 1, replicas=1, policy={"urgent_headroom_nodes": 0})


def append_text(cluster, text):
    cluster.site_config_path.write_text(cluster.site_config_path.read_text() + text)


def replace_certificates(cluster, create_pem):
    for path in (cluster.state_directory / "tls").glob("*/*.pem"):
        if path.parent.name != "store":
            path.write_bytes(create_pem(path))


INVALID_CHANGES = {
    "syntax": (lambda cluster: append_text(cluster, "[["), "not valid TOML"),
    "value": (lambda c: edit_site_config(c, lambda t: t["policy"].update(max_loan_s=-1)), "max_loan_s"),
    "restart": (
        lambda cluster: edit_site_config(cluster, lambda table: table["timeouts"].update(node_lease_s=60)),
        "a change of timeouts.node_lease_s in",
    ),
    "truncated certificate": (
        lambda c: replace_certificates(c, lambda p: p.read_bytes()[:200]),
        "cannot load",
    ),
    "foreign certificate": (
        lambda cluster: replace_certificates(
            cluster,
            lambda path: Authority.create("other").issue_certificate(
                Identity(path.parent.name, path.stem), []
            ),
        ),
        "peers would reject",
    ),
}


@pytest.mark.parametrize(("change", "expected_cause"), INVALID_CHANGES.values(), ids=INVALID_CHANGES)
def test_invalid_reload_changes_nothing_and_names_the_cause(small_cluster, tmp_path, change, expected_cause):
    cluster, tls_directory = small_cluster, small_cluster.state_directory / "tls"
    text = cluster.site_config_path.read_text()
    shutil.copytree(tls_directory, tmp_path / "tls")
    edit_site_config(cluster, lambda table: table["policy"].update(urgent_headroom_nodes=1))
    change(cluster)
    try:
        assert all(expected_cause in message for message in reload_daemons(cluster).values())
        shutil.copytree(tmp_path / "tls", tls_directory, dirs_exist_ok=True)
        with open_client(cluster) as client:
            status = client.get_status()
            assert status.urgent_headroom_nodes == 0
            assert any(expected_cause in warning for warning in status.warnings)
            client.start_pilot(name := f"pilot-{secrets.token_hex(4)}", 1)  # Its process reads no site.toml.
            client.submit_tasks(name, [["true"]])
            assert client.wait_for_tasks(name, timeout_s=TIMEOUT_S).counts["succeeded"] == 1
            client.stop_pilot(name)
    finally:
        cluster.site_config_path.write_text(text)
    reload_validly(cluster)
    with open_client(cluster) as client:
        assert not any("reload" in warning for warning in client.get_status().warnings)


def test_scheduler_refuses_a_reload_with_a_missing_oidc_authority(small_cluster):
    text = small_cluster.site_config_path.read_text()
    edit_site_config(small_cluster, lambda t: t.setdefault("auth", {}).update(oidc_ca_file="missing.pem"))
    try:
        names = [each.name for each in get_processes(small_cluster).values() if each.role == "scheduler"]
        assert "cannot load oidc_ca_file" in reload_daemons(small_cluster, names)[names[0]]
    finally:
        small_cluster.site_config_path.write_text(text)
    reload_validly(small_cluster)


def test_reload_command_has_the_outcome_of_each_daemon(small_cluster, capsys):
    cluster, text = small_cluster, small_cluster.site_config_path.read_text()
    pids = {role: [] for role in ("scheduler", "agent", "store")}
    for process in get_processes(cluster).values():
        pids.get(process.role, []).append(str(process.pid))
    edit_site_config(cluster, lambda table: table.update(timeouts={"offer_timeout_s": 2.5}))
    try:
        for pid in pids["scheduler"] + pids["agent"]:
            assert run_command(["site", "reload", pid]) == 2
            assert "timeouts.offer_timeout_s" in capsys.readouterr().err
    finally:
        cluster.site_config_path.write_text(text)
    assert {run_command(["site", "reload", pid]) for pid in pids["scheduler"] + pids["agent"]} == {0}
    assert run_command(["site", "reload", pids["store"][0]]) == 4  # SIGHUP would end it.
    with open_client(cluster) as client:
        assert not any("reload" in warning for warning in client.get_status().warnings)


def test_event_of_a_reload_has_the_account_of_its_command_and_none_for_a_signal(small_cluster):
    with open_client(small_cluster) as client:
        leader, after = client.get_status().leader, max((e.sequence for e in client.list_events()), default=0)
        assert run_command(["site", "reload", str(get_processes(small_cluster)[leader].pid)]) == 0
        reload_daemons(small_cluster, [leader])
        events = [event for event in client.list_events(after=after) if event.kind == "reloaded"]
    user = pwd.getpwuid(os.geteuid()).pw_name
    assert [(e.actor, e.token_id, e.source_address) for e in events] == [(user, None, None), (None,) * 3]


def test_reload_command_refuses_the_socket_of_another_process(capsys):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(get_reload_address(os.getppid()))
        listener.listen()
        assert run_command(["site", "reload", str(os.getppid())]) == 4
    assert "another process" in capsys.readouterr().err


def test_hooks_are_added_replaced_and_removed(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, replicas=1, policy={"urgent_headroom_nodes": 0})

    def set_hooks(key, script):
        hook = {"name": "check", "command": ["sh", "-c", script]}
        interval = {"retry_interval_s" if key == "hook" else "interval_s": 3600}
        edit_site_config(
            cluster, lambda table: table.update({key: [hook | interval]}) if script else table.pop(key)
        )
        reload_validly(cluster)

    def wait_for_state(expected_state):
        wait_until(lambda: client.list_nodes()[0].state == expected_state, TIMEOUT_S, expected_state)

    with open_client(cluster) as client:
        client.submit_job(
            ["sh", "-c", f"touch {tmp_path}/started; sleep 600"], nodes=1, walltime_s=600, id="batch"
        )
        wait_until((tmp_path / "started").exists, TIMEOUT_S, "the job")
        for keeper_pid in list_children(get_processes(cluster)[client.list_nodes()[0].name].pid):
            for pid in (keeper_pid, *list_children(keeper_pid)):  # They have the agent's command line.
                os.kill(pid, signal.SIGHUP)
        set_hooks("hook", "exit 1")
        assert client.get_job("batch").state == "running"
        client.cancel_job("batch")
        wait_for_state("quarantined")
        set_hooks("hook", f"echo $NODELEASE_FORMER_OWNER > {tmp_path}/owner")
        wait_for_state("free")
        assert (tmp_path / "owner").read_text() == "job:batch\n"
        set_hooks("health_hook", "exit 1")
        wait_for_state("drained")
        set_hooks("health_hook", None)
        wait_for_state("free")


def test_moved_scheduler_is_reached_at_its_new_address(start_cluster, tmp_path):
    cluster = start_cluster(2, 1, replicas=3, policy={"urgent_headroom_nodes": 0})
    with keep_work_running(cluster, tmp_path), open_client(cluster) as client:
        moved = next(
            r
            for r in load_site_config(cluster.site_config_path).scheduler
            if r.name != client.get_status().leader
        )
        host = split_address(moved.address)[0]
        with socket.create_server((host, 0)) as reservation:
            address = f"{host}:{reservation.getsockname()[1]}"
        edit_site_config(
            cluster,
            lambda t: next(r for r in t["scheduler"] if r["name"] == moved.name).update(address=address),
        )
        messages = reload_daemons(cluster)
        assert f"the addresses of scheduler {moved.name} in" in messages.pop(moved.name)
        assert all(message.startswith("reloaded") for message in messages.values())
        os.kill(get_processes(cluster)[moved.name].pid, signal.SIGKILL)
        [process] = cluster.start_processes([moved.name])
        expected_count = (
            2 + 2 + 1 + 2
        )  # Agents, service hosts, the pilot, and the other replicas' heartbeats.
        wait_until(
            lambda: count_connections(process, address) >= expected_count, TIMEOUT_S, "the connections"
        )


def restart_store_members(cluster):
    for process in get_processes(cluster).values():
        if process.role == "store":
            os.kill(process.pid, signal.SIGKILL)
    cluster.start_processes(member.name for member in load_site_config(cluster.site_config_path).store)


def test_rotation_of_all_certificates_restarts_only_the_store(start_full_cluster, tmp_path):
    cluster = start_full_cluster(3)
    directory, config = (
        Path(shutil.copytree(cluster.state_directory / "tls", tmp_path / "former")),
        load_site_config(cluster.site_config_path),
    )
    former_directory, directory = directory, Path(config.tls_directory)
    authorities = {name: Authority.create(f"new {name}") for name in ("ca.pem", "store-ca.pem")}
    with keep_work_running(cluster, tmp_path):
        pids = {p.name: p.pid for p in get_processes(cluster).values() if p.role != "store"}
        for name, authority in authorities.items():
            (directory / name).write_bytes((former_directory / name).read_bytes() + authority.certificate_pem)
        reload_validly(cluster)
        for path in directory.glob("*/*.pem"):
            hosts = get_hosts(x509.load_pem_x509_certificate(path.read_bytes()))
            authority = authorities["store-ca.pem" if path.parent.name == "store" else "ca.pem"]
            path.write_bytes(authority.issue_certificate(Identity(path.parent.name, path.stem), hosts))
        restart_store_members(cluster)
        reload_validly(cluster)
        for name, authority in authorities.items():
            (directory / name).write_bytes(authority.certificate_pem)
        reload_validly(cluster)
        restart_store_members(cluster)
        with open_client(cluster) as client:  # Each call needs new connections between all kinds of daemons.
            client.start_pilot("later", 1)
            client.submit_tasks("later", [["true"]])
            assert client.wait_for_tasks("later", timeout_s=TIMEOUT_S).counts["succeeded"] == 1
        assert pids.items() <= {p.name: p.pid for p in get_processes(cluster).values()}.items()
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(next(former_directory.glob("agent/*.pem")))
        host, port = split_address(config.scheduler[0].address)
        with (
            context.wrap_socket(
                socket.create_connection((host, port), TIMEOUT_S), server_hostname=host
            ) as connection,
            pytest.raises(ssl.SSLError, match="unknown ca"),
        ):
            connection.recv(1)  # The gateway has the new certificate, and has dropped the former authority.
        kill_leader(cluster)
