"""From the etcd that nodelease 0.3.1 installed to the present default."""

import asyncio

import pytest

from nodelease.store.binary import ETCD_VARIABLE
from nodelease.store.installation import install_from_conda_forge
from nodelease.store.status import get_store_status
from nodelease.store.versions import read_etcd_version
from tests.store.test_start_gate import assert_key_count, write_keys


@pytest.mark.parametrize("restart_groups", [("a", "b", "c"), ("abc",)], ids=["rolling", "all_at_once"])
def test_data_of_the_former_default_opens(start_store, monkeypatch, tmp_path, restart_groups):
    install_from_conda_forge(tmp_path / "former")
    with monkeypatch.context() as patch:
        patch.setenv(ETCD_VARIABLE, str(tmp_path / "former/bin/etcd"))
        assert read_etcd_version() == "3.4.16"
        store = start_store()
        asyncio.run(write_keys(store, 0, 10))
        store.kill_members("c")
        store.erase_disk("c")
        store.start_members("c")  # 3.4.16 records a learner's promotion incompletely.
        asyncio.run(assert_key_count(store, 10))
    for index, names in enumerate(restart_groups, start=1):
        store.kill_members(*names)
        store.start_members(*names)
        asyncio.run(store.wait_for_members())
        asyncio.run(write_keys(store, 10 * index, 10 * index + 10))
        asyncio.run(assert_key_count(store, 10 * index + 10))
        members = asyncio.run(get_store_status(store.config, "a", compares_hashes=True)).members
        assert [member.errors for member in members] == [[]] * 3
    assert {member.version for member in members} == {read_etcd_version()}
    store.kill_members("a")
    asyncio.run(write_keys(store, 100, 101))  # It requires the vote of the former learner.
