"""Open MPI steps that start together deadlock the step server, and the run hangs until its walltime.

Steps: the script of a `--once` job on 2 nodes starts 8 steps with `nodelease exec -- ./hello &`, and waits
    for them. `hello` only calls MPI_Init, prints a line and calls MPI_Finalize. The control job starts the
    steps one after another. It needs Open MPI.
Promise: MPI-1 (an MPI program forms one world, or fails), MPI-5 and MPI-6 (`nodelease exec` spans the run's
    nodes).
Expected: the job succeeds within seconds, and each step prints its line.
Got (0.4.0): the ranks stay in MPI_Init without an error. The node accepts no further step, and the job ends
    as `timed_out`. With 4 steps, 6 of 8 jobs hung.
Cause: `serve_rank` connects to libpmix and yields before it writes the rank's greeting
    (launch/pmix.py:62-67). The library's progress thread blocks in recv() for that greeting. Meanwhile
    another step's `_register_step` blocks the event loop in a library call that waits for that thread
    (launch/pmix.py:59, launch/pmix_library.py:133).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import compile_mpi_program
from support import CLI, Result, poll_until, require_control, run_reproduction, start_cluster

STEP_COUNT, JOB_COUNT, TIMEOUT_S = 8, 5, 40


def run_steps(client, separator):
    script = f'for index in $(seq {STEP_COUNT}); do "$@" exec -- ./hello {separator} done; wait'
    job = client.submit_job(["sh", "-c", script, "sh", *CLI], nodes=2, walltime_s=600, is_once=True)
    poll_until(lambda: client.get_job(job.id).state in ("succeeded", "failed"), TIMEOUT_S)
    state, line_count = client.get_job(job.id).state, client.read_job_logs(job.id).count(b"size 2")
    return Result(
        state == "succeeded" and line_count == STEP_COUNT,
        f"within {TIMEOUT_S} s, {line_count} of {STEP_COUNT} steps have "
        f"passed MPI_Init, and the job is {state}",
    )


def check_steps():
    with start_cluster(3) as cluster:
        compile_mpi_program("hello", 'if (rank == 0) printf("size %d\\n", size);')
        require_control(run_steps(cluster.client, ";"))
        for _ in range(JOB_COUNT):
            if not (result := run_steps(cluster.client, "&")).is_correct:
                break
        return result


run_reproduction(check_steps)
