"""A Snakemake job that fails once loses the former content of its `update()` output, and then succeeds.

Steps: a job appends a row to an existing catalog. Its first try exits with 1 before it opens the file, and
    `--retries 1` repeats it. Nothing is reclaimed. The control uses Snakemake's local executor.
Promise: LIM-13.
Expected: the catalog has the old row and the new one.
Got (b94503e): the workflow succeeds with only the new row, and no backup remains.
Cause: the task's Snakemake restores the output and deletes its backup. The submitting Snakemake then finds
    no backup, and deletes the output. integrations/snakemake.py:137 reports the error without providing its
    own copy, and line 133 deletes that last copy when the retry succeeds.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster

RULES = """
onstart:
    shell("echo old > catalog")

rule add_row:
    output: update("catalog")
    shell: "test -e tried || {{ touch tried; exit 1; }}; echo new >> catalog"
"""


def check_workflow(cluster, directory, pilot):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, "--retries=1", pilot=pilot))
    exit_code, rows = process.wait(100), read_words(f"{directory}/catalog")
    return Result(rows == ["old", "new"], f"Snakemake has {exit_code=} and {rows=}")


def check_update():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", None))
        return check_workflow(cluster, "workflow", "tomo")


run_reproduction(check_update)
