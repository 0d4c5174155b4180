"""Nothing that nodelease puts between a user and a command changes the environment."""

import os
from pathlib import Path

import pytest

from nodelease import TaskSpec
from tests.launch.support import NODELEASE, TIMEOUT_S, run_request

# dash drops both, because their names are no identifiers.
VARIABLES = {"BASH_FUNC_module%%": '() {  echo "loaded $2"\n}', "fit.release": "2"}
SCRIPT = "module load fit; printenv fit.release"
EXPECTED_OUTPUT = "loaded fit\n2\n"


@pytest.fixture(autouse=True)
def export_variables(monkeypatch):
    for name, value in VARIABLES.items():
        monkeypatch.setenv(name, value)


LAUNCHERS = {
    "rank": ("bash", "-c", SCRIPT),
    "step": (NODELEASE, "exec", "--", "bash", "-c", SCRIPT),
    "remote_shell": ("bash", "-c", f'"$NODELEASE_RSH" "$(cat "$NODELEASE_HOSTFILE")" "{SCRIPT}"'),
}


@pytest.mark.parametrize("argv", LAUNCHERS.values(), ids=LAUNCHERS)
def test_command_of_a_run_gets_the_variables(client, argv):
    assert run_request(client, argv, 1, is_once=True)[1] == EXPECTED_OUTPUT


def test_ranks_of_mpirun_get_the_variables_on_every_node(client, mpi):
    # Debian's mpirun is a binary. One that is a script of /bin/sh would drop them itself.
    argv = [mpi.launcher, "bash", "-c", f'{{ {SCRIPT}; }} > "$(mktemp -p .)"']
    request, output = run_request(client, argv, 3, is_once=True, environment=mpi.environment)
    assert request.state == "succeeded", output
    assert [Path(name).read_text() for name in os.listdir()] == [EXPECTED_OUTPUT] * 3


def test_task_with_a_result_directory_gets_the_variables(client, tmp_path):
    client.start_pilot("tomo", 1)
    client.submit_tasks("tomo", [TaskSpec(command=("bash", "-c", SCRIPT))], result_directory=tmp_path)
    client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S)
    assert client.read_task_logs("tomo", 1).decode() == EXPECTED_OUTPUT
    client.stop_pilot("tomo")
