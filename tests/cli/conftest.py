import json

import pytest

from nodelease.cli.main import run_command
from tests.mock_api import mock_api

__all__ = ["mock_api"]


@pytest.fixture
def run_json(capfd):
    """Return a function that runs a command with --json, checks its exit code and returns its value."""

    def run(*arguments, exit_code=0):
        capfd.readouterr()
        actual_exit_code = run_command(["--json", *map(str, arguments)])
        value = json.loads(capfd.readouterr().out)
        assert actual_exit_code == exit_code, value
        return value

    return run


@pytest.fixture
def run_text(capfd):
    def run(*arguments, exit_code=0):
        capfd.readouterr()
        actual_exit_code = run_command(list(map(str, arguments)))
        output = capfd.readouterr()
        assert actual_exit_code == exit_code, output
        return output.out

    return run
