"""A Snakemake job whose `runtime` rounds to 0 minutes aborts the whole workflow.

Steps: a rule has `runtime=lambda wildcards, input: 2 * input.size_mb`, and its input is small. No fault is
    needed. The control is the same workflow with Snakemake's local executor.
Promise: INT-9 (`runtime` becomes the estimate, which is only advice).
Expected: the workflow succeeds.
Got (0.4.0): "cannot submit the job of fit: estimate_s=0 must be greater than 0", and Snakemake exits with 1.
Cause: integrations/snakemake.py:132 passes 0 as `estimate_s`.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import read_snakemake_log, start_snakemake
from support import Result, require_control, run_reproduction, start_cluster

SNAKEFILE = """
rule fit:
    input: "Snakefile"
    output: "fit"
    resources: runtime=lambda wildcards, input: 2 * input.size_mb
    shell: "cp {input} {output}"
"""


def check_workflow(directory, pilot):
    exit_code = start_snakemake(directory, SNAKEFILE, pilot=pilot).wait()
    errors = [line for line in read_snakemake_log(directory).splitlines() if line.startswith("nodelease:")]
    return Result(exit_code == 0, f"Snakemake has {exit_code=} and {errors=}")


def check_runtime():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow("control", None))
        return check_workflow("workflow", "tomo")


run_reproduction(check_runtime)
