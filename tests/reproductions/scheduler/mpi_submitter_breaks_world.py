"""An Open MPI program fails in `MPI_Init` if a program that has itself called `MPI_Init` submits it.

Steps: a driver, started without `mpirun`, calls `MPI_Init`, as importing mpi4py's `MPI` or a parallel h5py
    does. It then runs `nodelease job submit --nodes 2 -- ./hello`. No fault is needed. The control submits
    the same job directly. It needs Open MPI.
Promise: CLI-6 (variables that describe the submitter's session or job are not inherited), MPI-1.
Expected: the ranks form one world.
Got (747385b): every rank aborts in `MPI_Init`, and no message names the variable. A step of
    `nodelease exec` from such a driver fails too.
Cause: `MPI_Init` sets OMPI_MCA_ess=singleton in the driver. client/inheritance.py:18 omits only
    OMPI_COMM_WORLD_*.
"""

import shlex
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import compile_mpi_program
from support import CLI, Result, require_control, run_reproduction, start_cluster


def check_job(client, job_id, launcher):
    argv = [*CLI, "job", "submit", f"--id={job_id}", "--nodes=2", "--walltime=30s", "--", "./hello"]
    subprocess.run([*launcher, shlex.join(argv)], check=True, capture_output=True)
    job = client.wait_for_job(job_id)
    is_correct = job.state == "succeeded" and b"size 2" in client.read_job_logs(job_id)
    return Result(is_correct, f"the job is {job.state}: {job.reason}")


def check_submitter():
    with start_cluster(3) as cluster:
        compile_mpi_program("hello", 'if (rank == 0) printf("size %d\\n", size);')
        compile_mpi_program("driver", "if (system(argv[1])) return 1;")
        require_control(check_job(cluster.client, "control", ["sh", "-c"]))
        return check_job(cluster.client, "analysis", ["./driver"])


run_reproduction(check_submitter)
