"""A kill that hits a main process during its exit publishes the truncated result of its filter, with no note.

Steps: a task runs `exec > >(gzip > $NODELEASE_RESULT_DIRECTORY/out.gz); exec PROGRAM`. The program has 4 GiB
    of memory, prints its lines and exits with 0. While the kernel frees that memory, an urgent request with a
    grace of 0 takes the node. The control run has no request.
Promise: TASK-3, TASK-6 and TASK-22. docs/containment.md: a reclaim that kills a filter "counts as if it had
    hit the main process".
Expected: the task runs again, or its result is complete.
Got: the task succeeds at its first attempt, out.gz is published empty, and nothing is reported as incomplete.
Cause: `Supervisor.kill_attempt` (agent/containment/supervisor.py) sets only `kill_kind` for a main process
    that is not yet reaped. `reap_children` then creates no `FilterWait`, and `Attempt.get_kind` ignores
    `kill_kind` for exit code 0. A pipe closes after the memory is freed, so the filter never saw its end.
"""

import gzip
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease import TaskSpec

LINE_COUNT = 1000
PROGRAM = f"""
import mmap, os
is_first = os.environ["NODELEASE_ATTEMPT"] == "1"
memory = mmap.mmap(-1, 4 << 30 if is_first else 4096, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)
print(*range({LINE_COUNT}), sep="\\n", flush=True)
open("exiting", "w").close()
os._exit(0)
"""
SCRIPT = 'exec > >(gzip > "$NODELEASE_RESULT_DIRECTORY/out.gz"); exec "$@"'


def check_result(*, has_request):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_pilot("p", 1)
        command = ("bash", "-c", SCRIPT, "-", sys.executable, "-c", PROGRAM)
        client.submit_tasks("p", [TaskSpec(command=command)], result_directory=Path("results").absolute())
        end_time_s = time.monotonic() + 40
        while not Path("exiting").exists():
            require_setup(time.monotonic() < end_time_s, "the program has not exited within 40 s")
            time.sleep(0.002)
        if has_request:
            client.request_urgent(["true"], nodes=1, deadline_s=10, grace_s=0, walltime_s=10)
        client.wait_for_tasks("p", timeout_s=30)
        task = client.get_task("p", 1)
        require_setup(task.state == "succeeded", f"the task has {task.state}: {task.reason}")
        line_count = len(gzip.decompress(Path("results/1/out.gz").read_bytes()).split())
        return Result(
            line_count == LINE_COUNT,
            f"the task has succeeded after {task.attempt_count} attempts with reason={task.reason!r}, and "
            f"its published result has {line_count} of {LINE_COUNT} lines",
        )


def check_reclaim():
    require_control(check_result(has_request=False))
    return check_result(has_request=True)


run_reproduction(check_reclaim)
