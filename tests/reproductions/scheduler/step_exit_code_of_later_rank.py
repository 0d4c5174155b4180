"""An MPI step names its first failed rank, but exits with the code of a rank that failed later.

Steps: `job exec --all` starts an MPI program on 3 nodes. After a barrier, rank 2 exits with 3. Rank 0 exits
    with 7 after another 0.1 s, as a peer does that notices the closed connection. In the control step rank 0
    keeps waiting. It needs Open MPI.
Promise: MPI-6 (a step exits with the code of the first failed rank).
Expected: exit code 3.
Got (0.4.0): exit code 7, with the message "rank 2 on ...: exit code 3".
Cause: every node sends the world's cause with the first nonzero exit code of its own ranks
    (launch/step_processes.py:97-99), and the client keeps the first that arrives
    (launch/step_client.py:217-218).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import compile_mpi_program, wait_for_running_ranks
from support import (
    Result,
    get_last_line,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
)

STEP_COUNT = 3
BODY = """
MPI_Barrier(MPI_COMM_WORLD);
if (rank == 2) exit(3);
if (rank == 0 && argc > 1) { usleep(100000); exit(7); }
sleep(30);
"""


def run_step(*arguments):
    process = run_cli("job", "exec", "job", "--all", "--", "./fail", *arguments)
    message = get_last_line(process.stderr)
    require_setup("rank 2" in message, f"rank 2 did not fail first: {message}")
    return Result(process.returncode == 3, f"`job exec` exited with {process.returncode} after {message!r}")


def check_exit_code():
    with start_cluster(4) as cluster:
        compile_mpi_program("fail", BODY)
        cluster.client.submit_job(["sleep", "600"], id="job", nodes=3, walltime_s=600, is_once=True)
        wait_for_running_ranks(cluster.client.get_job, "job")
        require_control(run_step())
        return min(run_step("second-failure") for _ in range(STEP_COUNT))


run_reproduction(check_exit_code)
