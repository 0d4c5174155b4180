"""A job that a killed Snakemake was submitting runs beside its repeat, and both write one output.

Steps: the store pauses for a few seconds while Snakemake submits a job, and Snakemake is killed meanwhile.
    The pilot then accepts the task. The user unlocks the directory and runs `--rerun-incomplete`. In the
    control, Snakemake is killed after it has got the answer.
Promise: INT-9, and docs/integrations.md: "If Snakemake is killed, its tasks run on, and the next run cancels
    each of them before it repeats that job or reads its output".
Expected: the second run's output has each row once.
Got (0063adee): both tasks run at once, and the second run succeeds with a row twice.
Cause: `_submit_jobs` in integrations/snakemake.py writes a task's marker only after the pilot's answer, and
    does not record the submission's key before it.
Needs: the extra `snakemake`.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

RULES = """
rule write_rows:
    input: "gate"
    output: "rows"
    shell: "echo first > rows; echo 1 >> starts; until test -e finish; do sleep 0.1; done; echo last >> rows"

rule open_gate:
    output: "gate"
    localrule: True
    shell: "touch waiting; until test -e submit; do sleep 0.1; done; touch gate"
"""


def check_workflow(cluster, name, *, is_paused):
    directory, store_pid = Path(name), cluster.get_pid("store1")
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    wait_until((directory / "waiting").exists, "the local job ran", 60)
    try:
        if is_paused:
            os.kill(store_pid, signal.SIGSTOP)
        (directory / "submit").touch()
        time.sleep(3)
        process.kill()
        process.wait()
    finally:
        os.kill(store_pid, signal.SIGCONT)
    wait_until(lambda: read_words(directory / "starts"), "the first run's task started")
    options = {"cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    command = ["env", f"XDG_CACHE_HOME={Path('cache').absolute()}", *process.args]
    subprocess.run([*command, "--unlock"], check=True, **options)
    cluster.child_processes.append(process := subprocess.Popen([*command, "--rerun-incomplete"], **options))
    wait_until(lambda: len(read_words(directory / "starts")) == 2, "the second run's task started")
    running_count = cluster.count_tasks("tomo", "running")
    (directory / "finish").touch()
    exit_code, rows = process.wait(60), read_words(directory / "rows")
    message = f"the second run has {exit_code=} and {rows=}, with {running_count=} tasks of one job"
    return Result(rows == ["first", "last"], message)


def check_second_run():
    with start_cluster(2) as cluster:
        cluster.start_pilot("tomo", 2)
        require_control(check_workflow(cluster, "control", is_paused=False))
        return check_workflow(cluster, "workflow", is_paused=True)


run_reproduction(check_second_run)
