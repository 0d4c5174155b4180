"""A task ends as `cancelled` although its result is published as `DIR/ID`.

Steps: the service host loses the mount of the result directory while a task runs, so the pilot's rename
    fails. The user takes both steps that docs/tasks.md offers: `task publish DIR`, and, because the task
    stays `running`, `task cancel`. The control run leaves out `task publish`. The script needs root.
Promise: TASK-22 (only the recorded success is published).
Expected: the task has succeeded if `DIR/1` exists.
Got: the task is `cancelled` for good, and `DIR/1` exists.
Cause: client/result_directories.py:41 publishes a task whose success is not recorded yet, and does not tell
    the pilot. pilot/publisher.py:187 takes its own failed rename for proof that nobody has made one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace
from support import Result, poll_until, require_control, run_cli, run_reproduction, start_cluster, wait_until

SCRIPT = 'until test -e go; do sleep 0.1; done; echo volume > "$NODELEASE_RESULT_DIRECTORY/slice"'


def cancel_staged_task(*, publishes_from_client):
    with start_cluster(1) as cluster:
        client, directory = cluster.client, Path("shared").absolute()
        directory.mkdir()
        hosts = [each["name"] for each in cluster.list_processes() if each["name"].startswith("service")]
        restart_in_mount_namespace(cluster, hosts)
        cluster.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [["sh", "-c", SCRIPT]], result_directory="shared/results")
        run_in_mount_namespace(cluster, hosts[0], "mount", "-t", "tmpfs", "tmpfs", directory)
        Path("go").touch()
        wait_until(lambda: "cannot rename" in (client.get_task("tomo", 1).reason or ""), "the rename failed")
        if publishes_from_client:
            run_cli("task", "publish", "--pilot", "tomo", "shared/results", check=True)
        poll_until(lambda: client.get_task("tomo", 1).state != "running", 6)
        run_cli("task", "cancel", "--pilot", "tomo", 1, check=True)
        poll_until(lambda: client.get_task("tomo", 1).state != "running", 6)
        run_in_mount_namespace(cluster, hosts[0], "umount", "--lazy", directory)
        wait_until(lambda: client.get_task("tomo", 1).state != "running", "the task finished")
        state, is_published = client.get_task("tomo", 1).state, (directory / "results/1/slice").exists()
    return Result(is_published == (state == "succeeded"), f"the task has {state=}, and {is_published=}")


def check_cancellation():
    require_control(cancel_staged_task(publishes_from_client=False))
    return cancel_staged_task(publishes_from_client=True)


run_reproduction(check_cancellation)
