"""A walltime's SIGTERM kills the writer of a named pipe but spares its reader, so the job succeeds on a part.

Steps: a job with `--notice 27 --walltime 30` and the default signal runs
    `trap 'touch warned' TERM; mkfifo rows; gzip -dc rows.gz >rows & $0 count.py <rows`.
    The program has no handler. In the control run it ends before the warning.
Promise: JOB-1 (a command runs for its whole walltime; `--signal` only "warns it"), LIM-13.
Expected: the job counts all rows, or it does not succeed.
Got: `gzip` dies of SIGTERM, the program sees the end of its input, and the job succeeds with too few rows.
Cause: `_select_processes` in agent/containment/notice.py takes `gzip` for a handler, because it catches
    SIGTERM to clean up before it dies. So its reader is spared as a handler's helper.
"""

import gzip
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster

ROW_COUNT = 600
SCRIPT = "trap 'touch warned' TERM; mkfifo rows; gzip -dc rows.gz >rows & $0 count.py <rows"
PROGRAM = """
import pathlib, signal, sys, time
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
        command = ["bash", "-c", SCRIPT, sys.executable]
        cluster.client.submit_job(command, id="count", nodes=1, notice_s=notice_s, walltime_s=30)
        job = cluster.client.wait_for_job("count", timeout_s=60)
        row_counts = list(map(int, read_words("row_count")))
        return Result(
            (job.state == "succeeded") == (row_counts == [ROW_COUNT]),
            f"the job is {job.state} (reason {job.reason}) with {row_counts=} of {ROW_COUNT} rows",
        )


def check_warning():
    require_control(count_rows(1))
    return count_rows(27)


run_reproduction(check_warning)
