"""What each role and each task is refused on a root cluster, with two Unix accounts that the test creates."""

import http.client
import json
import os
import pwd
import shutil
import ssl
import subprocess
import sys
import tempfile
import tomllib
import types
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from nodelease import (
    Client,
    ConflictError,
    ForbiddenError,
    NodeleaseError,
    NotFoundError,
    TaskSpec,
    UnauthenticatedError,
)
from nodelease.config import load_site_config
from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import wait_until

pytestmark = [
    pytest.mark.slow,
    pytest.mark.cores(2),
    pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to create accounts and switch to them"),
]

URGENT = {"deadline_s": 60, "walltime_s": 600, "grace_s": 0, "working_directory": "/"}
# Arguments: the store's host and port, and optionally a client certificate.
READ_STORE_SCRIPT = """
import http.client, ssl, sys
context = ssl._create_unverified_context(certfile=(sys.argv[3:] or [None])[0])
connection = http.client.HTTPSConnection(sys.argv[1], int(sys.argv[2]), context=context)
connection.request("GET", "/version")
print(connection.getresponse().read().decode())
"""


@pytest.fixture(scope="module")
def accounts():
    names = []
    try:
        for name in (f"nodelease-{letter}{os.getpid()}" for letter in "ab"):
            subprocess.run(["useradd", "--no-create-home", "--user-group", name], check=True)
            names.append(name)
        yield names
    finally:
        for name in names:
            subprocess.run(["userdel", "--force", name], check=True, capture_output=True)


@pytest.fixture(scope="module")
def site(accounts):
    """Alice has the role `urgent` and Bob `user`. Each has a pilot of that name, with one node of four."""
    with (
        tempfile.TemporaryDirectory(prefix="nodelease-") as directory,
        LocalCluster.create(Path(directory, "cluster"), 4, 2) as cluster,
    ):
        # As on a real machine, only the modes of the files and of the users' directories protect them.
        for path in (Path(directory), *Path(directory).glob("cluster/**"), cluster.state_directory):
            if not path.is_relative_to(cluster.state_directory / "data"):
                path.chmod(0o755)
        site = types.SimpleNamespace(cluster=cluster, config=load_site_config(cluster.site_config_path))
        site.admin, site.accounts = Client(cluster.client_config_path), accounts
        site.secrets = [tomllib.loads(cluster.client_config_path.read_text())["token"]]
        site.alice = create_client(site, accounts[0], "urgent", urgent_node_quota=2)[0]
        site.bob = create_client(site, accounts[1], "user")[0]
        site.viewer = create_client(site, "nobody", "viewer")[0]
        for name in ("alice", "bob"):
            getattr(site, name).start_pilot(name, 1, min_nodes=1)
        yield site


def create_client(site, user, role, **options):
    secret, token = site.admin.create_token(user, role, **options)
    site.secrets.append(secret)
    path = site.cluster.state_directory / f"client-{token.id}.toml"
    path.touch(0o600)
    path.write_text(site.cluster.client_config_path.read_text().replace(site.secrets[0], secret))
    return Client(path), token


def run_task(site, name, *command):
    """Return the ended task and its output, of the pilot and the user `name`."""
    client = getattr(site, name)
    receipt = client.submit_tasks(name, [TaskSpec(command=tuple(map(str, command)), working_directory="/")])
    client.wait_for_tasks(name, timeout_s=60)
    task = client.get_task(name, receipt.id_ranges[0][0])
    output = b"".join(client.read_task_logs(name, task.id, stream=stream) for stream in ("stdout", "stderr"))
    return task, output.decode()


def test_commands_run_under_their_users_account(site):
    for name, account in zip(("alice", "bob"), site.accounts, strict=True):
        entry = pwd.getpwnam(account)
        assert run_task(site, name, "sh", "-c", "id -u; id -ru; id -G")[1].split() == [
            str(value) for value in (entry.pw_uid, entry.pw_uid, entry.pw_gid)
        ]
    request = site.alice.request_urgent(["id", "-un"], nodes=1, **URGENT)
    site.alice.wait_for_urgent(request.id, timeout_s=60)
    assert site.alice.read_urgent_logs(request.id).decode().strip() == site.accounts[0]


@pytest.mark.parametrize(("name", "script"), [("alice", "true"), ("bob", "chmod -R a-w .")])
def test_results_are_published_under_their_users_account(site, name, script):
    client, entry = getattr(site, name), pwd.getpwnam(site.accounts[name == "bob"])
    directory = site.cluster.state_directory.parent / f"home-{name}"
    directory.mkdir(mode=0o700)
    os.chown(directory, entry.pw_uid, entry.pw_gid)
    command = ["sh", "-c", f'cd "$NODELEASE_RESULT_DIRECTORY" && id -u > user_id && {script}']
    receipt = client.submit_tasks(
        name, [command], working_directory="/", result_directory=directory / "results"
    )
    client.wait_for_tasks(name, timeout_s=60)
    result_path = directory / "results" / str(receipt.id_ranges[0][0])
    assert int((result_path / "user_id").read_text()) == result_path.stat().st_uid == entry.pw_uid


def test_user_without_an_account_does_not_run_as_root(site):
    client, _ = create_client(site, f"nodelease-none{os.getpid()}", "user")
    job = client.submit_job(["id"], nodes=1, walltime_s=60, working_directory="/")
    assert client.wait_for_job(job.id, timeout_s=60).ranks[0].exit_code == 127
    assert b"has no account" in client.read_job_logs(job.id)


def test_roles_are_refused_what_they_do_not_include(site):
    calls = {  # By the lowest role that may make them.
        "user": [lambda c: c.start_pilot("new", 1), lambda c: c.submit_job(["true"], nodes=1, walltime_s=9)],
        "urgent": [lambda c: c.request_urgent(["true"], nodes=1, **URGENT)],
        "admin": [
            lambda c: c.drain_nodes("node0001"),
            lambda c: c.resume_nodes("node0001"),
            lambda c: c.create_token("nobody", "admin"),
            lambda c: c.list_tokens(),
            lambda c: c.revoke_token("0" * 16),
        ],
    }
    for index, client in enumerate((site.viewer, site.bob, site.alice)):
        for role in list(calls)[index:]:
            for call in calls[role]:
                with pytest.raises(ForbiddenError, match=f"needs the role {role}"):
                    call(client)


def test_users_reach_only_their_own_work(site):
    task, _ = run_task(site, "alice", "echo", "private")
    request = site.alice.request_urgent(["sleep", "600"], nodes=1, **URGENT)
    job = site.alice.submit_job(["sleep", "600"], nodes=1, walltime_s=600, working_directory="/")
    request_id, job_id = (f"{run.id}@{run.user}" for run in (request, job))
    private_calls = [
        lambda c: c.resize_pilot("alice", nodes=2),
        lambda c: c.stop_pilot("alice"),
        lambda c: c.submit_tasks("alice", [TaskSpec(command=("true",))]),
        lambda c: c.cancel_tasks("alice"),
        lambda c: c.list_tasks("alice"),
        lambda c: c.get_task("alice", task.id),
        lambda c: c.read_task_logs("alice", task.id),
        lambda c: c.read_urgent_logs(request_id),
        lambda c: c.release_urgent(request_id),
        lambda c: c.read_job_logs(job_id),
        lambda c: c.cancel_job(job_id),
    ]
    views = [lambda c: c.get_pilot("alice"), lambda c: c.get_urgent(request_id), lambda c: c.get_job(job_id)]
    for client in (site.bob, create_client(site, site.accounts[1], "urgent")[0]):
        for run, methods in (
            (request, (client.get_urgent, client.read_urgent_logs, client.release_urgent)),
            (job, (client.get_job, client.read_job_logs, client.cancel_job)),
        ):
            for method in methods:
                with pytest.raises(NotFoundError):  # A plain id means the caller's own run.
                    method(run.id)
    assert site.alice.get_urgent(request.id).state in ("starting", "running")
    assert site.alice.get_job(job.id).state in ("queued", "running")
    for client, calls in ((site.bob, private_calls + views), (site.viewer, private_calls)):
        for call in calls:
            with pytest.raises(ForbiddenError):
                call(client)
    assert [view(site.viewer).user for view in views] == [site.accounts[0]] * 3
    assert ([pilot.name for pilot in site.bob.list_pilots()], site.bob.list_urgent()) == (["bob"], [])
    assert [usage.user for usage in site.bob.get_usage().users] == [site.accounts[1]]
    with pytest.raises(ConflictError):
        site.bob.start_pilot("alice", 1)
    assert site.admin.read_task_logs("alice", task.id) == b"private\n"
    assert site.admin.cancel_job(job.id).state == site.admin.release_urgent(request.id).state == "cancelled"


def test_pilots_own_endpoint_refuses_another_user(site):
    site.admin.list_tasks("alice")  # It waits for the pilot's process, which has the endpoint.
    url = f"{site.admin.get_pilot('alice').endpoint}/v1/pilots/alice/tasks"
    context = ssl.create_default_context(cafile=Path(site.config.tls_directory, "ca.pem"))
    target = urlsplit(url)
    statuses = []
    for secret in site.secrets[1:3]:
        connection = http.client.HTTPSConnection(target.netloc, context=context)
        connection.request("GET", target.path, headers={"Authorization": f"Bearer {secret}"})
        statuses.append(connection.getresponse().status)
        connection.close()
    assert statuses == [200, 403]


def test_urgent_quota_covers_all_open_requests_of_a_user(site):
    first = site.alice.request_urgent(["sleep", "600"], nodes=1, **URGENT)
    with pytest.raises(ForbiddenError, match="urgent_node_quota=2"):
        site.alice.request_urgent(["true"], nodes=2, **URGENT)
    site.alice.release_urgent(first.id)
    second = site.alice.request_urgent(["true"], nodes=2, **URGENT)
    assert site.alice.wait_for_urgent(second.id, timeout_s=60).state == "succeeded"


def test_revoked_token_is_refused_by_the_scheduler_and_the_pilot(site):
    client, token = create_client(site, site.accounts[1], "user")
    client.list_tasks("bob")
    site.admin.revoke_token(token.id)

    def is_refused(call):
        try:
            call()
        except UnauthenticatedError:
            return True

    wait_until(lambda: is_refused(client.get_status), 30, "the scheduler's refusal")
    wait_until(lambda: is_refused(lambda: client.list_tasks("bob")), 30, "the pilot's refusal")


def test_task_cannot_read_keys_or_another_users_output(site):
    task, _ = run_task(site, "alice", "seq", 10_000)
    [output_path] = Path(site.config.output_directory).glob(f"tasks/alice-*/{task.id}.1.stdout")
    tls_directory = Path(site.config.tls_directory)
    (tls_directory / "agent" / "public").touch(0o644)
    assert run_task(site, "bob", "cat", tls_directory / "agent" / "public")[0].exit_code == 0
    key_paths = [tls_directory / "agent" / f"{task.node}.pem", tls_directory / "store" / "store1.pem"]
    for path in (*key_paths, site.cluster.client_config_path, output_path, "/proc/1/environ"):
        assert "Permission denied" in run_task(site, "bob", "cat", path)[1]


def test_output_file_that_is_a_symbolic_link_is_not_served(site):
    paths = {}
    for name in ("alice", "bob"):
        task, _ = run_task(site, name, "seq", 10_000)
        [paths[name]] = Path(site.config.output_directory).glob(f"tasks/{name}-*/{task.id}.1.stdout")
    assert run_task(site, "bob", "ln", "-sf", paths["alice"], paths["bob"])[0].exit_code == 0
    with pytest.raises(NodeleaseError, match="cannot read the output file"):
        site.bob.read_task_logs("bob", task.id)


def test_store_refuses_a_task(site):
    host, port = site.config.store[0].address.rsplit(":", 1)
    command = [
        shutil.which("python3", path=os.defpath) or sys.executable,
        "-c",
        READ_STORE_SCRIPT,
        host,
        port,
    ]
    certificate_path = Path(site.config.tls_directory, "store", "service1.pem")
    assert b"etcdserver" in subprocess.run([*command, certificate_path], capture_output=True).stdout
    task, output = run_task(site, "bob", *command)
    assert task.exit_code == 1
    assert "etcdserver" not in output and ("SSL" in output or "Connection" in output or "pipe" in output)


def test_task_cannot_signal_outside_its_namespace_or_end_its_init(site):
    with subprocess.Popen(["sleep", "600"], user=site.accounts[1]) as outside_process:
        try:
            _, output = run_task(site, "bob", "sh", "-c", f"kill -0 {outside_process.pid}")
        finally:
            outside_process.kill()
    assert "No such process" in output
    task, output = run_task(site, "bob", "sh", "-c", "grep -qx cat /proc/1/comm && ! kill -KILL 1")
    assert (task.state, task.attempt_count) == ("succeeded", 1)


def test_secrets_are_in_no_log_argument_or_environment(site):
    _, environment = run_task(site, "bob", "env")
    assert "NODELEASE_TASK_ID" in environment
    texts = [environment.encode()]
    for process in site.cluster.list_processes():
        texts += [Path(f"/proc/{process.pid}/{name}").read_bytes() for name in ("cmdline", "environ")]
    logs = [path.read_bytes() for path in site.cluster.state_directory.glob("**/*.log")]
    for secret in (*site.secrets, "PRIVATE KEY"):
        assert not any(secret.encode() in text for text in texts + logs)


def test_logs_of_the_scheduler_and_the_agent_have_the_request_id_and_the_epoch(site):
    request = site.alice.request_urgent(["true"], nodes=1, **URGENT)
    site.alice.wait_for_urgent(request.id, timeout_s=60)
    epoch = site.admin.get_node_history(request.nodes[0]).ownerships[-1].epoch

    def has_record(name):
        lines = [line for path in site.cluster.state_directory.glob(f"*/{name}.log") for line in path.open()]
        records = [json.loads(line) for line in lines if request.id in line]
        return (request.id, epoch) in [(record["request_id"], record["epoch"]) for record in records]

    # An agent defers its log during a handoff.
    wait_until(lambda: all(map(has_record, ("scheduler*", request.nodes[0]))), 30, "the records in both logs")
