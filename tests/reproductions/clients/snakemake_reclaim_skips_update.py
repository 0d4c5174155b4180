"""After a reclaim and Ctrl-C, Snakemake's next run skips an update, and succeeds with a stale result.

Steps: a job appends a row to an existing `update()` output, and an urgent request takes its node with the
    default notice. The user presses Ctrl-C while the task is queued, and runs `--rerun-incomplete`. The
    control has no request, so Ctrl-C cancels the running task.
Promise: INT-9, TASK-3 (an attempt that ends after a reclaim's signal does not count).
Expected: the next run applies the update once, or fails.
Got (18180ef, 0.4.0): it exits with 0, and the catalog and the report lack the row.
Cause: within the notice, the task's Snakemake restores the output with a new timestamp and records the job
    as complete. The checksum stays, but integrations/snakemake.py reads it only for a job that it submits.
Needs: the extra `snakemake`.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

RULES = """
if not os.path.exists("row"):
    os.system("echo old > catalog; touch -d yesterday catalog; echo new > row")

rule publish:
    input: "catalog"
    output: "report"
    shell: "cp catalog report"

rule add_row:
    input: "row"
    output: update("catalog")
    shell: "cat row >> catalog; test -e tried || {{ touch tried; sleep 100; }}"
"""


def check_workflow(cluster, directory, *, is_reclaimed):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    wait_until(Path(directory, "tried").exists, "the job ran", 60)
    if is_reclaimed:
        cluster.client.request_urgent(["sleep", "6"], nodes=1, deadline_s=10, walltime_s=15, grace_s=2)
    process.send_signal(signal.SIGINT)
    process.wait(60)
    next_run = subprocess.run([*process.args, "--rerun-incomplete"], cwd=directory, capture_output=True)
    exit_code, rows = next_run.returncode, read_words(f"{directory}/report")
    return Result(exit_code != 0 or rows == ["old", "new"], f"the next run has {exit_code=} and {rows=}")


def check_update():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Snakemake would inherit SIG_IGN.
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_reclaimed=False))
        return check_workflow(cluster, "workflow", is_reclaimed=True)


run_reproduction(check_update)
