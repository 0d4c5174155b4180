"""A failed MPI world ends without waiting for the logs of its exited ranks. It needs Open MPI and /dev/fuse.

Steps: a rank calls `MPI_Abort`, and `output_directory` hangs until 5 s afterwards. In the control run the
    program succeeds.
Promise: "A run whose command has exited waits up to 10 s for its log" (docs/containment.md).
Expected: the run ends after the recovery, with its whole logs.
Got: it ends during the hang. Its logs read as incomplete until their copies have finished.
Cause: the scheduler revokes the nodes of a failed world, and a revoked node's report waits for no log.
"""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, run_reproduction, start_cluster, wait_until

import nodelease.verify

SCRIPT = 'echo started; exec ./world $1 >>"lines-$1"'


def run_world(client, filesystem, action):
    (path := Path(f"lines-{action}")).touch()
    with contextlib.ExitStack() as stack:
        filesystem.pause_server()
        stack.callback(filesystem.resume_server)
        argv = ["sh", "-c", SCRIPT, "sh", action]
        request = client.request_urgent(argv, nodes=2, deadline_s=30, walltime_s=120)
        wait_until(lambda: path.read_text().count("world") == 2, f"the world with {action=} formed")
        time.sleep(5)
        state = client.get_urgent(request.id).state
    client.wait_for_urgent(request.id, timeout_s=60)
    return Result(state == "running", f"before its logs were copied, the run had {state=}")


def check_logs():
    with start_cluster(2) as cluster, mount_slow_filesystem(cluster, "state/output") as filesystem:
        source_path = Path(nodelease.verify.__file__).with_name("world.c")
        subprocess.run(["mpicc.openmpi", source_path, "-o", "world"], check=True)
        require_control(run_world(cluster.client, filesystem, ""))
        return run_world(cluster.client, filesystem, "abort")


run_reproduction(check_logs)
