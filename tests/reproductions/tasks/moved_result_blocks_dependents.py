"""After a published result is moved away, a restarted pilot never starts the task's dependents.

Steps: a task with one retry fails twice. The user deletes the pilot, and starts the workflow again under the
    same names. Now the task succeeds at once, and the user moves `DIR/1` to another directory. The cluster is
    stopped and started, and a task with `--after 1` is submitted. The control run deletes
    `DIR/.attempts-PILOT` with the first pilot. No fault is needed.
Promise: TASK-10, TASK-11, TASK-22.
Expected: the dependent runs, and `task wait` and `task submit --wait` exit with 0.
Got: the dependent stays queued for ever. `task wait 1` has exit code 1 for the succeeded task, and so has
    each later `task submit --wait --result-directory DIR` whose tasks succeed.
Cause: pilot/publisher.py:146 and client/result_directories.py:41 take any directory `ID.N` in the staging
    directory, here the former queue's `1.2`, for a sign that the success of task ID is not published. The
    absence of both `1.1` and `DIR/1` is an error in results/directories.py:100-102, which never clears.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    get_last_line,
    poll_until,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

SUBMISSION = ("task", "submit", "--pilot", "tomo")
OPTIONS = ("--result-directory", "results", "--retries", 1, "--wait", "--")


def stop_pilot(client):
    client.stop_pilot("tomo")
    wait_until(lambda: client.get_pilot("tomo").state == "ended", "the pilot ended")


def run_workflow(*, keeps_former_attempts):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 1)
        run_cli(*SUBMISSION, *OPTIONS, "false")
        stop_pilot(client)
        run_cli("pilot", "delete", "tomo", check=True)
        if not keeps_former_attempts:
            shutil.rmtree("results/.attempts-tomo")
        cluster.start_pilot("tomo", 1)
        run_cli(*SUBMISSION, *OPTIONS, "true", check=True)
        Path("results/1").rename("delivered")
        second = run_cli(*SUBMISSION, *OPTIONS, "true")
        restart_pilot_process(cluster)
        run_cli(*SUBMISSION, "--after", 1, "--", "true", check=True)
        poll_until(lambda: client.get_task("tomo", 3).state == "succeeded", 20)
        dependent = client.get_task("tomo", 3)
        wait = run_cli("task", "wait", "--pilot", "tomo", 1)
    return Result(
        (second.returncode, wait.returncode, dependent.state) == (0, 0, "succeeded"),
        f"the second submission has exit code {second.returncode} ({get_last_line(second.stderr)}), "
        f"`task wait 1` has {wait.returncode}, and task 3 is {dependent.state}: {dependent.explanation}",
    )


def restart_pilot_process(cluster):
    cluster.run_local("down")
    cluster.run_local("up")
    cluster.client.wait_for_pilot("tomo", node_count=1, timeout_s=30)


def check_workflow():
    require_control(run_workflow(keeps_former_attempts=False))
    return run_workflow(keeps_former_attempts=True)


run_reproduction(check_workflow)
