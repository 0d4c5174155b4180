"""`urgent extend` succeeds while a node's keeper is paused, and the command is killed at its former walltime.

Steps: a request with a walltime of 8 s runs `sleep 12`. The node's keeper processes are paused, the request
    is extended to 60 s, and the keepers resume 9 s later. The control run has no pause.
Promise: JOB-2 (a confirmed extension holds on every rank) and OWN-14.
Expected: the extension is an error, or the request succeeds.
Got (0.4.0): the extension succeeds. The command gets SIGKILL after 8 s, and the request fails with a `lost`
    rank.
Cause: agent/fence.py:299-305 reports the Grant's new version at once. The new deadline only goes into the
    keeper's socket, without an acknowledgement (agent/containment/keeper_handle.py:73-79), so the former
    kernel timer stays armed.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import find_descendants, pause_processes
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease import ConflictError, UnavailableError


def extend_request(cluster, *, is_keeper_paused):
    client, agent_pid = cluster.client, cluster.get_pid("node0001")
    request = client.request_urgent(["sleep", "12"], nodes=1, deadline_s=20, walltime_s=8)
    time.sleep(1)
    keeper_pids = find_descendants(agent_pid, "nodelease-keep")
    require_setup(request.status == "granted" and keeper_pids, f"{request.status=}, {keeper_pids=}")
    with pause_processes(keeper_pids if is_keeper_paused else []):
        try:
            client.extend_urgent(request.id, 60)
        except (ConflictError, UnavailableError) as error:
            return Result(is_keeper_paused, f"the extension is an error: {error}")
        time.sleep(9)
    request = client.wait_for_urgent(request.id, timeout_s=70)
    message = (
        f"extended to 60 s; {request.state} after "
        f"{request.end_time - request.start_time:.1f} s ({request.reason})"
    )
    return Result(request.state == "succeeded", message)


def check_extension():
    with start_cluster(1) as cluster:
        require_control(extend_request(cluster, is_keeper_paused=False))
        return extend_request(cluster, is_keeper_paused=True)


run_reproduction(check_extension)
