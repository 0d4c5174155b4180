"""With `--ranks-per-node 1`, Open MPI's `mpirun` in a `--once` run starts one rank for each core.

Steps: a `--once` job on 2 nodes with `--ranks-per-node 1` runs `mpirun printenv OMPI_COMM_WORLD_SIZE`. The
    control job has `--ranks-per-node 2`. It needs Open MPI, and a machine with at least 2 physical cores.
Promise: MPI-3 (`--ranks-per-node K` starts K processes on each node), MPI-5 and docs/parallel.md (`mpirun
    ./reconstruct` starts "all ranks").
Expected: the world has 2 ranks, which is `NODELEASE_RANK_COUNT`.
Got (0.4.0): on a machine with 32 cores, the world has 64 ranks. The control's has the expected 4.
Cause: the host file has one line for each rank, without `slots=` (agent/launcher.py:173-178), and Open MPI
    gives a host that is named only once a slot for each core. launch/environment.py:58 makes it Open MPI's
    default host file.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

ENVIRONMENT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}


def count_ranks(client, ranks_per_node):
    command = ["mpirun", "printenv", "OMPI_COMM_WORLD_SIZE"]
    job = client.submit_job(
        command, nodes=2, walltime_s=60, is_once=True, ranks_per_node=ranks_per_node, environment=ENVIRONMENT
    )
    job = client.wait_for_job(job.id, timeout_s=90)
    require_setup(job.state == "succeeded", f"the job is {job.state}: {job.reason}")
    rank_count = sum(line.isdigit() for line in client.read_job_logs(job.id).splitlines())
    return Result(
        rank_count == 2 * ranks_per_node,
        f"on 2 nodes with {ranks_per_node=}, mpirun started {rank_count} ranks",
    )


def check_world_size():
    require_setup(shutil.which("ompi_info"), "Open MPI is not installed")
    with start_cluster(3, slots=2) as cluster:
        require_control(count_ranks(cluster.client, 2))
        return count_ranks(cluster.client, 1)


run_reproduction(check_world_size)
