"""After Ctrl-C, a workflow with a checkpoint fails in every later run, also with `--rerun-incomplete`.

Steps: the user presses Ctrl-C while a job that a checkpoint has added writes its output, and then runs
    `--rerun-incomplete` twice. In the control, the job's consumer names its input without the checkpoint.
Promise: INT-9 (a killed attempt's outputs are replaced).
Expected: the job runs again, and the report has both rows.
Got (28bc089, ebbcec7): each run fails with "run again with --rerun-incomplete". Release 0.4.0 reads the
    partial output instead.
Cause: Snakemake applies that option only to the DAG before checkpoints. `_cancel_input_writers` in
    integrations/snakemake.py finds the incomplete job, and raises even if the option is set.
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
    checkpoints.split.get()
    return "part"

rule publish:
    input: INPUT
    output: "report"
    shell: "cp part report"

checkpoint split:
    output: touch("index")

rule measure:
    input: "index"
    output: "part"
    shell: "echo first > part; test -e tried || {{ touch tried; sleep 100; }}; echo second >> part"
"""


def check_workflow(cluster, directory, input_text):
    process = start_snakemake(directory, RULES.replace("INPUT", input_text), pilot="tomo")
    cluster.child_processes.append(process)
    wait_until(Path(directory, "tried").exists, "the job ran", 60)
    process.send_signal(signal.SIGINT)
    process.wait(60)
    command = [*process.args, "--rerun-incomplete"]
    exit_codes = [subprocess.run(command, cwd=directory, capture_output=True).returncode for _ in range(2)]
    rows = read_words(f"{directory}/report")
    return Result(rows == ["first", "second"], f"the later runs have {exit_codes=} and {rows=}")


def check_resumption():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Snakemake would inherit SIG_IGN.
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", '"part"'))
        return check_workflow(cluster, "workflow", "list_parts")


run_reproduction(check_resumption)
