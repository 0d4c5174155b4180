"""A step silently ignores the `MASTER_PORT` and the `CUDA_VISIBLE_DEVICES` that its caller has set.

Steps: on a node with 2 GPUs, the script of a `--once` job gives a step its own port and GPU, as it must for
    two trainings side by side. It does so in the environment of `nodelease exec`, and with `--env`. No fault
    is needed. The control is the variable SAMPLE.
Promise: MPI-6 (`nodelease exec` passes on the environment), CLI-6 (`--env` sets a variable).
Expected: the step gets the caller's values, or is rejected.
Got (747385b): the step succeeds with the run's port and both GPUs, so concurrent steps share them.
Cause: launch/step_processes.py:171 applies `create_rank_variables` after the command's environment.
    client/inheritance.py:69 also omits each name of NODELEASE_RUN_VARIABLES, even if its value has changed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import CLI, NO_HEADROOM, Result, read_words, require_setup, run_reproduction, start_cluster


def read_step_values(client, name, value):
    script = (
        f'exec > {name}; {name}={value} "$@" exec -- printenv {name}; '
        f'"$@" exec --env {name}={value} -- printenv {name}'
    )
    job = client.submit_job(["sh", "-c", script, "sh", *CLI], nodes=1, walltime_s=60, is_once=True)
    client.wait_for_job(job.id)
    return read_words(name)


def check_variables():
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        cluster.replace_agent("node0001", "--slots", 1, "--gpus", 2)
        values = read_step_values(cluster.client, "SAMPLE", "7")
        require_setup(values == ["7", "7"], f"the control run has {values=}")
        errors = []
        for name, expected in (("MASTER_PORT", "19501"), ("CUDA_VISIBLE_DEVICES", "1")):
            if set(values := read_step_values(cluster.client, name, expected)) - {expected}:
                errors.append(f"{name}={expected} arrived as {values}")
        return Result(not errors, f"{len(errors)} of 2 variables were replaced {errors}")


run_reproduction(check_variables)
