"""The reader of a named pipe is killed at once if it has closed its input, and the task succeeds silently.

Steps: a task's script starts a program in the background that reads a named pipe to its end, computes for
    3 s, and writes the result. The script feeds the pipe, deletes it and exits. In the control run the
    program closes the pipe only at its own exit. There is no fault.
Promise: TASK-22, LIM-13. docs/containment.md: a process that reads a named pipe first gets 10 s to finish,
    and if it is then killed, the output is reported as incomplete.
Expected: the result is written, or its loss is reported.
Got: the task succeeds without a note, and an empty directory is published. Without the script's last line,
    a race decides.
Cause: `FilterWait._is_filter` in launch/output_filters.py sees only the descriptors that are open after the
    main process has exited.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster

LINE_COUNT = 1000
READER = """
import os, pathlib, sys, time
text = (file := open("fifo")).read()
if sys.argv[1] == "True":
    file.close()
time.sleep(3)
pathlib.Path(os.environ["NODELEASE_RESULT_DIRECTORY"], "out").write_text(text)
"""
SCRIPT = f"""
mkfifo fifo
"$@" &
seq {LINE_COUNT} > fifo
rm fifo; sleep 0.5
"""


def check_result(closes_input):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_pilot("p", 1)
        command = ["sh", "-c", SCRIPT, "-", sys.executable, "-c", READER, str(closes_input)]
        client.submit_tasks("p", [command], result_directory="results")
        client.wait_for_tasks("p", timeout_s=60)
        task, line_count = client.get_task("p", 1), len(read_words("results/1/out"))
        return Result(
            line_count == LINE_COUNT or task.reason is not None,
            f"the task has {task.state} with reason={task.reason!r} and {line_count} of {LINE_COUNT} lines",
        )


def check_closed_input():
    require_control(check_result(closes_input=False))
    return check_result(closes_input=True)


run_reproduction(check_closed_input)
