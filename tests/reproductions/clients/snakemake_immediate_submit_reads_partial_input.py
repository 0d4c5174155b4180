"""With Snakemake's `--immediate-submit`, a job reads the partial output of its parent, and succeeds.

Steps: one rule writes two lines with a pause between them, and a second one copies that file. Snakemake runs
    with `--immediate-submit --notemp`. No fault is needed. The control has neither option.
Promise: INT-9, LIM-13.
Expected: the copy has both lines, or Snakemake refuses the option and submits nothing.
Got (0.4.0): the copy has one line, and Snakemake exits with 0.
Cause: `_create_task` in integrations/snakemake.py sets no `after`, so all jobs start at once.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import read_snakemake_log, start_snakemake
from support import Result, read_words, require_control, require_setup, run_reproduction, start_cluster

SNAKEFILE = """
rule copy:
    input: "lines"
    output: "copy"
    shell: "cat lines > copy"

rule write:
    output: "lines"
    shell: "echo 1 >> lines; sleep 8; echo 2 >> lines"
"""


def check_copy(client, directory, *options):
    task_count = len(client.list_tasks("tomo"))
    if exit_code := start_snakemake(directory, SNAKEFILE, *options, pilot="tomo").wait():
        log = read_snakemake_log(directory)
        require_setup("--immediate-submit is not supported" in log, f"{exit_code=}: {log[-500:]}")
        new_task_count = len(client.list_tasks("tomo")) - task_count
        return Result(bool(options) and new_task_count == 0, f"refused, with {new_task_count=}")
    client.wait_for_tasks("tomo", timeout_s=120)
    lines = read_words(f"{directory}/copy")
    return Result(lines == ["1", "2"], f"Snakemake exited with 0, and the copy has {lines=}")


def check_dependency():
    with start_cluster(2) as cluster:
        cluster.start_pilot("tomo", 2)
        require_control(check_copy(cluster.client, "control"))
        return check_copy(cluster.client, "workflow", "--immediate-submit", "--notemp")


run_reproduction(check_dependency)
