"""A subshell that has read a named pipe is killed at its third pipeline, and the task succeeds silently.

Steps: a script runs `(cat fifo | sort > sorted; ... | gzip > 1.gz; ... | gzip > 2.gz) &`, feeds the pipe and
    exits. The subshell needs 3 s. The control run has one pipeline less. There is no fault.
Promise: TASK-22, LIM-13. docs/containment.md: a subshell around the reader of a named pipe gets 10 s, and
    only one "that reads no pipe from outside" counts as a loop.
Expected: both files are complete, as at 747385b, or the task reports the loss.
Got: the task succeeds without a note, and an empty 2.gz is published.
Cause: `FilterWait._is_filter` in launch/output_filters.py drops an orphan that it has already taken for a
    filter once it has `_LOOP_PIPELINE_COUNT` pipelines. `cat` has exited before the first check.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

SCRIPT = """
cd "$NODELEASE_RESULT_DIRECTORY"; mkfifo fifo
(
    cat fifo | { sleep 1; sort -n; } > sorted
    for index in "$@"; do { cat sorted; sleep 1; } | gzip > "$index.gz"; done
) &
seq 1000 > fifo
rm fifo; sleep 0.3
"""


def check_result(cluster, pilot, indices):
    cluster.start_pilot(pilot, 1)
    cluster.client.submit_tasks(pilot, [["bash", "-c", SCRIPT, "-", *indices]], result_directory=pilot)
    cluster.client.wait_for_tasks(pilot, timeout_s=60)
    task = cluster.client.get_task(pilot, 1)
    sizes = {path.name: path.stat().st_size for path in sorted(Path(pilot, "1").glob("*.gz"))}
    is_complete = len(sizes) == len(indices) and all(sizes.values())
    return Result(
        is_complete or task.state != "succeeded" or task.reason is not None,
        f"the task has {task.state} with reason={task.reason!r}, and its result has {sizes=}",
    )


def check_pipelines():
    with start_cluster(3) as cluster:
        require_control(check_result(cluster, "control", ["1"]))
        return check_result(cluster, "three", ["1", "2"])


run_reproduction(check_pipelines)
