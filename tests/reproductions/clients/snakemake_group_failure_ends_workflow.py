"""One failed job in a group with an `update()` output ends the workflow despite `--retries --keep-going`.

Steps: the first job of a group fails once, so the group's updating job has not started. Another branch of the
    workflow is independent. Nothing is reclaimed. In the control, the output is not marked `update()`.
Promise: INT-9 (Snakemake workflows run on a pilot), LIM-13.
Expected: the group is retried and the other branch is completed, as in 0.4.0.
Got (6440ebd): Snakemake exits with "an interrupted job may have changed the update() outputs", although the
    output does not exist. The error names neither the failed task nor its log, and the other task runs on.
Cause: `_require_repeatable_job` in integrations/snakemake.py raises for every error of such a group.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import read_snakemake_log, start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster

RULES = """
rule all:
    input: "catalog", "report"

rule fetch:
    output: "row"
    group: "ingest"
    shell: "test -e tried || {{ touch tried; exit 1; }}; echo new > row"

rule add_row:
    input: "row"
    output: update("catalog")
    group: "ingest"
    shell: "cat row >> catalog"

rule measure:
    output: "data"
    shell: "sleep 8; touch data"

rule summarize:
    input: "data"
    output: "report"
    shell: "touch report"
"""


def check_workflow(cluster, directory, rules):
    process = start_snakemake(directory, rules, "--retries=1", "--keep-going", pilot="tomo")
    cluster.child_processes.append(process)
    exit_code, rows = process.wait(100), read_words(f"{directory}/catalog")
    has_report, running_count = Path(directory, "report").exists(), cluster.count_tasks("tomo", "running")
    names_log = "nodelease task logs" in read_snakemake_log(directory)
    return Result(
        exit_code == 0 and rows == ["new"] and has_report,
        f"Snakemake has {exit_code=}, {rows=}, {has_report=}, {names_log=} and {running_count=}",
    )


def check_group():
    with start_cluster(1, slots=2) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", RULES.replace('update("catalog")', '"catalog"')))
        return check_workflow(cluster, "workflow", RULES)


run_reproduction(check_group)
