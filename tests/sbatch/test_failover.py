"""A script, an array and their dependent outlive the loss of the leader, and a script not that of a node."""

import signal
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 120
SCRIPT = """#!/bin/sh -e
#SBATCH -N 2 -t 10
name=${SLURM_ARRAY_TASK_ID:-$1}
srun sh -c "echo $name \\$SLURM_PROCID >> starts; until [ -e go-$name ]; do sleep 0.05; done"
srun sh -c "echo $name \\$SLURM_PROCID >> ends"
"""


@pytest.mark.slow
@pytest.mark.cores(3)
def test_each_job_runs_once_and_in_order(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(4, 2, replicas=3, policy={"urgent_headroom_nodes": 0})
    monkeypatch.chdir(tmp_path)
    Path("job.sh").write_text(SCRIPT)
    Path("starts").touch()
    with Client(cluster.client_config_path) as client:
        client.request_urgent(["job.sh", "scan"], is_batch_script=True, deadline_s=TIMEOUT_S, id="scan")
        client.submit_job(["job.sh"], is_batch_script=True, after=["urgent:scan"], array="1-2%1", id="array")
        client.submit_job(["job.sh", "last"], is_batch_script=True, after=["job:array"], id="last")
        names = ["scan", "1", "2", "last"]
        for index, name in enumerate(names, 1):
            wait_until(lambda n=index: len(Path("starts").read_text().splitlines()) == 2 * n, TIMEOUT_S, name)
            leader_name = client.get_status().leader
            leaders = [process for process in cluster.list_processes() if process.name == leader_name]
            with inject_fault(cluster, leaders, signal.SIGKILL):
                Path(f"go-{name}").touch()
                wait_until(lambda n=leader_name: client.get_status().leader != n, TIMEOUT_S, "a new leader")
        assert client.wait_for_job("last", timeout_s=TIMEOUT_S).state == "succeeded"
    for path in ("starts", "ends"):
        lines = Path(path).read_text().splitlines()
        assert [line.split()[0] for line in lines] == [name for name in names for _ in range(2)]
        assert len(set(lines)) == len(lines)


@pytest.mark.slow
def test_script_does_not_succeed_without_the_step_of_a_lost_node(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(5, 2, replicas=1, policy={"urgent_headroom_nodes": 0})
    monkeypatch.chdir(tmp_path)
    Path("job.sh").write_text("""#!/bin/sh
#SBATCH -N 2 -t 10
[ $SLURM_RESTART_COUNT ] || srun -r1 -N1 sh -c 'trap "" TERM; touch started; sleep 600'
echo finished $SLURM_RESTART_COUNT
""")
    with Client(cluster.client_config_path) as client:

        def start_step(**options):
            request = client.request_urgent(["job.sh"], is_batch_script=True, deadline_s=TIMEOUT_S, **options)
            wait_until(Path("started").exists, TIMEOUT_S, "the step")
            Path("started").unlink()
            return request.id, request.nodes[1]

        for restart_count, expected_state in enumerate(("failed", "succeeded")):
            run_id, name = start_step(restarts=restart_count)
            agents = [process for process in cluster.list_processes() if process.name == name]
            with inject_fault(cluster, agents, signal.SIGKILL):
                request = client.wait_for_urgent(run_id, timeout_s=TIMEOUT_S)
            assert (request.state, request.restart_count) == (expected_state, restart_count)
            assert b"finished\n" not in client.read_urgent_logs(run_id, restart=0)
        run_id, name = start_step()
        client.release_urgent(run_id, [name])
        assert client.wait_for_urgent(run_id, timeout_s=TIMEOUT_S).state == "succeeded"
