"""A finished run keeps its node beyond its walltime while `output_directory` hangs. It needs /dev/fuse.

Steps: a command with a walltime of 3 s exits after 2 s. Another request for its node has a deadline of 9 s.
    In the control run, also during a hang, the command runs until its walltime.
Promises: URG-8 (a feasible request is granted) and TASK-14 (a hung `output_directory` delays no handoff).
Expected: the second request is granted.
Got: it is refused, because the first holds the node until 9 s after its walltime.
Cause: `Ownership.complete_report` hides an exit for `RANK_LOG_TIMEOUT_S`, even after the walltime.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, require_setup, run_reproduction, start_cluster


def request_node(duration_s):
    with start_cluster(1) as cluster, mount_slow_filesystem(cluster, "state/output") as filesystem:
        filesystem.pause_server()
        argv = ["sh", "-c", f"echo started; sleep {duration_s}"]
        first = cluster.client.request_urgent(argv, nodes=1, deadline_s=20, walltime_s=3)
        require_setup(first.status == "granted", f"the first request is {first.status}: {first.reason}")
        second = cluster.client.request_urgent(["true"], nodes=1, deadline_s=9, walltime_s=3)
        return Result(second.status == "granted", f"the second request is {second.status}: {second.reason}")


def check_handoff():
    require_control(request_node(duration_s=60))
    return request_node(duration_s=2)


run_reproduction(check_handoff)
