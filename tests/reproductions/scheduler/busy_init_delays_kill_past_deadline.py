"""A feasible request is refused, because the init is still preparing the notice when the grace ends.

Steps: a task opens 10,000 files and forks 128 sleeping workers. A request with a deadline of 8 s needs its
    node. In the control run the task opens 10 files. There is no fault.
Promise: URG-8 (a pilot cannot veto or delay), URG-16 (the grace is the most time before SIGKILL), URG-10.
Expected: the task is killed at most 2 s after the grace, and the request is granted, as in release 0.4.0 and
    at 747385b.
Got: the request is refused because the node is "not empty yet", and the task is killed later for nobody.
Cause: `_select_processes` in agent/supervisor/notice.py reads every descriptor of every process, and the
    init reads no `CloseContainment` meanwhile. `_time_out_close` in agent/containment/init_handle.py spares a
    runnable init for up to 30 s, and nothing else kills its commands.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster, wait_until

PROGRAM = """
import os, resource, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
descriptors = [os.open(sys.executable, os.O_RDONLY) for _ in range(int(sys.argv[1]))]
if all(os.fork() for _ in range(128)):
    open("started", "w").close()
time.sleep(100)
"""


def check_request(file_count):
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        cluster.start_busy_pilot("p", 1, command=(sys.executable, "-c", PROGRAM, str(file_count)))
        wait_until(Path("started").exists, "the workers started")
        answer = cluster.client.request_urgent(["true"], nodes=1, deadline_s=8, walltime_s=5)
        return Result(
            answer.status == "granted", f"with {file_count=}, the request is {answer.status}: {answer.reason}"
        )


def check_busy_init():
    require_control(check_request(10))
    return check_request(10_000)


run_reproduction(check_busy_init)
