"""Unmodified MPI programs as the command of a run, on a real cluster."""

import fcntl
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.launch.support import (
    ENVIRONMENT,
    TIMEOUT_S,
    list_expected_lines,
    read_logs,
    run_request,
    select_world_lines,
    start_request,
)

REPORT_SCRIPT = """
import json, os
hosts = open(os.environ["NODELEASE_HOSTFILE"]).read().split()
report = dict(os.environ, cpus=sorted(os.sched_getaffinity(0)), hosts=hosts)
with open(f"rank{os.environ['NODELEASE_RANK']}.json", "w") as file:
    json.dump(report, file)
"""
END_TIMEOUT_S = 2.0
# Every process holds a shared lock on "alive", and rank 1 kills its program once it gets the lock on "crash".
CRASH_SCRIPT = """
trap '' TERM; exec 9< alive; flock -s 9
"$0" wait &
if [ $NODELEASE_RANK = 1 ]; then flock crash true; kill -9 $!; fi
wait $!
"""
# An exit code that arrives after the timeout is missing from the cause. test_world.py covers that.
LONG_EXIT_STATUS_TIMEOUT_SCRIPT = """
import sys
from msgspec.structs import replace
if "nodelease.local.launcher" in sys.orig_argv:  # It forks the agents.
    from nodelease.agent.runs.ranks import RankGroup
    program = "import runpy, nodelease.launch.world as world; world.EXIT_STATUS_TIMEOUT_S = 60; "
    program += "runpy.run_module('nodelease.launch', run_name='__main__')"
    def start_server(self, variables, original=RankGroup.start_server):
        original(self, variables)
        start = self.commands[-1]
        start.command = replace(start.command, argv=(sys.executable, "-c", program))
    RankGroup.start_server = start_server
"""


def test_request_forms_one_world(client, mpi, program):
    request, output = run_request(client, [program], 3, environment=mpi.environment)
    assert request.state == "succeeded", output
    assert sorted(output.splitlines()) == list_expected_lines(3, 1)


def test_job_forms_one_world_for_each_program_of_its_script(client, mpi, program):
    argv, environment = ["sh", "-c", '"$0" && "$0"', program], ENVIRONMENT | mpi.environment
    job = client.submit_job(argv, nodes=2, walltime_s=TIMEOUT_S, ranks_per_node=2, environment=environment)
    job = client.wait_for_job(job.id)
    output = "".join(client.read_job_logs(job.id, rank=index).decode() for index in range(2))
    assert job.state == "succeeded", output
    assert select_world_lines(output) == sorted(2 * list_expected_lines(2, 2))


def assert_failed_rank_is_named_first(client, mpi, program, action, cause):
    request, output = run_request(client, [program, action], 3, environment=mpi.environment)
    assert select_world_lines(output) == list_expected_lines(3, 1)
    assert request.state == "failed"
    assert request.reason.startswith(f"rank 1 on {request.nodes[1]}: {cause}")
    assert "timed_out" not in [rank.state for rank in request.ranks]


def test_aborted_rank_ends_the_world_and_is_named_first(client, mpi, program):
    assert_failed_rank_is_named_first(client, mpi, program, "abort", "MPI_Abort with code 7")


def test_crashed_rank_ends_the_world_and_is_named_first(start_cluster, mpi, program, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LONG_EXIT_STATUS_TIMEOUT_SCRIPT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.chdir(tmp_path)
    with Client(start_cluster(3, 1, replicas=1).client_config_path) as client:
        assert_failed_rank_is_named_first(client, mpi, program, "crash", "killed by signal 9")


def measure_world_end_s(client, mpi, program):
    """Return the time from the crash of one rank until no process of any rank is alive."""
    with open("alive", "w") as alive_file, open("crash", "w") as crash_file:
        fcntl.flock(crash_file, fcntl.LOCK_EX)
        request = start_request(client, ["sh", "-c", CRASH_SCRIPT, program], 4, environment=mpi.environment)
        wait_until(lambda: all("world" in log for log in read_logs(client, request)), TIMEOUT_S, "the world")
        with pytest.raises(BlockingIOError):
            fcntl.flock(alive_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        start_s = time.monotonic()
        fcntl.flock(crash_file, fcntl.LOCK_UN)
        fcntl.flock(alive_file, fcntl.LOCK_EX)
        duration_s = time.monotonic() - start_s
    assert client.wait_for_urgent(request.id).reason.startswith(f"rank 1 on {request.nodes[1]}: ")
    return duration_s


@pytest.mark.release
@pytest.mark.cores(4)
def test_world_ends_within_2_s_of_a_crash(client, mpi, program):
    assert measure_world_end_s(client, mpi, program) < END_TIMEOUT_S


@pytest.mark.parametrize("absent_rank", [0, 1])
def test_world_without_one_rank_is_an_error(client, mpi, program, absent_rank):
    argv = ["sh", "-c", f'[ $NODELEASE_RANK = {absent_rank} ] || "$0"', program]
    request, output = run_request(client, argv, 2, environment=mpi.environment)
    assert (request.state, select_world_lines(output)) == ("failed", [])
    assert request.nodes[absent_rank] in request.reason.partition(";")[0]
    assert "wait for it" in request.reason


def test_killed_step_server_ends_the_world(client, mpi, program):
    script = 'if [ $NODELEASE_RANK = 1 ]; then "$0" wait & until [ -e go ]; do sleep 0.1; done; '
    script += 'kill -9 $(grep -l "nodelease[.]launch.$" /proc/[0-9]*/cmdline -a | cut -d/ -f3); wait; '
    argv = ["sh", "-c", script + 'else exec "$0" wait; fi', program]
    request = start_request(client, argv, 2, environment=mpi.environment)
    wait_until(lambda: all("world" in log for log in read_logs(client, request)), TIMEOUT_S, "the world")
    Path("go").touch()
    request = client.wait_for_urgent(request.id)
    assert request.reason.startswith(f"the step server on {request.nodes[1]}: killed by signal 9")


def test_own_mpirun_on_each_node_still_works(client, mpi, program):
    environment = mpi.environment | {"OMPI_MCA_rmaps_base_oversubscribe": "1"}
    request, output = run_request(client, [mpi.launcher, "-n", "2", program], 2, environment=environment)
    assert request.state == "succeeded", output
    assert select_world_lines(output) == sorted(2 * list_expected_lines(1, 2))


def test_separate_worlds_on_request(client, mpi, program):
    request, output = run_request(
        client, [program], 2, environment=mpi.environment | {"NODELEASE_MPI": "none"}
    )
    assert (request.state, select_world_lines(output)) == ("succeeded", 2 * list_expected_lines(1, 1))


def test_ranks_get_their_variables_and_cores(client):
    request, output = run_request(client, [sys.executable, "-c", REPORT_SCRIPT], 2, ranks_per_node=2)
    assert request.state == "succeeded", output
    ranks = [json.loads(Path(f"rank{rank}.json").read_text()) for rank in range(4)]
    names = ("NODE", "RANK", "LOCAL_RANK", "NODE_RANK", "RANK_COUNT", "NODE_COUNT", "OWNER")
    assert [[rank[f"NODELEASE_{name}"] for name in names] for rank in ranks] == [
        [request.nodes[rank // 2], *map(str, (rank, rank % 2, rank // 2, 4, 2)), f"urgent:{request.id}"]
        for rank in range(4)
    ]
    assert len({(rank["MASTER_ADDR"], rank["MASTER_PORT"]) for rank in ranks}) == 1
    for rank in ranks:
        assert rank["hosts"] == [request.nodes[index // 2] for index in range(4)]
        assert (
            request.start_time + TIMEOUT_S - 2 <= int(rank["NODELEASE_END_TIME"]) <= time.time() + TIMEOUT_S
        )
    if len(cpus := sorted(os.sched_getaffinity(0))) > 1:
        assert sorted(ranks[0]["cpus"] + ranks[1]["cpus"]) == cpus


def test_plain_command_starts_no_other_process(client):
    _, output = run_request(client, ["sh", "-c", "sleep 0.5; cat /proc/[0-9]*/cmdline"], 2)
    assert "sleep 0.5" in output
    assert "nodelease.launch" not in output


@pytest.mark.usefixtures("program")  # It skips the test without a compiler.
def test_step_server_of_an_mpi_program_starts_before_its_first_connection(client, mpi, tmp_path):
    """The program calls no MPI function. It ends when it sees the server in its PID namespace."""
    command = "until grep -qs 'nodelease[.]launch' /proc/[0-9]*/cmdline; do sleep 0.01; done"
    (source_path := tmp_path / "idle.c").write_text(
        "#include <mpi.h>\n#include <stdlib.h>\n"
        f'int main(int argc, char **argv) {{ return argc > 1 ? MPI_Init(0, 0) : system("{command}") != 0; }}'
    )
    subprocess.run([mpi.compiler[0], source_path, "-o", tmp_path / "idle", *mpi.compiler[1:]], check=True)
    assert run_request(client, ["./idle"], 2)[0].state == "succeeded"


def test_independent_ranks_go_on_after_a_failure(client):
    script = "[ $NODELEASE_RANK = 2 ] && exit 3; sleep 1; echo finished"
    request, output = run_request(client, ["sh", "-c", script], 2, ranks_per_node=2)
    assert output.split() == 3 * ["finished"]
    assert [rank.exit_code for rank in request.ranks] == [0, 3]
    assert request.reason.startswith(f"rank 2 on {request.nodes[1]}: exit code 3")


def test_ranks_that_exit_after_their_notice_succeed(client):
    script = "trap 'echo saved; exit 0' USR1; while :; do sleep 0.1; done"
    options = {"walltime_s": 60, "signal_number": 10, "notice_s": 57, "ranks_per_node": 2}
    options["signal_target"] = "main"
    request, output = run_request(client, ["sh", "-c", script], 2, **options)
    assert (request.state, output.count("saved")) == ("succeeded", 4)
