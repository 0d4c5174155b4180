import re
import shlex
import subprocess
import sys

import pytest
from aiohttp import web

from nodelease import InvalidInputError
from nodelease.api.endpoints import create_response
from nodelease.cli.main import NOUNS

URGENT_WITHOUT_DEADLINE = "urgent request --nodes 2 --walltime 5"
URGENT = f"{URGENT_WITHOUT_DEADLINE} --deadline 5"


@pytest.mark.parametrize(
    ("command_line", "expected_texts"),
    [
        ("pilto list", ["pilto", "pilot"]),
        ("pilot", ["Missing command"]),
        ("pilot start tomo", ["--nodes"]),
        ("pilot start tomo --nodes 0", ["--nodes", "0"]),
        ("pilot start tomo --nodes many", ["--nodes", "many"]),
        ("pilot start a/b --nodes 1", ["name='a/b'"]),
        ("pilot start tomo --nodes 1 --walltime 1:30", ["--walltime='1:30'", "ambiguous"]),
        ("pilot start tomo --nodes 1 --signal NOPE", ["--signal='NOPE'"]),
        ("pilot start tomo --nodes 1 --label gpu", ["--label='gpu'"]),
        ("pilot resize tomo", ["--nodes"]),
        ("task submit --pilot tomo", ["--file"]),
        ("task submit --pilot tomo --file missing.jsonl", ["missing.jsonl"]),
        ("task submit --pilot tomo --array 5-1 -- true", ["--array='5-1'"]),
        ("task submit --pilot tomo --estimate 0 -- true", ["--estimate=0"]),
        ("task submit --pilot ../x -- true", ["--pilot='../x'"]),
        ("task submit --pilot tomo python fit.py --retries 3", ["`python fit.py`", "then --"]),
        ("task list --pilot tomo --state done", ["--state", "done"]),
        ("task wait --pilot tomo --timeout soon", ["--timeout='soon'"]),
        ("task cancel --pilot tomo", ["--all"]),
        (URGENT, ["COMMAND"]),
        (f"{URGENT_WITHOUT_DEADLINE} --deadline 0 -- true", ["--deadline=0"]),
        (f"{URGENT_WITHOUT_DEADLINE} --deadline=-5 -- true", ["--deadline='-5'"]),
        (f"{URGENT} --grace nan -- true", ["--grace='nan'"]),
        (f"{URGENT} --id 'a b' -- true", ["id='a b'"]),
        (f"{URGENT} --node 3 -- true", ["--node"]),
        ("job submit --nodes 1 --walltime 1m --priority 9999999 -- true", ["--priority=9999999"]),
        ("node drain 'node[3-1]'", ["NODES='node[3-1]'"]),
        ("status --config missing.toml", ["missing.toml"]),
        ("token create alice --role root", ["--role", "root"]),
    ],
)
def test_bad_argument_has_exit_code_2_and_is_named(
    mock_api, run_json, monkeypatch, command_line, expected_texts
):
    monkeypatch.setenv("NODELEASE_CONFIG", str(mock_api.write_config(mock_api.reserve_closed_port())))
    error = run_json(*shlex.split(command_line), exit_code=2)
    assert error["error"] == "invalid_input"
    for text in expected_texts:
        assert text in error["message"]


@pytest.mark.parametrize(
    "command_line",
    ["--json --config {} node list", "node --config={} --json list", "node list --config {} --json"],
)
def test_shared_options_work_anywhere(mock_api, run_text, command_line):
    async def list_nodes(request):
        return create_response([])

    config_path = mock_api.write_config(mock_api.start_server(web.get("/v1/nodes", list_nodes)))
    assert run_text(*command_line.format(config_path).split()) == "[]\n"


def test_server_error_names_the_option(mock_api, run_json):
    async def reject(request):
        raise InvalidInputError("$min_nodes exceeds $nodes", min_nodes=3, nodes=2)

    config_path = mock_api.write_config(mock_api.start_server(web.post("/v1/pilots", reject)))
    error = run_json(
        "--config", config_path, "pilot", "start", "a", "--nodes=2", "--min-nodes=3", exit_code=2
    )
    assert error["message"] == "--min-nodes=3 exceeds --nodes=2"


def test_unavailable_request_has_exit_code_4(mock_api, run_json):
    config_path = mock_api.write_config(mock_api.start_frozen_server())
    arguments = [
        *URGENT_WITHOUT_DEADLINE.split(),
        "--deadline=0.3",
        "--config",
        config_path,
        "--",
        "echo",
        "--json",
    ]
    answer = run_json(*arguments, exit_code=4)
    assert (answer["status"], answer["argv"]) == ("unavailable", ["echo", "--json"])


def test_submission_without_an_answer_names_its_key(mock_api, run_json):
    config_path = mock_api.write_config(mock_api.reserve_closed_port())
    config_path.write_text(f"{config_path.read_text()}timeout_s = 0.1\n")
    error = run_json("--config", config_path, "task", "submit", "--pilot=p", "--", "true", exit_code=4)
    assert re.search(r"repeat only with --key='[0-9a-f]{32}'$", error["message"])


def test_wrong_token_has_exit_code_3(mock_api, run_json):
    config_path = mock_api.write_config(mock_api.start_server(), token="wrong")
    assert run_json("status", "--config", config_path, exit_code=3)["error"] == "unauthenticated"


@pytest.mark.parametrize("noun", NOUNS)
def test_every_noun_has_help(run_text, noun):
    assert f"nodelease {noun}" in run_text(noun, "--help")


def test_garbage_collector_is_enabled_while_a_command_runs():
    """The daemons start through the same entry point, and would leak without it."""
    program = (
        "import atexit, gc, runpy; atexit.register(lambda: print(gc.isenabled(), gc.get_freeze_count() > 0));"
        "runpy.run_module('nodelease', run_name='__main__')"
    )
    output = subprocess.check_output([sys.executable, "-c", program, "urgent", "list", "--help"], text=True)
    assert output.splitlines()[-1] == "True True"
