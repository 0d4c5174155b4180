"""A release after exit code 0 gives `cancelled` while `output_directory` hangs. It needs /dev/fuse.

Steps: a request is released 4 s after its command has exited with 0. The control run has no hang.
Promise: TASK-14 (a hung `output_directory` delays nothing else).
Expected: the run succeeds.
Got: it is `cancelled`.
Cause: the leader does not learn of the exit while the agent waits for the log.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, run_reproduction, start_cluster, wait_until


def release_request(*, is_hung):
    with start_cluster(1) as cluster, mount_slow_filesystem(cluster, "state/output") as filesystem:
        if is_hung:
            filesystem.pause_server()
        argv = ["sh", "-c", "echo started; touch exited"]
        request = cluster.client.request_urgent(argv, nodes=1, deadline_s=20, walltime_s=60)
        wait_until(Path("exited").exists, "the command exited")
        time.sleep(4)
        request = cluster.client.release_urgent(request.id)
        return Result(request.state == "succeeded", f"the run has state {request.state}")


def check_result():
    require_control(release_request(is_hung=False))
    return release_request(is_hung=True)


run_reproduction(check_result)
