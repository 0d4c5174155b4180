"""The init creates the result directory of an attempt."""

import asyncio
import os
import stat

import pytest

from nodelease.protocol.attempts import ResultTarget
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.message import Command
from nodelease.results.attempt_directory import prepare_attempt
from nodelease.results.directories import STAGING_VARIABLE, wrap_command
from tests.agent.harness import open_site


def create_directory(path, *, umask=0o022):
    environment = {
        "NODELEASE_TASK_ID": "9",
        "NODELEASE_ATTEMPT": "2",
        STAGING_VARIABLE: f"{path}/.attempts-p",
    }
    command = Command(("true",), "/", environment, inheritance=Inheritance(umask))
    assert prepare_attempt(command, ResultTarget(4, False, "-p-a-epoch7"), "p-a", lambda: False) is None
    return path / ".attempts-p/9.2"


@pytest.mark.parametrize("umask", [0o002, 0o077])
def test_new_directories_have_the_umask_of_the_task(tmp_path, umask):
    path = create_directory(tmp_path / "out", umask=umask)
    assert {stat.S_IMODE(each.stat().st_mode) for each in (path, *path.parents[:2])} == {0o777 & ~umask}


def test_directory_of_a_withdrawn_attempt_is_emptied(tmp_path):
    (create_directory(tmp_path) / "partial").touch()
    assert not os.listdir(create_directory(tmp_path))


def test_directory_that_cannot_be_created_is_an_error_of_the_node():
    async def run_task():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            environment = {STAGING_VARIABLE: "/dev/null/out/.attempts-p"}
            target = ResultTarget(1, False, "-epoch1")
            pilot.launch(1, wrap_command(("true",)), environment=environment, result_target=target)
            outcome = await pilot.receive_outcome(1)
            assert "cannot create the result directory" in outcome.node_error

    asyncio.run(run_task())
