"""`job cancel` and `urgent release` send no SIGTERM to a command that has had its walltime notice.

Steps: a job with `--signal USR1` traps USR1 and TERM, and continues after USR1. With a walltime of 120 s and
    a notice of 117 s, it gets USR1 after 3 s, and is then cancelled. The control job has a notice of 5 s, and
    is cancelled before it.
Promise: JOB-4 (`urgent release` and `job cancel` send SIGTERM, then SIGKILL after 2 s).
Expected: the handler of SIGTERM runs in both jobs.
Got (0.4.0): after the notice, the command gets only SIGKILL.
Cause: `_apply_revoke` takes a Revoke's signal only if it precedes the notice (agent/fence.py:336), and
    `is_signalled` permits one signal for a grant (agent/fence.py:430).
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

WALLTIME_S = 120
PROGRAM = """
import signal, sys, time

def append_word(word):
    with open(sys.argv[1], "a") as file:
        print(word, file=file)

signal.signal(signal.SIGUSR1, lambda *_: append_word("USR1"))
signal.signal(signal.SIGTERM, lambda *_: (append_word("TERM"), sys.exit(1)))
append_word("started")
time.sleep(600)
"""


def cancel_job(client, job_id, notice_s, last_word):
    command = [sys.executable, "-c", PROGRAM, job_id]
    client.submit_job(
        command,
        id=job_id,
        nodes=1,
        walltime_s=WALLTIME_S,
        signal_number=int(signal.SIGUSR1),
        notice_s=notice_s,
    )
    wait_until(lambda: last_word in read_words(job_id), f"job {job_id} wrote {last_word}")
    client.cancel_job(job_id)
    words = read_words(job_id)
    return Result("TERM" in words, f"with {notice_s=}, the cancelled command recorded {words}")


def check_sigterm():
    with start_cluster(2) as cluster:
        require_control(cancel_job(cluster.client, "control", 5, "started"))
        return cancel_job(cluster.client, "notified", WALLTIME_S - 3, "USR1")


run_reproduction(check_sigterm)
