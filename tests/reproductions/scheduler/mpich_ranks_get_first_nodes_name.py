"""Under MPICH's `mpirun`, the ranks on all nodes get the first node's `NODELEASE_NODE` and node rank.

Steps: a `--once` job on 2 nodes runs `mpirun sh -c 'echo $NODELEASE_NODE/$NODELEASE_NODE_RANK'`. No fault is
    needed. The control starts the same command with `nodelease exec`.
Promise: CLI-7 (every started process gets `NODELEASE_NODE`), MPI-4, MPI-5.
Expected: each rank has its own node's values, as under Open MPI's `mpirun`.
Got (747385b): all have those of the first node, so files that are named after the node overwrite each other.
Cause: Hydra copies its own environment over that of each remote step. launch/environment.py:64-72 does not
    exclude the variables of a node from that.
Needs: the package `mpich`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import CLI, Result, require_control, require_setup, run_reproduction, start_cluster

HYDRA_PATHS = (
    Path(sys.executable).with_name("mpiexec.hydra"),
    Path(__file__).resolve().parents[3] / ".venv/bin/mpiexec.hydra",
)


def check_launcher(client, launcher):
    command = [*launcher, "sh", "-c", "echo $NODELEASE_NODE/$NODELEASE_NODE_RANK"]
    job = client.wait_for_job(client.submit_job(command, nodes=2, walltime_s=60, is_once=True).id)
    require_setup(job.state == "succeeded", f"the job is {job.state}")
    values = sorted(client.read_job_logs(job.id).decode().split())
    expected = sorted(f"{name}/{index}" for index, name in enumerate(job.nodes))
    return Result(values == expected, f"the ranks have {values=}, {expected=}")


def check_variables():
    hydra_path = next(filter(Path.exists, HYDRA_PATHS), None)
    require_setup(hydra_path, "MPICH is not installed")
    with start_cluster(3) as cluster:
        require_control(check_launcher(cluster.client, [*CLI, "exec", "--"]))
        return check_launcher(cluster.client, [hydra_path])


run_reproduction(check_variables)
