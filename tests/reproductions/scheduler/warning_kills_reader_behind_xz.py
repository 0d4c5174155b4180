"""A walltime's SIGUSR1 kills the process behind a handler's `xz`, so the output and its checkpoint are lost.

Steps: a job with `--signal USR1 --notice 15 --walltime 20` runs `$0 solve.py | xz | split - part.`. At
    the warning, the program prints a checkpoint and exits. The control run has `gzip` instead of `xz`.
Promise: JOB-1 (`--signal` only warns the command), LIM-13.
Expected: the parts end with the checkpoint, and the job succeeds.
Got: `split` dies of SIGUSR1, and `xz` of SIGPIPE. No part exists.
Cause: `_select_processes` in agent/containment/notice.py takes `xz` for a program that dies of each signal
    that it catches, so the chain of spared readers ends before it. At SIGUSR1, `xz` only prints its progress.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

PROGRAM = """
import signal, time
signals = []
signal.signal(signal.SIGUSR1, lambda number, _: signals.append(number))
while not signals:
    print("row", flush=True)
    time.sleep(0.05)
time.sleep(0.3)
print("checkpoint")
"""


def run_pipeline(client, compressor):
    script = f"trap : USR1; $0 solve.py | {compressor} | split - {compressor}."
    options = {"nodes": 1, "signal_number": signal.SIGUSR1, "notice_s": 15, "walltime_s": 20}
    client.submit_job(["bash", "-c", script, sys.executable], id=compressor, **options)
    job = client.wait_for_job(compressor, timeout_s=60)
    data = b"".join(path.read_bytes() for path in sorted(Path().glob(f"{compressor}.*")))
    output = subprocess.run([compressor, "-d"], input=data, capture_output=True).stdout
    has_checkpoint = output.endswith(b"checkpoint\n")
    return Result(has_checkpoint, f"with {compressor=}, the job is {job.state}; {has_checkpoint=}")


def check_warning():
    with start_cluster(1) as cluster:
        Path("solve.py").write_text(PROGRAM)
        require_control(run_pipeline(cluster.client, "gzip"))
        return run_pipeline(cluster.client, "xz")


run_reproduction(check_warning)
