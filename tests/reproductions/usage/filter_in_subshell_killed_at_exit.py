"""A reader of a named pipe that runs in a background list is killed, and the loss is not reported.

Steps: a bash script runs `mkfifo p; sort < p && echo done >&2 & exec > p`, prints 100,000 lines and exits
    with 0. The control has the same reader without `&& ...`, so no subshell is its parent.
Promise: TASK-24, LIM-13. docs/containment.md: "A process that reads a named pipe, or whose input is a pipe
    ... first gets 10 s to finish. If it is then killed, the output is reported as incomplete."
Expected: the output has every line, or the loss is reported.
Got: the task has succeeded, its output is empty, and nothing reports a loss.
Cause: `FilterWait.check_orphans` in launch/output_filters.py examines only the orphan, which is the subshell
    with /dev/null as its input, and not its children. It ends the wait, and the process group is killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster
from usage._helpers import PILOT, run_task

LINE_COUNT = 100_000


def check_output(cluster, reader):
    outcome = run_task("--", "bash", "-c", f"rm -f p; mkfifo p; {reader} & exec > p; seq {LINE_COUNT}")
    line_count = len(outcome.stdout.split())
    incomplete_count = cluster.client.get_task_summary(PILOT).incomplete_output_count
    return Result(
        outcome.state != "succeeded" or line_count == LINE_COUNT or incomplete_count > 0,
        f"with {reader=}, the task has {outcome.state} with {line_count} of {LINE_COUNT} lines, and "
        f"{incomplete_count} outputs are reported as incomplete",
    )


def check_readers():
    with start_cluster(1) as cluster:
        cluster.start_pilot(PILOT, 1)
        require_control(check_output(cluster, "sort < p"))
        return check_output(cluster, "sort < p && echo done >&2")


run_reproduction(check_readers)
