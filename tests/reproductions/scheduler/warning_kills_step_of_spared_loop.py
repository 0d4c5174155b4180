"""A warning kills a step of a spared loop, so the job succeeds on a truncated file despite pipefail.

Steps: a job with `--signal USR1 --notice 26 --walltime 30` and `set -o pipefail` runs
    `for i in 1 2; do $0 solve.py >part; cat part; done | $0 count.py`. `count.py` handles the signal and
    continues. In the control run, `solve.py` writes the pipe directly.
Promise: JOB-1 (`--signal` only warns the command; the writers of a handler's input are spared), LIM-13.
Expected: the job counts all 120 rows, or it does not succeed.
Got: the job succeeds with fewer rows.
Cause: `_select_input_writers` in agent/containment/notice.py spares the loop's subshell but not its child,
    which holds no pipe. The subshell survives and exits with 0, so pipefail sees no failure.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

SOLVER = """
import time
for index in range(60):
    print(index, flush=True)
    time.sleep(0.1)
"""
COUNTER = """
import signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
print(sum(1 for _ in sys.stdin))
"""


def run_loop(client, job_id, step):
    script = f"set -o pipefail; trap : USR1; for i in 1 2; do {step}; done | $0 count.py >{job_id}.count"
    options = {"nodes": 1, "signal_number": signal.SIGUSR1, "notice_s": 26, "walltime_s": 30}
    client.submit_job(["bash", "-c", script, sys.executable], id=job_id, **options)
    job = client.wait_for_job(job_id, timeout_s=60)
    row_count = int(Path(f"{job_id}.count").read_text())
    is_correct = row_count == 120 or job.state != "succeeded"
    return Result(is_correct, f"with {step=}, the job is {job.state} with {row_count} of 120 rows")


def check_warning():
    with start_cluster(1) as cluster:
        Path("solve.py").write_text(SOLVER)
        Path("count.py").write_text(COUNTER)
        require_control(run_loop(cluster.client, "pipe", "$0 solve.py"))
        return run_loop(cluster.client, "file", "$0 solve.py >part; cat part")


run_reproduction(check_warning)
