"""The submitter's umask and environment, on a running cluster."""

import json
import os
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from nodelease import Client, Executor
from nodelease.local.cluster import LocalCluster

SUBMISSIONS = {
    "job": "job submit --nodes 1 --walltime 1m --wait",
    "urgent": "urgent request --nodes 1 --deadline 1m --walltime 1m --wait",
    "task": "task submit --pilot tomo --wait",
}
SECRET = uuid.uuid4().hex
VARIABLES = {
    "SECRET": SECRET,
    "LATIN_1": os.fsdecode(b"caf\xe9\n=x"),
    "OVERRIDDEN": "inherited",
    "NODELEASE_NODE": "login1",
    "NODELEASE_ARRAY_INDEX": "7",
    "CUDA_VISIBLE_DEVICES": "5",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    path, policy = tmp_path_factory.mktemp("cluster"), {"urgent_headroom_nodes": 0}
    with LocalCluster.create(path, 3, 2, replicas=1, policy=policy) as cluster:
        with Client(cluster.client_config_path) as client:
            client.start_pilot("tomo", 1)
        yield cluster


@pytest.fixture
def run_cli(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))

    def run(arguments, *command, exit_code=0, umask=0o022, **variables):
        argv = [sys.executable, "-m", "nodelease", "--json", *arguments.split(), *command]
        result = subprocess.run(argv, env=os.environ | variables, umask=umask, capture_output=True, text=True)
        assert result.returncode == exit_code, result
        return result.stdout

    return run


def read_variables(name):
    return dict(entry.split("=", 1) for entry in os.fsdecode(Path(name).read_bytes()).split("\0")[:-1])


@pytest.mark.parametrize("submission", SUBMISSIONS.values(), ids=SUBMISSIONS)
def test_command_inherits_the_umask_and_the_exported_variables(cluster, run_cli, submission):
    command = ("--", "sh", "-c", "env -0 > $0")
    output = run_cli(f"{submission} --env OVERRIDDEN=set", *command, "all", umask=0o077, **VARIABLES)
    variables = read_variables("all")
    assert variables["NODELEASE_NODE"].startswith("node")
    expected = [SECRET, VARIABLES["LATIN_1"], "set", variables["NODELEASE_NODE"], None, None]
    assert [variables.get(name) for name in VARIABLES] == expected
    assert Path("all").stat().st_mode & 0o777 == 0o600

    run_cli(f"{submission} --export LATIN_1,NODELEASE_NODE", *command, "named", umask=0o002, **VARIABLES)
    assert read_variables("named").keys() & VARIABLES.keys() == {"LATIN_1", "NODELEASE_NODE"}
    assert read_variables("named")["NODELEASE_NODE"].startswith("node")
    assert Path("named").stat().st_mode & 0o777 == 0o664

    noun, identifier = submission.split()[0], json.loads(output).get("id")
    views = ["events", f"{noun} show {identifier or '--pilot tomo 1'}"]
    logs = [path.read_text() for path in cluster.state_directory.rglob("*.log")]
    for text in (output, *map(run_cli, views), *logs):
        assert SECRET not in text and "inheritance" not in text


@pytest.mark.parametrize("submission", SUBMISSIONS.values(), ids=SUBMISSIONS)
def test_repeat_from_another_environment_is_the_same_submission(run_cli, submission):
    arguments = f"{submission} {'--key' if submission.startswith('task') else '--id'} once"
    for value, umask in (("first", 0o022), ("second", 0o077)):
        path = f"{os.environ['PATH']}:/{value}"
        run_cli(arguments, "--", "sh", "-c", "echo $VALUE >> result", umask=umask, VALUE=value, PATH=path)
    assert Path("result").read_text() == "first\n"


def test_executor_calls_inherit_unless_export_is_none(cluster, monkeypatch):
    monkeypatch.setenv("SECRET", SECRET)
    for export, expected in (("ALL", SECRET), ("none", None)):
        with Executor("tomo", cluster.client_config_path, export=export) as executor:
            assert executor.submit(os.getenv, "SECRET").result() == expected


def test_resubmitted_tasks_keep_their_own_environments(run_cli):
    script = "echo $VALUE >> result; [ -e fixed ]"
    for value in ("first", "second"):
        run_cli(SUBMISSIONS["task"], "--", "sh", "-c", script, exit_code=1, VALUE=value)
    Path("fixed").touch()
    run_cli("task resubmit --pilot tomo --wait", VALUE="third")
    assert sorted(Path("result").read_text().split()) == ["first", "first", "second", "second"]
