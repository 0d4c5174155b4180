"""A task succeeds and publishes a truncated result, if its slow filter is `python - <<EOF`.

Steps: a task with a result directory writes 100 lines to a Python filter that needs 15 s to copy them. The
    filter's program is a here-document, and its data come on descriptor 3 or through a named pipe. The
    control's filter is `python -c`.
Promise: TASK-22, LIM-13. docs/containment.md: if a filter is killed after 10 s, "exit code 0 becomes 74 if it
    had a file open for writing or the task has a result directory".
Expected: the task fails with exit code 74 and publishes nothing, or its result is complete.
Got: it succeeds, and its published result has 66 of 100 lines.
Cause: `FilterWait._has_only_own_input` in launch/output_filters.py exempts every Python interpreter that has
    read its program from a pipe. It sees neither a pipe on another descriptor nor a closed named pipe.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_cli, run_reproduction, start_cluster

LINE_COUNT = 100
PROGRAM = """import time
with open({source!r}) as source:
    lines = source.readlines()
with open('$NODELEASE_RESULT_DIRECTORY/lines', 'w', buffering=1) as target:
    for line in lines:
        time.sleep(0.15)
        target.write(line)
"""
PROLOGUES = {
    "control": f'exec > >(python3 -c "{PROGRAM.format(source="/dev/stdin")}")',
    "descriptor": f"exec > >(python3 - 3<&0 <<EOF\n{PROGRAM.format(source=3)}EOF\n)",
    "named-pipe": f"mkfifo fifo; python3 - <<EOF &\n{PROGRAM.format(source='fifo')}EOF\nexec > fifo",
}


def check_result(cluster, pilot):
    cluster.client.wait_for_tasks(pilot, timeout_s=60)
    [attempt] = cluster.list_attempts(pilot)
    line_count = len(read_words(f"{pilot}/1/lines"))
    is_correct = (attempt.exit_code, line_count) in ((74, 0), (0, LINE_COUNT))
    return Result(is_correct, f"{pilot}: {attempt.exit_code=}, {line_count} of {LINE_COUNT} lines published")


def check_filters():
    with start_cluster(4) as cluster:
        for pilot, prologue in PROLOGUES.items():
            cluster.start_pilot(pilot, 1)
            (result_directory := Path(pilot).absolute()).mkdir()
            Path(f"{pilot}.sh").write_text(f"{prologue}\nsleep 0.5; seq {LINE_COUNT}\n")
            options = ("--pilot", pilot, "--result-directory", result_directory)
            run_cli("task", "submit", *options, "--", "bash", f"{pilot}.sh", check=True)
        control, *results = (check_result(cluster, pilot) for pilot in PROLOGUES)
    require_control(control)
    return Result(all(each.is_correct for each in results), "; ".join(each.message for each in results))


run_reproduction(check_filters)
