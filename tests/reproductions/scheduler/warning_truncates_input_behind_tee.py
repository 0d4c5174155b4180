"""A walltime's warning kills the second reader of a spared `tee`, so the job succeeds on a part of its input.

Steps: a job with `--signal USR1 --notice 46 --walltime 50` runs
    `xz -dc rows.xz | tee >(md5sum >sum) | $0 count.py`. The program handles the signal and continues.
    In the control run, `tee` writes a regular file.
Promise: JOB-1 (`--signal` only warns the command; the writers of a handler's input are spared), LIM-13.
Expected: the job counts all rows, or it does not succeed.
Got: `md5sum` dies of SIGUSR1, and `tee` of SIGPIPE. The job succeeds with about half of the rows.
Cause: `_select_input_writers` in agent/containment/notice.py spares a writer, but not the readers of that
    writer's other pipes.
"""

import lzma
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster

ROW_COUNT = 900
PROGRAM = """
import signal, sys, time
signal.signal(signal.SIGUSR1, lambda *_: None)
row_count = 0
for _ in sys.stdin:
    row_count += 1
    time.sleep(0.01)
print(row_count)
"""


def count_rows(client, job_id, copy_target):
    script = f"trap : USR1; xz -dc rows.xz | tee {copy_target} | $0 count.py >{job_id}"
    options = {"nodes": 1, "signal_number": signal.SIGUSR1, "notice_s": 46, "walltime_s": 50}
    client.submit_job(["bash", "-c", script, sys.executable], id=job_id, **options)
    job = client.wait_for_job(job_id, timeout_s=60)
    row_counts = list(map(int, read_words(job_id)))
    return Result(
        (job.state == "succeeded") == (row_counts == [ROW_COUNT]),
        f"with {copy_target=}, the job is {job.state} with {row_counts=} of {ROW_COUNT} rows",
    )


def check_warning():
    with start_cluster(1) as cluster:
        Path("rows.xz").write_bytes(lzma.compress((b"x" * 999 + b"\n") * ROW_COUNT))
        Path("count.py").write_text(PROGRAM)
        require_control(count_rows(cluster.client, "control", "copy"))
        return count_rows(cluster.client, "count", ">(md5sum >sum)")


run_reproduction(check_warning)
