"""A reclaim kills a task's filter, and the task succeeds with a truncated result instead of running again.

Steps: a task writes its result through `exec > >(FILTER > $NODELEASE_RESULT_DIRECTORY/out)`. The filter needs
    4 s after the script's exit. An urgent request takes the node in that time. A dependent counts the lines
    of the published result. The control has no request.
Promise: TASK-3 and TASK-6 (a reclaim queues the attempt again), OWN-10, TASK-22. docs/containment.md: a
    filter "first gets 10 s to finish".
Expected: the filter finishes, or the task runs again, so the dependent reads every line.
Got: the attempt is a success with exit code 0 and a note on its output. Its truncated directory is published,
    the dependent succeeds on it, `task wait` exits with 0, and `task resubmit` has no task to repeat.
Cause: `Supervisor.kill_attempt` in agent/containment/supervisor.py ends the filter wait, but sets `kill_kind`
    only if the main process still runs, so the outcome stays `exited`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_cli, run_reproduction, start_cluster, wait_until

LINE_COUNT = 1000
SCRIPT = f"""
exec > >({{ read -r line; echo "$line"; sleep 4; cat; }} > "$NODELEASE_RESULT_DIRECTORY/out")
seq {LINE_COUNT}; touch "$1"
"""


def check_result(has_request):
    with start_cluster(1) as cluster:
        cluster.start_pilot("p", 1)
        submit = ("task", "submit", "--pilot", "p")
        run_cli(
            *submit, "--result-directory", "results", "--", "bash", "-c", SCRIPT, "-", "exited", check=True
        )
        run_cli(*submit, "--after", 1, "--", "sh", "-c", "wc -l < results/1/out > count", check=True)
        wait_until(Path("exited").exists, "the script exited")
        time.sleep(0.3)
        if has_request:
            options = ("--nodes", 1, "--deadline", "3s", "--walltime", "10s", "--wait")
            run_cli("urgent", "request", *options, "--", "true", check=True)
        exit_code = run_cli("task", "wait", "--pilot", "p").returncode
        task, counts = cluster.client.get_task("p", 1), read_words("count")
        return Result(
            exit_code != 0 or counts == [str(LINE_COUNT)],
            f"`task wait` has {exit_code=}, task 1 has {task.state} after {task.attempt_count} attempts, and "
            f"its dependent has read {counts} of {LINE_COUNT} lines",
        )


def check_reclaim():
    require_control(check_result(has_request=False))
    return check_result(has_request=True)


run_reproduction(check_reclaim)
