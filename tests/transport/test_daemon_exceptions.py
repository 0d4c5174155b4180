"""Which exceptions outside its main task end a daemon."""

import asyncio
import os
import subprocess
import sys
from unittest.mock import Mock

import pytest

from nodelease.pilot.task_routes import TaskRoutes
from nodelease.protocol.errors import NotFoundError

PROGRAM = """
import asyncio, json
from nodelease.daemon import run_daemon
from nodelease.protocol.errors import UnavailableError

def raise_error(error):
    raise error

async def fail_task():
    raise KeyError

async def serve():
    call_soon = asyncio.get_running_loop().call_soon
    {statement}
    await asyncio.sleep(0.01)
    print("served")

run_daemon(serve)
"""
CASES = {  # Test ID: (statement, is_fatal)
    "callback": ("call_soon(raise_error, KeyError())", True),
    "task": ("asyncio.create_task(fail_task())", True),
    "socket": ("call_soon(raise_error, ConnectionResetError())", False),
    "expected": ("call_soon(raise_error, UnavailableError('no quorum'))", False),
    "parser_of_a_library": ("call_soon(json.loads, '[')", False),
}


@pytest.mark.parametrize(("statement", "is_fatal"), CASES.values(), ids=CASES)
def test_only_a_defect_ends_the_daemon(statement, is_fatal):
    argv = [sys.executable, "-c", PROGRAM.format(statement=statement)]
    result = subprocess.run(argv, capture_output=True, text=True, timeout=60, check=False)
    assert (result.returncode, result.stdout) == ((os.EX_SOFTWARE, "") if is_fatal else (0, "served\n"))
    assert "Traceback" in result.stderr


@pytest.mark.parametrize(
    ("method", "error", "is_fatal"),
    [("POST", KeyError(), True), ("POST", NotFoundError("task"), False), ("GET", KeyError(), False)],
)
def test_only_a_failed_change_of_a_pilots_queue_reaches_the_exception_handler(method, error, is_fatal):
    async def raise_error(_) -> None:
        raise error

    async def run():
        asyncio.get_running_loop().set_exception_handler(handle_exception := Mock())
        with pytest.raises(type(error)):
            await TaskRoutes(Mock(), Mock())._create_route(method, "", raise_error).function(Mock())
        return handle_exception.called

    assert asyncio.run(run()) == is_fatal
