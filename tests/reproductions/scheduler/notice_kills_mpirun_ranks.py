"""The walltime notice of a `--once` run kills the ranks that `mpirun` has started, so they write no
checkpoint.

Steps: a `--once` job on 2 nodes with `--signal USR1` and a notice of 50 s runs `mpirun PROGRAM` with 4 ranks.
    Each rank handles USR1, and needs 3 s to write its checkpoint. The control job starts PROGRAM with
    `nodelease exec`. It needs Open MPI, and a /bin/sh that does not replace itself with the command of `-c`,
    such as Debian's.
Promise: JOB-1 (a command runs for its whole walltime, and `--signal` with `--notice T` warns it T earlier),
    MPI-5.
Expected: 4 checkpoints, and the job succeeds.
Got (0.4.0): at the notice, mpirun prints "ORTE has lost communication with a remote daemon" and exits with
    205. No rank completes its checkpoint, and the last 50 s of the walltime are lost.
Cause: `nodelease-rsh` runs Open MPI's daemon under `/bin/sh -c` (launch/remote_shell.py:20). The notice goes
    to every process, and kills that shell. The step server then sends SIGKILL to its process group
    (launch/step_processes.py:116).
"""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import CLI, Result, read_words, require_control, require_setup, run_reproduction, start_cluster

RANK_COUNT = 4
ENVIRONMENT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
PROGRAM = """
import signal, sys, time

def append_word(word):
    with open(sys.argv[1], "a") as file:
        print(word, file=file)

signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR1})
append_word("started")
signal.sigwait({signal.SIGUSR1})
time.sleep(3)
append_word("saved")
"""


def run_job(client, job_id, launcher):
    options = {"signal_number": int(signal.SIGUSR1), "notice_s": 50, "environment": ENVIRONMENT}
    command = [*launcher, sys.executable, "program.py", job_id]
    client.submit_job(command, id=job_id, nodes=2, ranks_per_node=2, is_once=True, walltime_s=60, **options)
    job, words = client.wait_for_job(job_id, timeout_s=90), read_words(job_id)
    require_setup(words.count("started") == RANK_COUNT, f"not all ranks started before the notice: {words}")
    return Result(
        job.state == "succeeded" and words.count("saved") == RANK_COUNT,
        f"job {job_id} is {job.state} ({job.reason}) after "
        f"{job.end_time - job.start_time:.0f} s of its 60 s, "
        f"with {words.count('saved')} of {RANK_COUNT} checkpoints",
    )


def check_checkpoints():
    require_setup(shutil.which("ompi_info"), "Open MPI is not installed")
    with start_cluster(3, slots=2) as cluster:
        Path("program.py").write_text(PROGRAM)
        require_control(run_job(cluster.client, "with-exec", [*CLI, "exec", "--"]))
        return run_job(cluster.client, "with-mpirun", ["mpirun"])


run_reproduction(check_checkpoints)
