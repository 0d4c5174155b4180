"""A failed job is not retried if its `log` lies in a new subdirectory of its `update()` directory.

Steps: the job fails once before it changes a row, with `--retries=1`. Nothing is reclaimed. In the control,
    the log lies directly in the directory.
Promise: INT-9.
Expected: the job is retried from the restored directory.
Got (182590b): Snakemake exits with "an interrupted job may have changed the update() outputs".
Cause: the checksum in integrations/snakemake_updates.py omits the log, but not its directory, which Snakemake
    creates after the checksum and before its backup.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import read_snakemake_log, start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster

RULES = """
onstart:
    shell("mkdir tables; echo old > tables/rows")

rule add_row:
    output: update(directory("tables"))
    log: "LOG_PATH"
    shell: "test -e tried || {{ touch tried; exit 1; }}; echo new >> tables/rows; echo done > {log}"
"""


def check_workflow(cluster, directory, log_path):
    process = start_snakemake(directory, RULES.replace("LOG_PATH", log_path), "--retries=1", pilot="tomo")
    cluster.child_processes.append(process)
    exit_code, rows = process.wait(100), read_words(f"{directory}/tables/rows")
    is_refused = "may have changed" in read_snakemake_log(directory)
    message = f"Snakemake has {exit_code=}, {is_refused=} and {rows=}"
    return Result((exit_code, rows) == (0, ["old", "new"]), message)


def check_retry():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", "tables/update.log"))
        return check_workflow(cluster, "workflow", "tables/logs/update.log")


run_reproduction(check_retry)
