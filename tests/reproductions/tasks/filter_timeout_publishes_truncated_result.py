"""A filter that needs over 10 s is killed, and the task succeeds with a truncated, published result.

Steps: a task writes its result through `exec > >(FILTER > $NODELEASE_RESULT_DIRECTORY/out)`. The filter,
    like `sort | xz`, needs 13 s after the script's exit, or 4 s in the control run. A dependent counts the
    lines of the published result. There is no fault.
Promise: TASK-3 (the result comes from an attempt that ended before nodelease signalled it), TASK-22, LIM-13
    (default settings give no wrong result, and a note is no fix).
Expected: the filter finishes or the task does not succeed, as when a reclaim or a time limit kills a filter.
Got: the attempt is a success with a note on its output. Its truncated directory is published, the dependent
    succeeds on it, `task wait` exits with 0, and `task resubmit` has no task to repeat.
Cause: at `FILTER_TIMEOUT_S`, `Supervisor._await_filters` in agent/containment/supervisor.py kills the filter
    and leaves the outcome `exited`. Only `_end_filter_wait` treats a killed filter as no success.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_cli, run_reproduction, start_cluster

LINE_COUNT = 1000
SCRIPT = f"""
exec > >({{ read -r line; echo "$line"; sleep "$1"; cat; }} > "$NODELEASE_RESULT_DIRECTORY/out")
seq {LINE_COUNT}
"""


def check_result(filter_duration_s):
    with start_cluster(1) as cluster:
        cluster.start_pilot("p", 1)
        submit, command = ("task", "submit", "--pilot", "p"), ("bash", "-c", SCRIPT, "-", filter_duration_s)
        run_cli(*submit, "--result-directory", "results", "--", *command, check=True)
        run_cli(*submit, "--after", 1, "--", "sh", "-c", "wc -l < results/1/out > count", check=True)
        exit_code = run_cli("task", "wait", "--pilot", "p").returncode
        task, counts = cluster.client.get_task("p", 1), read_words("count")
        return Result(
            task.state != "succeeded" or counts == [str(LINE_COUNT)],
            f"`task wait` has {exit_code=}, task 1 has {task.state} with reason={task.reason!r}, and its "
            f"dependent has read {counts} of {LINE_COUNT} lines",
        )


def check_slow_filter():
    require_control(check_result(4))
    return check_result(13)


run_reproduction(check_slow_filter)
