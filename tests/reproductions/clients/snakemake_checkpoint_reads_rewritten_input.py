"""After a checkpoint, a Snakemake job reads an output that a task of a killed run is rewriting.

Steps: a first run builds `rows`. Its job finishes within the notice of the pilot's end, so the output is
    complete and the task is queued again. Snakemake is then killed, as by a logout. The next run has a job
    whose input function names `rows` after a checkpoint. In the control, the job finishes before the stop.
Promise: INT-9, and docs/integrations.md: "the next run cancels each of them before it repeats that job or
    reads its output".
Expected: the second run counts all 100 rows, or fails.
Got (28bc089): it succeeds with the count of a half-written file.
Cause: `_cancel_input_writers` in integrations/snakemake.py runs once, on the DAG before any checkpoint, and
    `_submit_jobs` cancels only the writers of a job's outputs.
Needs: the extra `snakemake`.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

RULES = """
import os, time

checkpoint select_input:
    output: "selection"
    shell: "echo rows > {output}"

rule count_rows:
    input: lambda _: open(checkpoints.select_input.get().output[0]).read().split()
    output: "row_count"
    shell: "sleep 3; wc -l < {input} > {output}"

rule write_rows:
    output: "rows"
    run:
        shell("seq 1 50 > rows")
        for _ in range(600):  # 30 s of work. The script ends it at the moment of its choice.
            if os.path.exists("finish"):
                os.unlink("finish")
                break
            time.sleep(0.05)
        shell("seq 51 100 >> rows")
"""


def check_workflow(cluster, pilot, *, is_signalled):
    directory = Path(pilot)
    cluster.start_pilot(pilot, 1)
    process = start_snakemake(directory, RULES, "rows", pilot=pilot)
    cluster.child_processes.append(process)
    wait_until(lambda: read_words(directory / "rows"), "the first job ran", 60)
    time.sleep(0.5)
    if is_signalled:
        cluster.client.stop_pilot(pilot)
        time.sleep(0.5)
    (directory / "finish").touch()
    if not is_signalled:
        wait_until(lambda: cluster.count_tasks(pilot, "succeeded"), "the first job succeeded")
        cluster.client.stop_pilot(pilot)
    cluster.client.wait_for_pilot_end(pilot)
    process.kill()
    process.wait()

    options = {"cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    command = ["env", f"XDG_CACHE_HOME={Path('cache').absolute()}", *process.args]
    subprocess.run([*command, "--unlock"], check=True, **options)
    command[command.index("rows")] = "row_count"
    task_count = len(cluster.client.list_tasks(pilot))
    cluster.child_processes.append(process := subprocess.Popen([*command, "--rerun-incomplete"], **options))
    wait_until(lambda: len(cluster.client.list_tasks(pilot)) > task_count, "the second run submitted a job")
    cluster.start_pilot(pilot, 1)
    exit_code, row_count = process.wait(90), read_words(directory / "row_count")
    cluster.client.stop_pilot(pilot)
    is_correct = row_count == ["100"] or (is_signalled and exit_code != 0)
    return Result(is_correct, f"the second run has {exit_code=} and {row_count=}, expected 100")


def check_second_run():
    with start_cluster(1, slots=2) as cluster:
        require_control(check_workflow(cluster, "control", is_signalled=False))
        return check_workflow(cluster, "tomo", is_signalled=True)


run_reproduction(check_second_run)
