"""Steps and MPI launchers with unusual callers, input and output, on a real cluster."""

import json
import os
import shlex
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from nodelease.verify.waiting import start_thread
from tests.launch.support import (
    ENVIRONMENT,
    NODELEASE,
    OPEN_MPI,
    TIMEOUT_S,
    list_expected_lines,
    run_request,
    select_world_lines,
    start_request,
)
from tests.launch.test_steps import WAIT_SCRIPT, run_cli, wait_for_file

SUBMITTER_SOURCE = """
#include <mpi.h>
#include <stdlib.h>
int main(int argc, char **argv) { return MPI_Init(&argc, &argv) || system(argv[1]) || MPI_Finalize(); }
"""
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")


def start_waiting_request(client, node_count, **options):
    return start_request(client, ["sh", "-c", WAIT_SCRIPT], node_count, walltime_s=10 * TIMEOUT_S, **options)


def test_step_with_json_output_gets_its_input(client):
    request = start_waiting_request(client, 1)
    process = run_cli("--json", "urgent", "exec", request.id, "--", "cat", input=b"hello\n")
    assert json.loads(process.stdout)["stdout"] == "hello\n"


def test_lines_of_several_ranks_stay_whole(client):
    request = start_waiting_request(client, 2)
    lines = [f"row{index:07d}" for index in range(1_000_000)]
    Path("rows.txt").write_text("\n".join(lines) + "\n")
    result = client.run_step(client.get_urgent_access(request.id), ["cat", "rows.txt"], all_nodes=True)
    counts = Counter(result.stdout.decode().splitlines())
    counts.subtract(lines * 2)
    assert (result.exit_code, +counts, -counts) == (0, {}, {})


@requires_root
def test_step_from_outside_gets_a_signal_from_process_1(client):
    script = """
        "$@" -- sh -c 'touch started; exec sleep 30' &
        until test -e started; do sleep 0.05; done
        kill $!; wait $!
    """
    step_argv = [NODELEASE, "urgent", "exec", start_waiting_request(client, 1).id]
    argv = ["unshare", "--pid", "--fork", "--kill-child", "sh", "-c", script, "sh", *step_argv]
    assert subprocess.run(argv).returncode == 143


def test_step_from_outside_does_not_outlast_the_command_of_a_once_run(client):
    request = start_waiting_request(client, 2, is_once=True)
    access = client.get_urgent_access(request.id)
    start_thread(lambda: client.run_step(access, ["sh", "-c", "touch started; exec sleep 6000"]))
    wait_for_file("started")
    Path("stop").touch()
    request = client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S)
    assert (request.state, request.ranks[0].exit_code) == ("succeeded", 0)


@pytest.mark.parametrize("caller", ["step", "other_run"])
def test_nested_step_from_outside_does_not_hold_a_finished_node(client, caller):
    request = start_waiting_request(client, 1)
    exec_argv = [NODELEASE, "urgent", "exec", request.id, "--"]
    step_argv = ["sh", "-c", "touch started; exec sleep 6000"]
    if caller == "step":
        argv = [*exec_argv, NODELEASE, "exec", "--", *step_argv]
    else:
        options = ["--nodes=1", f"--deadline={TIMEOUT_S}s", "--walltime=1h", "--wait"]
        argv = [NODELEASE, "urgent", "request", *options, "--", *exec_argv, *step_argv]
    with subprocess.Popen(argv, stdin=subprocess.DEVNULL) as process:
        try:
            wait_for_file("started")
            Path("stop").touch()
            assert client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"
        finally:
            process.kill()


@pytest.mark.parametrize("ranks_per_node", [1, 2])
def test_open_mpi_starts_the_ranks_per_node_of_the_run(client, ranks_per_node):
    argv = [OPEN_MPI.launcher, "printenv", "OMPI_COMM_WORLD_SIZE"]
    # The default is a slot for each core, so every host appears to have 4.
    environment = {"HWLOC_SYNTHETIC": "package:1 core:4 pu:1"}
    _, output = run_request(
        client, argv, 2, is_once=True, ranks_per_node=ranks_per_node, environment=environment
    )
    assert output.split() == [str(2 * ranks_per_node)] * 2 * ranks_per_node


def test_job_of_a_submitter_that_has_called_mpi_init_forms_a_world(client, shared_directory):
    Path("submitter.c").write_text(SUBMITTER_SOURCE)
    subprocess.run([*OPEN_MPI.compiler, "submitter.c", "-o", "submitter"], check=True)
    argv = [NODELEASE, "job", "submit", "--id=world", "--nodes=2", f"--walltime={TIMEOUT_S}s", "--"]
    argv.append(OPEN_MPI.build_program(shared_directory))
    subprocess.run(["./submitter", shlex.join(argv)], env=os.environ | ENVIRONMENT, check=True)
    assert client.wait_for_job("world", timeout_s=2 * TIMEOUT_S).state == "succeeded"
    output = b"".join(client.read_job_logs("world", rank=rank) for rank in range(2))
    assert select_world_lines(output.decode()) == list_expected_lines(2, 1)


@requires_root
def test_remote_shell_reads_the_variables_of_its_parent_without_a_private_proc():
    program = """
from nodelease.launch.remote_shell import _read_parent_variables
print(_read_parent_variables()[b"MODE"].decode())
"""
    script = 'env -u MODE "$0" -c "$1"; true'
    argv = ["unshare", "--pid", "--fork", "env", "MODE=exact", "sh", "-c", script, sys.executable, program]
    assert subprocess.run(argv, stdout=subprocess.PIPE, text=True).stdout == "exact\n"
