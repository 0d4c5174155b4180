"""After a reclaim without grace, a Snakemake job succeeds with its `update()` output changed twice.

Steps: a job appends a row to an existing `update()` output, and an urgent request with `--grace 0` takes its
    node. In the control the grace is 2 s, within which Snakemake restores its own backup of the output.
Promise: TASK-3, LIM-13 (a note is no fix for a wrong result). INT-9 exempts such outputs from replacement.
Expected: the row appears once, or the workflow fails, as Snakemake's next run does after a killed job.
Got (747385b): the workflow succeeds with the row twice.
Cause: integrations/snakemake.py:54-58 prepares only protected outputs for a later attempt, and does not
    restore .snakemake/backups. The second attempt overwrites that backup with the changed file.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_setup, run_reproduction, start_cluster, wait_until

RULES = """
onstart:
    shell("echo old > catalog")

rule add_row:
    output: update("catalog")
    shell: "echo new >> catalog; test $NODELEASE_ATTEMPT != 1 || sleep 100"
"""


def run_workflow(cluster, directory, grace_s):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    wait_until(lambda: "new" in read_words(f"{directory}/catalog"), "the job ran", 60)
    cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=grace_s)
    return process.wait(100), read_words(f"{directory}/catalog")


def check_update():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        exit_code, rows = run_workflow(cluster, "control", 2)
        require_setup(exit_code != 0 or rows == ["old", "new"], f"the control run has {rows=}")
        exit_code, rows = run_workflow(cluster, "workflow", 0)
        return Result(exit_code != 0 or rows == ["old", "new"], f"Snakemake has {exit_code=} and {rows=}")


run_reproduction(check_update)
