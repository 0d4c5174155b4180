"""After a reclaim and Ctrl-C, Snakemake's next run accepts the partial output of the reclaimed attempt.

Steps: a job's program stops early and exits with 0 at SIGTERM, as one that saves its progress does. The pilot
    ends, as at its walltime, so the task is queued again. The user presses Ctrl-C, and later runs
    `--rerun-incomplete` on a new pilot. In the control, the first Snakemake waits for that pilot.
Promise: TASK-3 (an attempt that ends after a reclaim's signal does not count, whatever its exit code), INT-9
    (a killed attempt's outputs are replaced).
Expected: the workflow counts all 100 rows, or fails.
Got (0063adee): it succeeds with the 50 rows of the reclaimed attempt.
Cause: within the notice, the task's Snakemake records the job as complete. `cancel_jobs` in
    integrations/snakemake.py cancels the queued task, and leaves an output that has no recorded success.
Needs: the extra `snakemake`.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

PROGRAM = """
import os, signal, sys, time

signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
with open(sys.argv[1], "w") as file:
    for row in range(100):
        if row == 50 and not os.path.exists("started"):
            open("started", "w").close()
            time.sleep(100)
        print(row, file=file, flush=True)
"""
RULES = f"""
rule count_rows:
    input: "rows"
    output: "row_count"
    shell: "wc -l < rows > row_count"

rule write_rows:
    output: "rows"
    shell: "exec {sys.executable} ../write_rows.py rows"
"""


def check_workflow(cluster, pilot, *, is_interrupted):
    directory = Path(pilot)
    cluster.start_pilot(pilot, 1)
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot=pilot))
    wait_until((directory / "started").exists, "the first job ran", 60)
    cluster.client.stop_pilot(pilot)
    cluster.client.wait_for_pilot_end(pilot)
    if is_interrupted:
        process.send_signal(signal.SIGINT)
        process.wait(60)
        options = {"cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        command = ["env", f"XDG_CACHE_HOME={Path('cache').absolute()}", *process.args]
        process = subprocess.Popen([*command, "--rerun-incomplete"], **options)
        cluster.child_processes.append(process)
        wait_until(
            lambda: process.poll() is not None or len(cluster.client.list_tasks(pilot)) > 1,
            "the second run submitted a job",
        )
    cluster.start_pilot(pilot, 1)
    exit_code, row_count = process.wait(60), read_words(directory / "row_count")
    outcomes = [attempt.outcome for attempt in cluster.client.get_task(pilot, 1).attempts]
    cluster.client.stop_pilot(pilot)
    return Result(
        row_count == ["100"] or (is_interrupted and exit_code != 0),
        f"the workflow has {exit_code=} and {row_count=}, expected 100; its first task has {outcomes=}",
    )


def check_second_run():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Snakemake would inherit SIG_IGN.
    with start_cluster(1) as cluster:
        Path("write_rows.py").write_text(PROGRAM)
        require_control(check_workflow(cluster, "control", is_interrupted=False))
        return check_workflow(cluster, "tomo", is_interrupted=True)


run_reproduction(check_second_run)
