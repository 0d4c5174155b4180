"""A script that logs through a named pipe succeeds, and its output is lost without a report.

Steps: a POSIX script, which has no process substitution, runs `mkfifo p; FILTER < p & exec > p`. The filter
    is `sort`, which writes after the script's exit. The control uses `exec > >(FILTER)`.
Promise: TASK-24. docs/containment.md: "A process whose input is a pipe ... first gets 10 s to finish".
Expected: the output has every line, or the loss is reported.
Got: the task has succeeded, its output is empty, and nothing reports a loss.
Cause: `FilterWait._is_filter` in launch/output_filters.py accepts only a link that starts with "pipe:". That
    of a named pipe is its path.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster
from usage._helpers import PILOT, run_task

LINE_COUNT = 100_000


def check_output(redirection):
    outcome = run_task("--", "bash", "-c", f"{redirection}; seq {LINE_COUNT}")
    line_count = outcome.stdout.count("\n")
    is_correct = line_count == LINE_COUNT or "incomplete" in outcome.stdout + outcome.stderr
    return Result(is_correct, f"the task is {outcome.state} with {line_count=} of {LINE_COUNT}")


def check_filters():
    with start_cluster(1) as cluster:
        cluster.start_pilot(PILOT, 1)
        require_control(check_output("exec > >(sort)"))
        return check_output("mkfifo log.pipe; sort < log.pipe & exec > log.pipe")


run_reproduction(check_filters)
