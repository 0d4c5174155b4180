"""Clients see a task's success while its result directory is not published, after a stall of 5 s.

Steps: a task with `--result-directory` ends while the pilot's publisher process is paused. A client follows
    the results, and looks for `DIR/ID` when it gets the success. The control run has no pause.
Promise: TASK-22 (published "before any client or dependent sees the success").
Expected: `DIR/ID` exists when a client sees the success.
Got (0.4.0): after 5 s the result stream and `task show` report `succeeded` with no `reason`, and `DIR/ID` is
    absent. Only a wait reports the failed publication.
Cause: pilot/publisher_process.py:36-42 gives up after `REPLY_TIMEOUT_S`, and pilot/publisher.py:103-105 then
    completes the commit. pilot/views.py ignores `queue.unpublished_attempts` in `list_results`, `list_tasks`
    and `explain_task`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import find_descendants, pause_processes
from support import Result, poll_until, require_control, require_setup, run_reproduction, start_cluster

from nodelease import UnavailableError

SCRIPT = 'while ! test -e go; do sleep 0.1; done; echo 42 > "$NODELEASE_RESULT_DIRECTORY/value"'


def read_result(*, is_publisher_paused):
    with start_cluster(2) as cluster:
        client = cluster.client

        def find_success():
            try:
                results = client.read_task_results("tomo", 0).results
            except UnavailableError:
                return None
            return next((result.task for result in results if result.task.state == "succeeded"), None)

        cluster.start_pilot("tomo", 1)
        Path("results").mkdir()
        client.submit_tasks("tomo", [["sh", "-c", SCRIPT]], result_directory="results")
        publisher_pids = find_descendants(cluster.get_pid("tomo"), "nodelease.agent.publisher")
        require_setup(publisher_pids, "the pilot has no publisher process")
        with pause_processes(publisher_pids if is_publisher_paused else []):
            Path("go").touch()
            if not (task := poll_until(find_success, 20)):
                return Result(is_publisher_paused, "no success is shown")
            is_published, explanation = (
                Path("results/1/value").exists(),
                client.get_task("tomo", 1).explanation,
            )
        return Result(is_published, f"succeeded with {task.reason=} and {explanation=}; {is_published=}")


def check_publication():
    require_control(read_result(is_publisher_paused=False))
    return read_result(is_publisher_paused=True)


run_reproduction(check_publication)
