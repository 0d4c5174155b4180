"""With `--result-directory`, a task loses exported shell functions and some variables.

Steps: the submitter has exported the bash function `module`, as Lmod and Environment Modules do. It submits
    tasks with `--env fit.energy=12.4 --env beam-line=7`, with and without `--result-directory`.
Promise: CLI-6.
Expected: each task has the function and both variables, as it does without `--result-directory`.
Got (0.4.0): all three are missing where /bin/sh is dash, as on Debian and Ubuntu. The task succeeds with its
    default values.
Cause: result_directories.py:53 starts the command through `/bin/sh -c`, and dash drops each variable whose
    name is not a shell identifier. The wrapper also finds `rm` and `mkdir` through the task's own `PATH`.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster

SCRIPT = "printenv fit.energy beam-line; module load tomopy 2> /dev/null; true"
EXPECTED_WORDS = ["12.4", "7", "loaded"]


def check_environment(cluster, *options):
    environment = os.environ | {"BASH_FUNC_module%%": "() { echo loaded; }"}
    options += ("--env", "fit.energy=12.4", "--env", "beam-line=7", "--wait")
    run_cli(
        "task", "submit", "--pilot", "tomo", *options, "--", "bash", "-c", SCRIPT, env=environment, check=True
    )
    task_id = cluster.client.list_tasks("tomo")[-1].id
    words = cluster.client.read_task_logs("tomo", task_id).decode().split()
    return Result(words == EXPECTED_WORDS, f"the task printed {words}; expected {EXPECTED_WORDS}")


def check_variables():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_environment(cluster))
        return check_environment(cluster, "--result-directory", "results")


run_reproduction(check_variables)
