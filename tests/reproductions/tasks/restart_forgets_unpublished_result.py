"""A pilot that restarts while its host lacks the result directory's mount never publishes a pending result.

Steps: the service hosts lose the mount of the result directory, which the nodes keep. A task succeeds, its
    rename fails, and its dependent waits, as documented. The pilot's process is killed and replaced; the
    control run omits that. 10 s later the mount returns. The script needs root, and mounts only in a private
    namespace.
Promise: TASK-22, TASK-23 ("The pilot repeats a failed rename").
Expected: `DIR/1` is published when the mount returns, and then the dependent runs.
Got (0.4.0): the dependent starts at once without `DIR/1`, `task wait 1` has exit code 0, and the pilot never
    publishes the result.
Cause: results/directories.py:81 takes a staging directory that is missing for an empty one, although the
    stored list says that a success was staged there. pilot/publisher.py:128 then counts it as settled.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    CLI,
    Result,
    poll_until,
    read_words,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

from nodelease import TaskSpec

SERVICE_HOSTS = ("service1", "service2")
PARENT_SCRIPT = (
    'until [ -e released ]; do sleep 0.05; done; echo volume > "$NODELEASE_RESULT_DIRECTORY/slice"'
)
DEPENDENT_SCRIPT = "cat shared/results/*/slice > merged; true"


def run_workflow(*, kills_pilot):
    with start_cluster(1) as cluster:

        def run_on_service_hosts(*command):
            subprocess.run(
                ["nsenter", "--mount", f"--target={cluster.get_pid('service1')}", *command], check=True
            )

        client, mount_point = cluster.client, Path("shared").absolute()
        (mount_point / "results").mkdir(parents=True)
        for name in SERVICE_HOSTS:
            os.kill(cluster.get_pid(name), signal.SIGTERM)
        wait_until(
            lambda: all(p["name"] not in SERVICE_HOSTS for p in cluster.list_processes()), "they exited"
        )
        start_command = (*CLI, "local", "start", "--state-dir", cluster.state_directory, *SERVICE_HOSTS)
        subprocess.run(["unshare", "--mount", *start_command], check=True, stdout=subprocess.DEVNULL)
        cluster.start_pilot("tomo", 1)
        parent = TaskSpec(command=("sh", "-c", PARENT_SCRIPT), key="parent")
        dependent = TaskSpec(command=("sh", "-c", DEPENDENT_SCRIPT), after=("parent",))
        client.submit_tasks("tomo", [parent, dependent], result_directory="shared/results")
        run_on_service_hosts("mount", "-t", "tmpfs", "tmpfs", mount_point)  # An empty mount point.
        Path("released").touch()
        wait_until(lambda: any(mount_point.rglob("slice")), "the task wrote its result")
        time.sleep(3)
        if kills_pilot:
            os.kill(cluster.list_processes("pilot")[0]["pid"], signal.SIGKILL)
        time.sleep(10)
        run_on_service_hosts("umount", mount_point)
        is_published = poll_until(Path("shared/results/1/slice").exists, 20)
        summary = client.wait_for_tasks("tomo", timeout_s=30)
        merged_words = read_words("merged")
    return Result(
        is_published and merged_words == ["volume"],
        f"{is_published=}, the dependent has read {merged_words}, {summary.counts['succeeded']} succeeded, "
        f"{summary.publication_error=}",
    )


def check_workflow():
    require_control(run_workflow(kills_pilot=False))
    return run_workflow(kills_pilot=True)


run_reproduction(check_workflow)
