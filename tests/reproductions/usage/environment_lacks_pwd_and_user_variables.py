"""A command gets no PWD, and silently loses the user's own variables whose names start with FLUX_ or PBS_.

Steps: the submitter has PWD, FLUX_SCALE=2.5 and PBS_CONCENTRATION=0.1, and is in no batch job. A task, a job
    and an urgent request run `env`. The control variable is PHOTON_FLUX.
Promise: CLI-6 (the submitter's working directory and environment, less the variables that describe the
    machine, login or batch job) and LIM-13.
Expected: PWD names the working directory, and the user's variables arrive.
Got (0.4.0): all three are unset, with no message. In a Makefile, `$(PWD)/build` is then `/build`, and a
    program that has a default for FLUX_SCALE succeeds with another result.
Cause: client/inheritance.py:17-19 omits PWD and every FLUX_*, PBS_* and LSB_* name, and nothing on the node
    sets PWD.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_cli, run_reproduction, start_cluster
from usage._helpers import PILOT, run_task

SUBMISSIONS = {
    "job": "job submit --nodes 1 --walltime 20s --wait -- env",
    "urgent": "urgent request --nodes 1 --deadline 20s --walltime 20s --wait -- env",
}


def check_environment():
    with start_cluster(4) as cluster:
        cluster.start_pilot(PILOT, 1)
        variables = {"PWD": os.getcwd(), "FLUX_SCALE": "2.5", "PBS_CONCENTRATION": "0.1"}
        os.environ.update(variables, PHOTON_FLUX="1e12")
        outputs = {
            kind: run_cli(*submission.split(), check=True).stdout for kind, submission in SUBMISSIONS.items()
        }
        outputs["task"] = run_task("--", "env").stdout
        missing_names = {}
        for kind, output in outputs.items():
            lines = output.splitlines()
            require_setup("PHOTON_FLUX=1e12" in lines, f"the {kind} lacks the control variable")
            missing_names[kind] = [
                name for name, value in variables.items() if f"{name}={value}" not in lines
            ]
        return Result(not any(missing_names.values()), f"{missing_names=}")


run_reproduction(check_environment)
