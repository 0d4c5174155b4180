"""`--mpi required`, the usage of ranks, and the filters of lists."""

import json
import subprocess
import sys

import pytest

from nodelease import TaskSpec
from nodelease.protocol.errors import InvalidInputError
from nodelease.verify.waiting import wait_until
from tests.launch.support import MPICH, NODELEASE, run_request, select_world_lines

# It uses 0.3 s of CPU time, and 100 MB for each unit of its rank.
WORK = (
    "import os, time\n"
    "data = b'x' * (100 * 2**20 * (1 + int(os.environ['NODELEASE_NODE_RANK'])))\n"
    "end_s = time.process_time() + 0.3\n"
    "while time.process_time() < end_s: pass\n"
    "print(os.environ['NODELEASE_NODE_RANK'], time.process_time())\n"
)


def test_separate_worlds_fail_only_if_mpi_is_required(client, shared_directory):
    program = MPICH.build_program(shared_directory)
    request, output = run_request(client, ["env", "-i", program], 2)
    assert (request.state, select_world_lines(output)) == ("succeeded", ["world 0 1 1 0"] * 2)
    request, _ = run_request(client, ["env", "-i", program], 2, mpi="required")
    assert request.state == "failed" and "without joining the required MPI world" in request.reason
    for argv, node_count in (([program], 2), (["env", "-i", program], 1)):
        assert run_request(client, argv, node_count, mpi="required")[0].state == "succeeded"


def test_first_exit_outside_the_world_ends_the_other_ranks(client):
    request, _ = run_request(client, ["sh", "-c", "sleep $((600 * NODELEASE_RANK))"], 2, mpi="required")
    assert (request.state, request.ranks[1].state) == ("failed", "killed")


@pytest.mark.parametrize("is_once", [False, True])
def test_each_node_reports_the_usage_of_its_ranks_and_steps(client, is_once):
    argv = [*([NODELEASE, "exec", "--"] if is_once else []), sys.executable, "-Sc", WORK]
    request, output = run_request(client, argv, 2, ranks_per_node=2, is_once=is_once)
    for rank in request.ranks:
        own_time_s = sum(float(line[2:]) for line in output.splitlines() if line.startswith(f"{rank.rank} "))
        client_time_s = 5 * (is_once and rank.rank == 0)
        assert 0.6 <= own_time_s - 0.01 <= rank.cpu_time_s <= own_time_s + 0.3 + client_time_s
        assert 0 <= rank.peak_memory_mb - 100 * (1 + rank.rank) < 40
        assert rank.peak_memory_mb % 10 == 0  # So that the leader can fold the reports of many nodes.
    text = subprocess.check_output([NODELEASE, "urgent", "show", request.id], text=True)
    assert f"MB in one process on {request.nodes[1]}" in text and "CPU time" in text


def test_lists_select_by_state_user_and_time(client):
    jobs = [client.submit_job(["sh", "-c", f"exit {code}"], nodes=1, walltime_s=60) for code in (0, 1, 0)]
    first, failed, last = (client.wait_for_job(job.id) for job in jobs)
    array = client.submit_job(["sleep", "600"], nodes=1, walltime_s=600, array="1-2%1")
    wait_until(lambda: client.get_job(array.id).state == "running", 60, "the array")

    def list_ids(*arguments):
        output = subprocess.check_output([NODELEASE, "job", "list", "--json", *arguments])
        return [job["id"] for job in json.loads(output)]

    assert list_ids("--state=Failed", "--state=queued") == [failed.id, f"{array.id}_2"]
    assert list_ids("--state=succeeded", f"--since={failed.submit_time}", f"--user={first.user}") == [last.id]
    assert [job.id for job in client.list_jobs(until=failed.submit_time)] == [first.id]
    assert client.list_jobs(user="other") == client.list_urgent(states=["refused"]) == []
    with pytest.raises(InvalidInputError, match="other than queued"):
        client.list_urgent(states=["done"])
    client.cancel_job(array.id)


def test_container_needs_the_command_of_the_site(client):
    client.start_pilot("idle", nodes=1)
    with pytest.raises(InvalidInputError, match=r"tasks\[1\].container='x.sif' needs \[container\] command"):
        client.submit_tasks("idle", [["true"], TaskSpec(command=("true",), container="x.sif")])
    with pytest.raises(InvalidInputError, match=r"needs \[container\] command"):
        client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=60, container="x.sif")
    client.stop_pilot("idle")
