"""One node without the program rejects a valid request, if the nodes that have it answer after 0.25 s.

Steps: of 3 nodes, the first lacks the program's mount, and runs a long job. The client and the two idle
    nodes have it. Their agents pause for 0.8 s while a request of 1 node with a deadline of 30 s arrives. A
    slow file system has the same effect. The control run has no pause.
Promise: URG-8 (every feasible request is granted), OWN-14 (a pause may cost time, but never a right answer),
    URG-20. docs/runs.md: "Up to 8 suitable nodes are asked, and one that has them suffices".
Expected: the request is granted, as in 0.4.0.
Got: `InvalidInputError`, which no client retries, after 0.25 s of the 30 s.
Cause: `require_program` (scheduler/api/program_check.py) rejects if `errors` is not empty at its timeout,
    although other nodes have not answered. The client no longer skips the check for a program that it has.
"""

import ctypes
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import wait_for_running_ranks
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease import InvalidInputError

PAUSE_S = 0.8
CLONE_NEWNS = 0x20000


def hide_directory(path):
    """Mount an empty file system on `path` in a new mount namespace."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise OSError("unshare(CLONE_NEWNS) has failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "empty", path], check=True)


def send_request(cluster, program, *, has_pause):
    pids = [cluster.get_pid(name) for name in ("node0002", "node0003")] if has_pause else []
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(PAUSE_S, os.kill, (pid, signal.SIGCONT)).start()
    try:
        request = cluster.client.request_urgent([str(program)], nodes=1, deadline_s=30, walltime_s=10)
    except InvalidInputError as error:
        return Result(False, f"the request has raised {error!r}")
    state = cluster.client.wait_for_urgent(request.id, timeout_s=30).state
    return Result(state == "succeeded", f"the request is {request.status}, and has {state}")


def check_request():
    require_setup(os.geteuid() == 0, "the mount needs root")
    program = Path("software", "reconstruct").absolute()
    program.parent.mkdir()
    program.write_text("#!/bin/sh\n")
    program.chmod(0o755)
    with start_cluster(3) as cluster:
        cluster.replace_agent("node0001", "--slots", 1, preexec_fn=lambda: hide_directory(program.parent))
        cluster.client.submit_job(
            ["sleep", "300"], id="long", nodes=1, walltime_s=300, labels={"agent": "replaced"}
        )
        job = wait_for_running_ranks(cluster.client.get_job, "long")
        require_setup(job.ranks[0].node == "node0001", f"the job runs on {job.ranks[0].node}")
        require_control(send_request(cluster, program, has_pause=False))
        return send_request(cluster, program, has_pause=True)


run_reproduction(check_request)
