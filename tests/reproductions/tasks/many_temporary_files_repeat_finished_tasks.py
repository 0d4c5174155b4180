"""With many files in a grant's /dev/shm or /tmp, finished tasks run again after a reclaim.

Steps: a task leaves 200,000 empty files directly in /dev/shm. Then 8 tasks wait for a file, append their id
    to a log and exit with 0. One second after the last line, an urgent request takes the node. The control
    has the same files in a subdirectory.
Promise: TASK-4 (a finished attempt never runs again) and LIM-1 (time grows no faster than the job needs).
Expected: each task writes one line, as in 0.4.0.
Got: each start and each end of a task blocks the init for about 1 s, so it is killed before it has written
    the outcomes, and the tasks run twice.
Cause: `_resolve_conflicts` in agent/containment/private_directories.py lists the private directories and
    calls `statx` for every entry, in the init's event loop, at each start and each successful end.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    create_array,
    read_words,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

TASK_COUNT = 8
SCRIPT = "echo x >> started; until [ -e go ]; do sleep 0.05; done; echo $NODELEASE_TASK_ID >> finished"


def check_reclaim(directory):
    with start_cluster(1, slots=TASK_COUNT) as cluster:
        cluster.start_pilot("tomo", 1)
        command = ("sh", "-c", f"mkdir -p {directory}; cd {directory}; seq 200000 | xargs touch")
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", *command, check=True)
        submitted_s = time.monotonic()
        cluster.client.submit_tasks("tomo", create_array(TASK_COUNT, "sh", "-c", SCRIPT))
        wait_until(lambda: len(read_words("started")) == TASK_COUNT, "the tasks started", 60)
        start_s = time.monotonic() - submitted_s
        Path("go").touch()
        wait_until(lambda: len(read_words("finished")) == TASK_COUNT, "the tasks finished")
        time.sleep(1)
        options = ("--nodes", 1, "--deadline", "4s", "--walltime", "5s")
        run_cli("urgent", "request", *options, "--", "true", check=True)
        cluster.client.wait_for_tasks("tomo", timeout_s=60)
        line_count = len(read_words("finished"))
        message = f"{TASK_COUNT} tasks took {start_s:.1f} s to start, and finished {line_count} times"
        return Result(line_count == TASK_COUNT, message)


def check_tasks():
    require_control(check_reclaim("/dev/shm/parts"))
    return check_reclaim("/dev/shm")


run_reproduction(check_tasks)
