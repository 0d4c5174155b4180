"""After `task purge`, a Snakemake workflow succeeds with its `update()` output changed twice.

Steps: Snakemake has `--retries 1`, and is suspended while a job appends a row. The task succeeds, the user
    purges the finished tasks, and Snakemake continues. The control has no purge.
Promise: LIM-13, TASK-2.
Expected: the row appears once, or the workflow fails.
Got (6440ebd): the workflow succeeds with the row twice.
Cause: `_require_repeatable_job` in integrations/snakemake.py permits a retry after a purge, and
    `_restore_output` takes the missing backup for a completed restore, although a success deletes it too.
Needs: the extra `snakemake`.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_setup, run_cli, run_reproduction, start_cluster, wait_until

RULES = """
onstart:
    shell("echo old > catalog")

rule add_row:
    output: update("catalog")
    shell: "echo new >> catalog; until test -e finish; do sleep 0.1; done"
"""


def run_workflow(cluster, directory, *, is_purged):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, "--retries=1", pilot="tomo"))
    wait_until(lambda: "new" in read_words(f"{directory}/catalog"), "the job ran", 60)
    process.send_signal(signal.SIGSTOP)
    time.sleep(1)  # Its long poll ends.
    Path(directory, "finish").touch()
    cluster.client.wait_for_tasks("tomo", timeout_s=30)
    if is_purged:
        run_cli("task", "purge", "--all", "--pilot", "tomo", check=True)
    process.send_signal(signal.SIGCONT)
    return process.wait(100), read_words(f"{directory}/catalog")


def check_update():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        outcome = run_workflow(cluster, "control", is_purged=False)
        require_setup(outcome == (0, ["old", "new"]), f"the control run has {outcome=}")
        exit_code, rows = run_workflow(cluster, "workflow", is_purged=True)
        return Result(exit_code != 0 or rows == ["old", "new"], f"Snakemake has {exit_code=} and {rows=}")


run_reproduction(check_update)
