"""The death of a pilot's process ends a Snakemake workflow, for an `update()` job that had never started.

Steps: two `update()` jobs share one slot. The pilot's process is killed while the first runs and the second
    is queued. No task is interrupted. The control has no kill.
Promise: OWN-11, OWN-14, INT-9. By docs/integrations.md, only "a killed attempt" fails the workflow.
Expected: exit code 0, and each output is updated once.
Got (28bc089): exit code 1, and "an interrupted job may have changed the update() outputs".
Cause: the next process of the pilot skips an attempt number for the tasks that were ready to start, and
    integrations/snakemake.py:90 takes a `NODELEASE_ATTEMPT` above 1 for a repeat. `_run_first_attempt` in
    functions/dask_writes.py has the same test.
Needs: the extra `snakemake`.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import read_snakemake_log, start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

RULES = """
rule all:
    input: "a.txt", "b.txt"

rule append_row:
    output: update("{name}.txt")
    shell: "echo $NODELEASE_ATTEMPT >> starts; sleep 4; echo row >> {output}"
"""


def check_workflow(cluster, directory, *, is_killed):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    wait_until(lambda: read_words(f"{directory}/starts"), "the first job ran", 60)
    if is_killed:
        time.sleep(1)
        os.kill(cluster.get_pid("tomo"), signal.SIGKILL)
    exit_code, starts = process.wait(90), read_words(f"{directory}/starts")
    is_refused = "an interrupted job may have changed" in read_snakemake_log(directory)
    return Result(exit_code == 0, f"Snakemake has {exit_code=} and {is_refused=} after {starts=}")


def check_failover():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_killed=False))
        return check_workflow(cluster, "workflow", is_killed=True)


run_reproduction(check_failover)
