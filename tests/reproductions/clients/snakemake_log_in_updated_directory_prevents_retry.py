"""A failed job is not retried if its `log` lies in its `update()` directory, and later runs are refused.

Steps: a directory holds rows and the log of an earlier update. The job fails once before it changes a row,
    with `--retries=1`. Nothing is reclaimed. In the control, the log lies beside the directory.
Promise: INT-9.
Expected: the job is retried from the restored directory, as in 28bc089.
Got (18180ef): Snakemake exits with "an interrupted job may have changed the update() outputs".
Cause: integrations/snakemake_updates.py records the checksum with the old log. Snakemake deletes that log
    before it makes the backup, so the restored directory never has that checksum.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster

RULES = """
onstart:
    shell("mkdir tables; echo old > tables/rows; echo done > LOG_PATH")

rule add_row:
    output: update(directory("tables"))
    log: "LOG_PATH"
    shell: "test -e tried || {{ touch tried; exit 1; }}; echo new >> tables/rows; echo done > {log}"
"""


def check_workflow(cluster, directory, log_path):
    process = start_snakemake(directory, RULES.replace("LOG_PATH", log_path), "--retries=1", pilot="tomo")
    cluster.child_processes.append(process)
    exit_code, rows = process.wait(100), read_words(f"{directory}/tables/rows")
    return Result((exit_code, rows) == (0, ["old", "new"]), f"Snakemake has {exit_code=} and {rows=}")


def check_retry():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", "update.log"))
        return check_workflow(cluster, "workflow", "tables/update.log")


run_reproduction(check_retry)
