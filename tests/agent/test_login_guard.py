"""Whose processes a dedicated node kills. The accounts are a model, and no process is signalled."""

import asyncio
import pwd
from types import SimpleNamespace

import pytest

from nodelease.agent.site import logins
from nodelease.config import NodeSettings
from tests.agent.harness import wait_until

NAMELESS_USER_ID = 65532


@pytest.fixture
def node(monkeypatch, tmp_path):
    """It runs a process of `NAMELESS_USER_ID`, as of a container."""

    async def record_kill(user_id):
        node.killed_user_ids.add(user_id)

    node = SimpleNamespace(user_ids={}, killed_user_ids=set(), allowed_path=tmp_path / "allowed-users")
    monkeypatch.setattr(logins, "LOGIN_DIRECTORY", tmp_path)
    monkeypatch.setattr(logins, "_kill_user_processes", record_kill)
    monkeypatch.setattr(logins, "_read_status", lambda _: {b"Uid": [b"%d" % NAMELESS_USER_ID] * 4})
    monkeypatch.setattr(pwd, "getpwnam", lambda user: SimpleNamespace(pw_uid=node.user_ids[user]))
    monkeypatch.setattr(pwd, "getpwuid", {}.__getitem__)
    return node


async def admit_owner(node, user_id):
    node.user_ids["owner"] = user_id
    (guard := logins.LoginGuard(NodeSettings())).admit_user("owner")
    await wait_until(lambda: "owner" in node.allowed_path.read_text().split())
    return guard


@pytest.mark.parametrize("user_id", [61000, 62000, 65533, 70000])
def test_processes_of_any_ordinary_user_id_are_killed(node, user_id):
    async def run_test():
        await (await admit_owner(node, user_id)).wait_for_sweep(pytest.fail)

    asyncio.run(run_test())
    assert node.killed_user_ids == {user_id}


def test_successor_kills_the_processes_of_the_former_owner_during_an_outage_of_lookups(node):
    async def run_test():
        await admit_owner(node, 47102)
        node.user_ids.clear()
        await logins.LoginGuard(NodeSettings()).wait_for_sweep(pytest.fail)

    asyncio.run(run_test())
    assert node.killed_user_ids == {47102}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_owner_without_an_account_is_not_taken_for_a_nameless_user_id(node, is_restarted):
    async def run_test():
        (guard := logins.LoginGuard(NodeSettings())).admit_user("missing")
        await asyncio.sleep(0)
        await (logins.LoginGuard(NodeSettings()) if is_restarted else guard).wait_for_sweep(pytest.fail)

    asyncio.run(run_test())
    assert not node.killed_user_ids
