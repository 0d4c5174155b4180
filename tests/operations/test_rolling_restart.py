"""The rolling restart of docs/administration.md under load: an upgrade, and a rotation of certificates."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Client, NodeleaseError, TaskSpec
from nodelease.cli.main import run_command
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.version import VERSION
from nodelease.verify.waiting import wait_until
from tests.cluster.conftest import patch_daemons
from tests.cluster.support import inject_fault
from tests.documentation import ROOT
from tests.operations import load, open_work
from tests.operations.load import TIMEOUT_S, run_load

__all__ = ["patch_daemons"]

RELEASE_COMMITS = {"0.5.0": "c6ec67e0", "node_sets": "bc6dc483"}  # From which a rolling upgrade works.
NODE_COUNT = 12
AGENT_GROUP_SIZE = 4
MAX_ELECTION_COUNT = 30


def run_build(python_path, *arguments):
    subprocess.run(
        [python_path, "-P", "-m", "nodelease", *map(str, arguments)], check=True, capture_output=True
    )


def restart_daemons(cluster, processes):
    """Do what `systemctl restart` does. The new processes run this build."""
    for process in processes:
        os.kill(process.pid, signal.SIGTERM)
    pids = {process.pid for process in processes}
    wait_until(lambda: not pids & {p.pid for p in cluster.list_processes()}, TIMEOUT_S, f"the exit of {pids}")
    cluster.start_processes(process.name for process in processes)


def alternate_releases(cluster, client, upgraded_name):
    """Pause leaders until the upgraded scheduler and an old one have each followed the other."""
    is_upgraded_by_term = []
    for _ in range(MAX_ELECTION_COUNT):
        leader_name = client.get_status().leader
        is_upgraded_by_term.append(leader_name == upgraded_name)
        request_count = len(client.list_urgent())
        wait_until(lambda n=request_count: len(client.list_urgent()) > n + 1, TIMEOUT_S, "two requests")
        if {(False, True), (True, False)} <= set(itertools.pairwise(is_upgraded_by_term)):
            return
        leaders = [process for process in cluster.list_processes() if process.name == leader_name]
        with inject_fault(cluster, leaders, signal.SIGSTOP):
            wait_until(lambda n=leader_name: client.get_status().leader != n, TIMEOUT_S, "another leader")
    pytest.fail(f"the releases have not alternated: {is_upgraded_by_term=}")


def list_daemons(cluster, *prefixes):
    return [p for p in cluster.list_processes() if p.role != "pilot" and p.name.startswith(prefixes)]


def list_child_pids(process):
    return list(map(int, Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()))


def restart_cluster(cluster, client, *, is_upgrade=False):
    restart_head_machines(cluster, client, is_upgrade=is_upgrade)
    restart_agents(cluster, client)


def restart_head_machines(cluster, client, *, is_upgrade):
    def is_store_healthy():
        command = [sys.executable, "-m", "nodelease", "store", "status", "--config", cluster.site_config_path]
        output = subprocess.run(command, capture_output=True, text=True).stdout
        return (output.count("leader"), output.count("follower")) == (1, 2)

    def are_pilots_served():
        return client.get_status().service_host_count == 2 and all(p.endpoint for p in client.list_pilots())

    for prefix, is_ready in (
        ("store", is_store_healthy),
        ("scheduler", lambda: "quarantined" not in client.get_status().node_counts),
        ("service", are_pilots_served),
    ):
        for process in list_daemons(cluster, prefix):
            restart_daemons(cluster, [process])
            wait_until(is_ready, TIMEOUT_S, f"the return of {process.name}")
            if is_upgrade and process.name == "scheduler1":
                alternate_releases(cluster, client, process.name)


def restart_agents(cluster, client):
    def are_drained(names):
        return all(node.state == "drained" for node in client.list_nodes() if node.name in names)

    agents = list_daemons(cluster, "node")
    for index in range(0, len(agents), AGENT_GROUP_SIZE):
        group = agents[index : index + AGENT_GROUP_SIZE]
        names = [process.name for process in group]
        client.drain_nodes(names)
        wait_until(lambda names=names: are_drained(names), TIMEOUT_S, f"the drain of {names}")
        restart_daemons(cluster, group)
        wait_until(lambda names=names: are_drained(names), TIMEOUT_S, f"the return of {names}")
        client.resume_nodes(names)


@contextlib.contextmanager
def run_load_of_build(python_path, config_path, evidence_directory):
    command = [python_path, "-P", load.__file__, config_path, evidence_directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == load.READY_LINE
        yield
        print(process.communicate()[0])
    assert process.returncode == 0


@pytest.fixture(params=RELEASE_COMMITS)
def old_build(request, tmp_path):
    """A virtual environment with an earlier release."""
    directory = tmp_path / "old-build"
    subprocess.run([sys.executable, "-m", "venv", directory], check=True)
    requirement = f"git+file://{ROOT}@{RELEASE_COMMITS[request.param]}"
    command = [directory / "bin/pip", "install", "-q", "--constraint", ROOT / "constraints.txt", requirement]
    subprocess.run(command, check=True)
    return str(directory)


@pytest.mark.timeout(900)
def test_rolling_upgrade_loses_no_task(tmp_path, old_build):
    """Clients are upgraded last, so the load comes from the old release's SDK throughout."""
    old_python_path = Path(old_build, "bin", "python")
    with LocalCluster(tmp_path / "cluster") as cluster:
        options = ["--nodes", NODE_COUNT, "--slots", 3, "--state-dir", cluster.state_directory]
        run_build(old_python_path, "local", "up", *options)
        with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
            with run_load_of_build(old_python_path, cluster.client_config_path, tmp_path / "evidence"):
                run_build(sys.executable, "site", "mark-directories", "--config", cluster.site_config_path)
                restart_cluster(cluster, client, is_upgrade=True)
                for process in cluster.list_processes():
                    assert old_build not in Path(f"/proc/{process.pid}/cmdline").read_text()
                assert client.get_usage().users[0].node_s > 0

            pilot = client.list_pilots()[0].name
            [(task_id, _)] = client.submit_tasks(pilot, [TaskSpec(command=("true",))]).id_ranges
            client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S)
            assert client.get_task(pilot, task_id).state == "succeeded"
            request = client.request_urgent(["true"], nodes=NODE_COUNT, deadline_s=60, walltime_s=60)
            assert client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"


@pytest.mark.cores(4)
@pytest.mark.timeout(900)
def test_rolling_upgrade_keeps_runs_loans_reservations_and_tokens(tmp_path, old_build, patch_daemons):
    """Each upgraded replica has the child processes that it starts on a large site."""
    old_python_path = Path(old_build, "bin", "python")
    with LocalCluster(tmp_path / "cluster") as cluster:
        options = ["--nodes", open_work.NODE_COUNT, "--slots", 2, "--state-dir", cluster.state_directory]
        options += ["--set", "policy.urgent_headroom_nodes=0"]
        options += ["--set", f"policy.max_loan_s={open_work.MAX_LOAN_S}"]
        run_build(old_python_path, "local", "up", *options)
        command = [old_python_path, "-P", open_work.__file__, cluster.client_config_path, tmp_path]
        with (
            Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client,
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process,
        ):
            assert process.stdout.readline() == open_work.READY_LINE
            patch_daemons(
                "import sys",
                "if 'nodelease.local.launcher' in sys.orig_argv:",
                "    from nodelease.scheduler.api import frontend_pool",
                "    from nodelease.scheduler.service.gateways import pool",
                "    frontend_pool.compute_process_count = pool.compute_gateway_count = lambda *_: 1",
            )
            run_build(sys.executable, "site", "mark-directories", "--config", cluster.site_config_path)
            restart_head_machines(cluster, client, is_upgrade=True)
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == open_work.READY_LINE
            restart_agents(cluster, client)
            assert {node.version for node in client.list_nodes()} == {VERSION}
            for replica in list_daemons(cluster, "scheduler"):
                child_pids = list_child_pids(replica)
                command_lines = "".join(Path(f"/proc/{pid}/cmdline").read_text() for pid in child_pids)
                assert "api.process" in command_lines and "gateways" in command_lines, command_lines
            print(process.communicate("\n")[0])
        assert process.returncode == 0


@pytest.mark.timeout(900)
def test_rotation_of_all_certificates_has_no_downtime(start_cluster, tmp_path):
    cluster, site_directory = start_cluster(NODE_COUNT, 3), tmp_path / "site"
    cluster.stop()
    config_path, tls_directory = cluster.site_config_path, cluster.state_directory / "tls"

    def run_site(*arguments):
        assert run_command(["site", *map(str, arguments), "--site-dir", str(site_directory)]) == 0

    def distribute_bundles():
        for bundle in (site_directory / "bundles").iterdir():
            shutil.copytree(bundle, tls_directory, dirs_exist_ok=True)

    lines = config_path.read_text().splitlines(keepends=True)
    (tmp_path / "site.toml").write_text("".join(line for line in lines if "admin_token" not in line))
    run_site("init", "--config", tmp_path / "site.toml")
    run_site("enrol", f"node[0001-{NODE_COUNT:04}]")
    for daemon in cluster.read_topology().list_daemons("store", "service"):
        hosts = ["--host", daemon.host, "--host", "127.0.0.1"]
        run_site("enrol", daemon.name, "--role", daemon.kind, "--config", config_path, *hosts)
    distribute_bundles()
    cluster.create(cluster.state_directory)

    old_config_path, user_config_path = tmp_path / "old.toml", tmp_path / "user.toml"
    for path in (old_config_path, user_config_path):
        shutil.copy(site_directory / "ca.pem", path.with_suffix(".pem"))
        text = cluster.client_config_path.read_text()
        path.write_text(text.replace(str(tls_directory / "ca.pem"), str(path.with_suffix(".pem"))))
        run_site("rotate", "trust")  # So only the second file has both authorities.
    with run_load(user_config_path, tmp_path / "evidence") as workload:
        for stage in ("trust", "issue", "retire"):
            run_site("rotate", stage)
            distribute_bundles()
            restart_cluster(cluster, workload.client)
    with Client(old_config_path, timeout_s=5) as client, pytest.raises(NodeleaseError, match="certificate"):
        client.get_status()
