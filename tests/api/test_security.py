"""Revoked tokens, and values that would run as code."""

import asyncio
import json
import shlex
import time
from unittest.mock import AsyncMock

import pytest

from nodelease import UnauthenticatedError, UnavailableError
from nodelease.api.authentication import Authenticator
from nodelease.client.task_template import _list_scripts
from nodelease.protocol.tokens import TokenSpec, hash_token
from tests.mock_api import MemoryStore
from tests.scheduler.harness import Cluster


def test_revocation_reaches_a_server_that_gets_no_call_before_an_outage():
    async def run_test():
        config, store = Cluster(1).config, MemoryStore()
        issuer, server = Authenticator(config, store), Authenticator(config, store)
        token = await issuer.create_token(TokenSpec(sha256=hash_token("secret"), user="u", role="user"))
        await server.authenticate("secret")
        await issuer.revoke_token(token.id)
        await asyncio.sleep(5)
        store.get = AsyncMock(side_effect=UnavailableError("no quorum"))
        with pytest.raises((UnauthenticatedError, UnavailableError)):
            await server.authenticate("secret")

    asyncio.run(run_test())


def test_server_that_is_cut_off_from_the_store_accepts_no_revoked_token():
    async def run_test():
        config, store = Cluster(1).config, MemoryStore()
        issuer, server = Authenticator(config, store), Authenticator(config, store)
        token = await issuer.create_token(TokenSpec(sha256=hash_token("secret"), user="u", role="user"))
        await server.authenticate("secret")
        store.get = lambda _: asyncio.Event().wait()
        await issuer.revoke_token(token.id)
        await asyncio.sleep(5)
        with pytest.raises(UnavailableError):
            await server.authenticate("secret")

    asyncio.run(run_test())


@pytest.mark.parametrize(
    "prefix",
    ["bash -ce", "bash -Eeuc", "sh -c -e", "sh -c --", "bash -eo pipefail -c", "python -W error -Ic"],
)
def test_script_is_found_after_any_options(prefix):
    assert _list_scripts([*shlex.split(prefix), "echo {}", "{}"]) == ["echo {}"]


@pytest.mark.parametrize("prefix", ["python fit.py -c", "python -m fit -c", "bash -e fit.sh -c"])
def test_option_of_a_program_is_no_script(prefix):
    assert _list_scripts([*shlex.split(prefix), "configs/{}.yaml"]) == []


def test_token_of_an_earlier_release_is_limited():
    store = MemoryStore()
    token = {"id": "a", "user": "u", "role": "urgent", "urgent_node_quota": None, "create_time": time.time()}
    store.records[f"tokens/{hash_token('secret')}"] = json.dumps({"version": 1, "token": token}).encode()
    principal = asyncio.run(Authenticator(Cluster(1).config, store).authenticate("secret"))
    assert principal.has_default_quota and principal.expiry_time is not None
