"""After a reclaim and Ctrl-C, the next run updates a half-updated output and deletes its intact backup.

Steps: a job appends two rows to an `update()` output. An urgent request with `--grace 0` takes its node after
    the first. While the task is queued, the user interrupts Snakemake, and later runs it again with
    `--rerun-incomplete`, as its error advises. In the control, Snakemake is not interrupted.
Promise: LIM-13.
Expected: each row appears once, or the run fails and keeps the backup.
Got (b94503e): it succeeds with the first row twice.
Cause: integrations/snakemake.py:76 gives each submission a new backup directory, so the second run copies the
    changed file. `cancel_jobs` restores nothing, and line 133 then deletes both copies.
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
onstart:
    shell("test -e started || echo old > catalog; touch started")

rule add_rows:
    output: update("catalog")
    shell: "echo first >> catalog; sleep 4; echo second >> catalog"
"""


def check_workflow(cluster, directory, *, is_interrupted):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    wait_until(lambda: "first" in read_words(f"{directory}/catalog"), "the job ran", 60)
    cluster.client.request_urgent(["sleep", "4"], nodes=1, deadline_s=10, walltime_s=10, grace_s=0)
    if is_interrupted:
        process.send_signal(signal.SIGINT)
        process.wait(30)
        command = ["env", f"XDG_CACHE_HOME={Path('cache').absolute()}", *process.args, "--rerun-incomplete"]
        process = subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL)
        cluster.child_processes.append(process)
    exit_code, rows = process.wait(100), read_words(f"{directory}/catalog")
    is_recoverable = exit_code != 0 and read_words(f"{directory}/.snakemake/backups/catalog") == ["old"]
    is_correct = rows == ["old", "first", "second"] or is_recoverable
    return Result(is_correct, f"Snakemake has {exit_code=} and {rows=}")


def check_second_run():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit an ignored SIGINT.
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_interrupted=False))
        return check_workflow(cluster, "workflow", is_interrupted=True)


run_reproduction(check_second_run)
