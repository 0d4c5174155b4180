"""A submission is rejected as invalid input, but its tasks were accepted and run.

Steps: four clients each submit one task after another with `result_directory`. An fsync on that file system
    takes 7 s. In the control run it takes 1 s. Afterwards the pilot's tasks are compared with the answers.
Promise: TASK-9, CALL-3.
Expected: a submission that raises `InvalidInputError` (exit code 2) has added no task.
Got (0.4.0): "result_directory must be writable on the pilot's service host too" is the answer to calls whose
    tasks are in the queue. The error names no key, so a user who submits again runs the work twice.
Cause: copy 0 of the call is appended, and its commit waits 5 s behind a rename (pilot/publisher.py:105). The
    SDK times out and sends copy 1. pilot/task_service.py:58-59 checks the directory again before it looks up
    the key, and pilot/publisher.py:66 turns the timeout into a final error.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import InvalidInputError, RefusedError, TaskSpec, UnavailableError

CLIENT_COUNT = 4
DURATION_S = 15


def submit_repeatedly(client, client_index):
    """Return the names of the tasks whose submission got a final error."""
    rejected_names, end_s = [], time.monotonic() + DURATION_S
    for index in itertools.takewhile(lambda _: time.monotonic() < end_s, itertools.count()):
        task = TaskSpec(command=("true",), name=f"{client_index}-{index}")
        try:
            client.submit_tasks("tomo", [task], result_directory="shared/results")
        except (InvalidInputError, RefusedError):
            rejected_names.append(task.name)
            time.sleep(0.2)
        except UnavailableError:
            pass
    return rejected_names


def compare_answers(fsync_s):
    with start_cluster(1) as cluster, mount_slow_filesystem(cluster) as filesystem:
        cluster.start_pilot("tomo", 1)
        filesystem.set_delays(fsync_s=fsync_s)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            name_lists = executor.map(submit_repeatedly, [cluster.client] * CLIENT_COUNT, range(CLIENT_COUNT))
            rejected_names = set(itertools.chain(*name_lists))
        filesystem.set_delays()
        task_ids = [task.id for task in cluster.client.list_tasks("tomo") if task.name in rejected_names]
        counts = cluster.client.wait_for_tasks("tomo", task_ids, timeout_s=200).counts if task_ids else {}
    return Result(
        not task_ids,
        f"{len(task_ids)} of {len(rejected_names)} rejected submissions added a task; "
        f"{counts.get('succeeded', 0)} of those ran",
    )


def check_answers():
    require_control(compare_answers(fsync_s=1))
    return compare_answers(fsync_s=7)


run_reproduction(check_answers)
