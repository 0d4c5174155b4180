"""A walltime's warning kills the process that feeds the command's input, and the job succeeds on a part.

Steps: a job with `--signal USR1 --notice 25 --walltime 30` runs `exec program < <(gzip -dc rows.gz)`. The
    program handles USR1, continues, and counts the rows. In the control run it ends before the warning.
Promise: JOB-1 (a command runs for its whole walltime; `--signal` only "warns it"), LIM-13.
Expected: the job counts all rows, or it does not succeed.
Got: `gzip` dies of USR1, the program sees the end of its input, and the job succeeds with too few rows.
Cause: `_select_processes` in agent/containment/notice.py spares the readers of a handler's pipe, but not its
    writers. A task's attempt is discarded after a signal, but a run's exit code counts after a warning. A
    run has no `--signal-target`, and docs/runs.md does not say that every process gets the signal.
"""

import gzip
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

ROW_COUNT = 1000
PROGRAM = """
import pathlib, signal, sys, time
signal.signal(signal.SIGUSR1, lambda *_: pathlib.Path("checkpoint").touch())
row_count = 0
for _ in sys.stdin:
    row_count += 1
    time.sleep(0.01)
pathlib.Path("row_count").write_text(str(row_count))
"""


def count_rows(notice_s):
    with start_cluster(1) as cluster:
        Path("rows.gz").write_bytes(gzip.compress((b"x" * 999 + b"\n") * ROW_COUNT))
        Path("count.py").write_text(PROGRAM)
        command = ["bash", "-c", 'exec "$0" count.py < <(gzip -dc rows.gz)', sys.executable]
        options = {"signal_number": int(signal.SIGUSR1), "notice_s": notice_s, "walltime_s": 30}
        cluster.client.submit_job(command, id="count", nodes=1, **options)
        job = cluster.client.wait_for_job("count", timeout_s=60)
        row_count = int(Path("row_count").read_text()) if Path("row_count").exists() else None
        return Result(
            (job.state == "succeeded") == (row_count == ROW_COUNT),
            f"the job is {job.state} (reason {job.reason}) and has counted {row_count} of {ROW_COUNT} rows",
        )


def check_warning():
    require_control(count_rows(1))
    return count_rows(25)


run_reproduction(check_warning)
