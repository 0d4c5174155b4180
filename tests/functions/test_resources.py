"""Commands get thread counts for their slots, and their submitter's soft limits."""

import os
import resource
import shlex
import subprocess
import sys

import pytest

from nodelease import Client, Executor, TaskSpec
from nodelease.client.config import CONFIG_VARIABLE
from nodelease.protocol.inheritance import LIMITS_VARIABLE, Inheritance, pack_variables
from tests.gpu_pilot import TIMEOUT_S, open_gpu_pilot

CLI = f"{shlex.quote(sys.executable)} -m nodelease"
PRINT_THREADS = "echo $NODELEASE_SLOTS ${OMP_NUM_THREADS:--} ${NUMBA_NUM_THREADS:--}"
PRINT_LIMITS = f"echo limits $(ulimit -Ss) $(ulimit -Sn) $(ulimit -Sc) ${{{LIMITS_VARIABLE}:--}}"


@pytest.fixture(scope="module")
def config_path(start_module_cluster):
    with open_gpu_pilot(start_module_cluster, "p", slots=64) as path, Client(path) as client:
        yield path, client


@pytest.fixture
def client(config_path, tmp_path, monkeypatch):
    monkeypatch.setenv(CONFIG_VARIABLE, str(config_path[0]))
    monkeypatch.chdir(tmp_path)
    for name in [name for name in os.environ if name.endswith("_THREADS")]:
        monkeypatch.delenv(name)
    return config_path[1]


def run_task(client, script, export="ALL", **fields):
    spec = TaskSpec(command=("bash", "-c", script), **fields)
    ((task_id, _),) = client.submit_tasks("p", [spec], export=export).id_ranges
    assert client.wait_for_tasks("p", [task_id], timeout_s=TIMEOUT_S).counts["succeeded"] == 1
    return client.read_task_logs("p", task_id).decode().split()


def test_thread_counts_are_the_share_of_the_cores(client):
    core_count = run_task(client, "OMP_NUM_THREADS= nproc")[0]
    assert run_task(client, PRINT_THREADS) == ["1", "1", "1"]
    assert run_task(client, PRINT_THREADS, slots=64) == ["64", core_count, core_count]
    with Executor("p") as executor:
        assert executor.submit(os.getenv, "OMP_NUM_THREADS").result(TIMEOUT_S) == "1"


def test_thread_count_of_the_user_is_kept(client, monkeypatch):
    assert run_task(client, PRINT_THREADS, environment={"OMP_NUM_THREADS": "5"}) == ["1", "5", "-"]
    assert run_task(client, PRINT_THREADS, environment={"NUMBA_NUM_THREADS": "5"}) == ["1", "1", "5"]
    monkeypatch.setenv("OMP_NUM_THREADS", "7")
    assert run_task(client, PRINT_THREADS) == ["1", "7", "-"]


def test_task_passes_only_a_changed_thread_count_to_what_it_submits(client):
    script = "from nodelease.client.inheritance import *; from nodelease.protocol.inheritance import *; "
    script += "print('OMP_NUM_THREADS' in unpack_variables(capture_inheritance('ALL')))"
    assert run_task(client, shlex.join([sys.executable, "-c", script])) == ["False"]
    assert run_task(client, "OMP_NUM_THREADS=77 " + shlex.join([sys.executable, "-c", script])) == ["True"]


RUN_OPTIONS = "--nodes 1 --walltime 2m --wait"
STEP_SCRIPT = shlex.quote(f"ulimit -Ss 4000; {CLI} exec -- bash -c {shlex.quote(PRINT_LIMITS)}")


@pytest.mark.parametrize(
    ("arguments", "expected_stack"),
    [
        (f"job submit {RUN_OPTIONS} -- bash -c {shlex.quote(PRINT_LIMITS)}", "3000"),
        (f"job submit {RUN_OPTIONS} --once -- bash -c {STEP_SCRIPT}", "4000"),
        (f"task submit --pilot p --export NONE --wait -- bash -c '{PRINT_LIMITS} > out'; cat out", "3000"),
    ],
    ids=["job", "step", "task"],
)
def test_command_has_the_soft_limits_of_its_submitter(client, arguments, expected_stack):
    script = f"ulimit -Ss 3000; ulimit -Sn 200; ulimit -Sc 0; {CLI} {arguments}"
    output = subprocess.check_output(["bash", "-c", script], text=True, timeout=TIMEOUT_S)
    assert f"limits {expected_stack} 200 0 -" in output


def test_script_without_exports_and_its_remote_shell_keep_the_limits(client, tmp_path):
    script = f"""#!/bin/bash
#SBATCH --time=2 --export=NONE
{PRINT_LIMITS}
ulimit -Ss 4000; umask 027
$NODELEASE_RSH $SLURMD_NODENAME 'echo remote $(ulimit -Ss) $(umask)'
"""
    (path := tmp_path / "job.sh").write_text(script)
    command = (
        f"ulimit -Ss 3000; ulimit -Sn 200; ulimit -Sc 0; {CLI} job submit --wait --batch-script -- {path}"
    )
    output = subprocess.check_output(["bash", "-c", command], text=True, timeout=TIMEOUT_S)
    assert "limits 3000 200 0 -" in output and "remote 4000 0027" in output


@pytest.mark.parametrize("value", ["nofile:-1,memlock:0,cpu:1", "nofile:999999999999,stack:x"])
def test_limits_stay_within_those_of_the_agent(client, value):
    script = "ulimit -Sn; ulimit -Sl; ulimit -St; ulimit -Ss"
    defaults = run_task(client, script, Inheritance())
    export = Inheritance(variables=pack_variables({LIMITS_VARIABLE.encode(): value.encode()}))
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert run_task(client, script, export) == [str(hard_limit), *defaults[1:]]
    assert run_task(client, script, Inheritance()) == defaults


def test_limit_of_zero_does_not_harm_the_supervisor(client):
    export = Inheritance(variables=pack_variables({LIMITS_VARIABLE.encode(): b"nofile:0,stack:0"}))
    assert run_task(client, "ulimit -Sn; ulimit -Ss", export) == ["64", "1024"]
