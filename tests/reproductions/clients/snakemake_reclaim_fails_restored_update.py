"""A reclaim with the default notice ends a Snakemake workflow whose `update()` output is already restored.

Steps: a job appends a row to a catalog, and an urgent request with `--grace 2` takes its node. The task's
    Snakemake restores the catalog within the notice. The control has no request.
Promise: TASK-6 (a reclaim uses no retry). docs/integrations.md states the failure.
Expected: the job runs again, and the workflow succeeds with each row once, as in 0.4.0.
Got (6440ebd): the workflow exits with 1, although the catalog is unchanged.
Cause: `_refuse_repeated_update` in integrations/snakemake.py refuses every attempt after the first.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

RULES = """
onstart:
    shell("echo old > catalog")

rule add_row:
    output: update("catalog")
    shell: "echo new >> catalog; sleep 5"
"""


def check_workflow(cluster, directory, *, is_reclaimed):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    if is_reclaimed:
        wait_until(lambda: "new" in read_words(f"{directory}/catalog"), "the job ran", 60)
        cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=2)
    exit_code, rows = process.wait(100), read_words(f"{directory}/catalog")
    return Result((exit_code, rows) == (0, ["old", "new"]), f"Snakemake has {exit_code=} and {rows=}")


def check_update():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_reclaimed=False))
        return check_workflow(cluster, "workflow", is_reclaimed=True)


run_reproduction(check_update)
