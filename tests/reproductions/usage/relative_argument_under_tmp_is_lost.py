"""A command succeeds and loses its result if an argument names an existing directory of /tmp by a relative
path.

Steps: /tmp/X-work and /tmp/X-results exist. From the first, a task, a job and an urgent request each run
    `install -D input.txt ../X-results/NAME`. The control runs use the absolute path of the same file. One
    more task is submitted from /tmp itself, and copies a file to the absolute path of a new file in that
    working directory.
Promise: NODE-2 (an existing entry stays visible if the command names it in its working directory or
    arguments) and LIM-13. The path is an argument, not a part of a script's text.
Expected: each file exists after its command has succeeded.
Got (0.4.0): all four succeed, and no file exists.
Cause: agent/containment/private_directories.py:113-127 only searches the arguments for the text "/tmp/", and
    does not resolve them against the working directory. Lines 110-112 move a working directory of /tmp to
    /tmp/.machine, so its absolute path names another directory.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_cli, run_reproduction, start_cluster
from usage._helpers import PILOT, reserve_tmp_prefix

SUBMISSIONS = {
    "task": f"task submit --pilot {PILOT} --wait",
    "job": "job submit --nodes 1 --walltime 20s --wait",
    "urgent": "urgent request --nodes 1 --deadline 20s --walltime 20s --wait",
}


def is_result_lost(submission, working_directory, source, target):
    process = run_cli(*submission.split(), "--", "install", "-D", source, target, cwd=working_directory)
    return process.returncode == 0 and not Path(working_directory, target).exists()


def check_results():
    with reserve_tmp_prefix() as prefix, start_cluster(4) as cluster:
        cluster.start_pilot(PILOT, 1)
        working_directory, output_directory = Path(f"{prefix}-work"), Path(f"{prefix}-results")
        working_directory.mkdir()
        output_directory.mkdir()
        source = working_directory / "input.txt"
        source.write_text("data\n")
        losses = []
        for kind, submission in SUBMISSIONS.items():
            control_path = Path(f"{prefix}-control-{kind}", kind)
            control_path.parent.mkdir()
            is_result_lost(submission, working_directory, source.name, control_path)
            require_setup(control_path.exists(), f"the control run of {kind=} wrote no file")
            if is_result_lost(
                submission, working_directory, source.name, f"../{output_directory.name}/{kind}"
            ):
                losses.append(kind)
        if is_result_lost(SUBMISSIONS["task"], "/tmp", source, f"{prefix}-copy.txt"):
            losses.append("task in /tmp")
        return Result(
            not losses, f"{len(losses)} of 4 commands succeeded without leaving their file: {losses}"
        )


run_reproduction(check_results)
