"""After Ctrl-C, Snakemake's next run reads a second checkpoint's partial directory, and succeeds.

Steps: an input function reads two checkpoints in turn. The user presses Ctrl-C when the second has written
    one of its two files, and runs `--rerun-incomplete`. In the control, it reads only the second.
Promise: INT-9 (a killed attempt's outputs are replaced).
Expected: the report has both rows, or the run fails.
Got (182590b, 0.4.0, Snakemake's local executor): the run exits with 0, and the report has one row.
Cause: Snakemake evaluates the second checkpoint, and drops its job from the DAG because no input names its
    directory. `_rerun_interrupted_jobs` in integrations/snakemake.py checks only `dag.jobs`.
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
def list_parts(wildcards):
    FIRST_STATEMENT
    directory = checkpoints.split.get().output[0]
    return sorted(map(str, Path(directory).glob("*.txt")))

rule publish:
    input: list_parts
    output: "report"
    shell: "cat {input} > report"

checkpoint select:
    output: touch("index")

checkpoint split:
    input: "index"
    output: directory("parts")
    shell:
        "mkdir parts; echo first > parts/1.txt; test -e tried || {{ touch tried; sleep 100; }}; "
        "echo second > parts/2.txt"
"""


def check_workflow(cluster, directory, first_statement):
    process = start_snakemake(directory, RULES.replace("FIRST_STATEMENT", first_statement), pilot="tomo")
    cluster.child_processes.append(process)
    wait_until(Path(directory, "tried").exists, "the job ran", 60)
    process.send_signal(signal.SIGINT)
    process.wait(60)
    next_run = subprocess.run([*process.args, "--rerun-incomplete"], cwd=directory, capture_output=True)
    exit_code, rows = next_run.returncode, read_words(f"{directory}/report")
    is_correct = rows == ["first", "second"] if exit_code == 0 else directory != "control"
    return Result(is_correct, f"the next run has {exit_code=} and {rows=}")


def check_checkpoints():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Snakemake would inherit SIG_IGN.
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", "pass"))
        return check_workflow(cluster, "workflow", "checkpoints.select.get()")


run_reproduction(check_checkpoints)
