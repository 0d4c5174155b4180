"""Every `update()` job fails if `--precommand` sets up the jobs' Python.

Steps: `--shared-fs-usage` omits `software-deployment`, so that Snakemake starts a job as `python`, and
    `--precommand` puts that on `PATH`. In the control, the output is not marked `update()`.
Promise: INT-9.
Expected: the job succeeds, as in 0.4.0 and 28bc089.
Got (18180ef): its task fails, because `python` is missing or lacks nodelease.
Cause: `_create_task` in integrations/snakemake.py runs `python -m nodelease.integrations.snakemake_updates`
    before the precommand. Until then, the jobs' Python did not need nodelease either.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster

RULES = """
rule add_row:
    output: update("catalog")
    shell: "echo new >> catalog"
"""
OPTIONS = (
    *("--shared-fs-usage", "persistence", "input-output", "sources", "source-cache", "storage-local-copies"),
    *("--precommand", f"export PATH={Path(sys.executable).parent}:$PATH"),
)


def check_workflow(cluster, directory, rules):
    process = start_snakemake(directory, rules, *OPTIONS, pilot="tomo", environment={"PATH": "/usr/bin:/bin"})
    cluster.child_processes.append(process)
    exit_code, rows = process.wait(100), read_words(f"{directory}/catalog")
    return Result((exit_code, rows) == (0, ["new"]), f"Snakemake has {exit_code=} and {rows=}")


def check_precommand():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", RULES.replace('update("catalog")', '"catalog"')))
        return check_workflow(cluster, "workflow", RULES)


run_reproduction(check_precommand)
