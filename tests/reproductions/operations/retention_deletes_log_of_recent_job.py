"""The retention deletes the log of a job that has just ended.

Steps: a job prints a line, and then computes for longer than `run_log_retention_s`. After its end, more than
    `history_record_count` further jobs end. The control is a like job that ends after those.
Promise: docs/configuration.md (the logs of an ended run are deleted after `run_log_retention_s`).
Expected: the log exists for `run_log_retention_s` after the job's end.
Got: the next pass deletes it, so a log can go too early by the job's whole run time.
Cause: `apply_retention` in scheduler/service/cleanup.py knows the end only of the runs in `ledger.runs`. For
    the others, `_delete_run_directory` takes the time of the last write.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster, wait_until

RETENTION_S = 15
RECORD_COUNT = 2


def check_retention():
    settings = [f"policy.run_log_retention_s={RETENTION_S}", f"policy.history_record_count={RECORD_COUNT}"]
    with start_cluster(3, settings=[NO_HEADROOM, *settings]) as cluster:

        def start_job(name):
            script = f"echo result; until test -e {name}; do sleep 0.1; done"
            cluster.client.submit_job(["sh", "-c", script], nodes=1, walltime_s=90, id=name)
            wait_until(lambda: has_log(name), f"job {name} had a log")

        def end_job(name):
            Path(name).touch()
            cluster.client.wait_for_job(name, timeout_s=30)

        def has_log(name):
            return any(cluster.get_output_directory().glob(f"runs/job-{name}*/0.log"))

        for name in ("long", "control", "short"):
            start_job(name)
        end_job("short")
        wait_until(lambda: not has_log("short"), "a pass of the retention", 3 * RETENTION_S)
        next_pass_s = time.monotonic() + RETENTION_S
        time.sleep(RETENTION_S - 6)
        ended_at_s = time.monotonic()
        end_job("long")
        for name in ("further1", "further2"):
            start_job(name)
            end_job(name)
        end_job("control")
        time.sleep(max(0, next_pass_s + 1 - time.monotonic()))
        age_s = time.monotonic() - ended_at_s
        require_control(Result(has_log("control") and age_s < RETENTION_S, f"{age_s=:.1f}"))
        exists = has_log("long")
        return Result(exists, f"{age_s:.1f} s after the job's end, with {RETENTION_S=}, its log {exists=}")


run_reproduction(check_retention)
