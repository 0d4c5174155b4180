"""The upgrade of etcd in docs/store.md."""

import asyncio
import os
import shutil
import signal
import subprocess

import pytest

from nodelease.config import load_site_config
from nodelease.store.binary import ETCD_VARIABLE, find_etcd
from nodelease.store.installation import install_from_conda_forge
from nodelease.store.status import get_store_status
from nodelease.verify.waiting import wait_until
from tests.operations.test_rolling_restart import NODE_COUNT, TIMEOUT_S, restart_daemons, run_load
from tests.store.harness import StoreCluster
from tests.store.test_backup import restore_members
from tests.store.test_start_gate import count_keys, write_keys


@pytest.fixture
def etcd_paths(tmp_path):
    """The former default, the present one, and the newer programs in NODELEASE_ETCD_RELEASES."""
    install_from_conda_forge(tmp_path / "former")
    newer_paths = os.environ.get("NODELEASE_ETCD_RELEASES", "").split()
    return [str(tmp_path / "former/bin/etcd"), str(find_etcd()), *newer_paths]


@pytest.mark.timeout(900)
def test_rolling_upgrade_of_etcd_loses_no_task(start_cluster, monkeypatch, etcd_paths, tmp_path):
    monkeypatch.setenv(ETCD_VARIABLE, etcd_paths[0])
    cluster = start_cluster(NODE_COUNT, 3)
    config = load_site_config(cluster.site_config_path)

    def list_members():
        return [process for process in cluster.list_processes() if process.role == "store"]

    def get_versions():
        members = asyncio.run(get_store_status(config, config.store[0].name)).members
        is_healthy = sorted(member.state for member in members) == ["follower", "follower", "leader"]
        return is_healthy and {member.version for member in members}

    def replace_disk(member):
        """The member rejoins as a learner, and the next release must read its promotion."""
        os.kill(member.pid, signal.SIGKILL)
        wait_until(lambda: member not in list_members(), TIMEOUT_S, f"the exit of {member.name}")
        shutil.rmtree(cluster.state_directory / "data" / member.name)
        cluster.start_processes([member.name])
        wait_until(
            lambda: os.path.samefile(f"/proc/{find_pid(member.name)}/exe", os.environ[ETCD_VARIABLE]),
            TIMEOUT_S,
            f"the promotion of {member.name}",
        )
        wait_until(get_versions, TIMEOUT_S, f"the return of {member.name}")

    def find_pid(name):
        return next(member.pid for member in list_members() if member.name == name)

    with run_load(cluster.client_config_path, tmp_path / "evidence"):
        replace_disk(list_members()[0])
        for index, path in enumerate(etcd_paths[1:], start=1):
            monkeypatch.setenv(ETCD_VARIABLE, path)
            for member in list_members():
                restart_daemons(cluster, [member])
                versions = wait_until(get_versions, TIMEOUT_S, f"the return of {member.name}")
            assert versions == {subprocess.check_output([path, "--version"], text=True).split()[2]}
            replace_disk(list_members()[index % 3])


def test_newest_release_restores_a_backup_of_the_oldest(monkeypatch, etcd_paths, tmp_path, request):
    monkeypatch.setenv(ETCD_VARIABLE, etcd_paths[0])
    store, backup_path = StoreCluster(tmp_path), tmp_path / "store.db"
    request.addfinalizer(store.close)
    store.start_members(*store.names, is_new_cluster=True)
    asyncio.run(store.wait_for_members())
    asyncio.run(write_keys(store, 0, 50))
    assert store.run_command("backup", backup_path, "--config", store.config_path).returncode == 0
    monkeypatch.setenv(ETCD_VARIABLE, etcd_paths[-1])
    assert restore_members(store, backup_path) == {1}
    asyncio.run(store.wait_for_members())
    assert asyncio.run(count_keys(store)) == 50
