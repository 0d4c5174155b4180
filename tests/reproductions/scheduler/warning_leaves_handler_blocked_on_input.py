"""A warning spares a slow writer, so a handler that checks a flag after each line never saves its checkpoint.

Steps: a job with `--signal USR1 --notice 10 --walltime 14` runs `$0 solve.py | $0 collect.py`. `solve.py`
    prints 10 rows a second into its default 8 KiB buffer. `collect.py` sets a flag at the signal, and saves
    once it sees that flag or the end of its input. In the control run, `solve.py` is unbuffered.
Promise: JOB-1 (`--signal` with `--notice` warns the command).
Expected: the checkpoint exists.
Got: `collect.py` stays in `read` until SIGKILL, and the job times out without a checkpoint.
Cause: `_DeferredSignal` in agent/containment/notice.py signals the writer only after the handler has exited,
    and the handler waits for that writer.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

SOLVER = """
import time
for index in range(9999):
    print("row", index, flush=index < 5)
    time.sleep(0.1)
"""
COLLECTOR = """
import signal, sys
signals, rows = [], []
signal.signal(signal.SIGUSR1, lambda number, _: signals.append(number))
for row in sys.stdin:
    rows.append(row)
    if signals:
        break
with open(sys.argv[1], "w") as checkpoint:
    checkpoint.writelines(rows)
"""


def run_pipeline(client, job_id, python_options):
    script = f"trap : USR1; $0 {python_options} solve.py | $0 collect.py {job_id}.checkpoint"
    options = {"nodes": 1, "signal_number": signal.SIGUSR1, "notice_s": 10, "walltime_s": 14}
    client.submit_job(["bash", "-c", script, sys.executable], id=job_id, **options)
    job = client.wait_for_job(job_id, timeout_s=60)
    has_checkpoint = Path(f"{job_id}.checkpoint").exists()
    return Result(has_checkpoint, f"the job {job_id} is {job.state} ({job.reason}); {has_checkpoint=}")


def check_warning():
    with start_cluster(1) as cluster:
        Path("solve.py").write_text(SOLVER)
        Path("collect.py").write_text(COLLECTOR)
        require_control(run_pipeline(cluster.client, "unbuffered", "-u"))
        return run_pipeline(cluster.client, "buffered", "-E")


run_reproduction(check_warning)
