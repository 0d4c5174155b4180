"""An idle `NodeleaseCluster` worker exits at once at its signal, but its node is held for the whole notice.

Steps: A pilot has a notice of 15 s, as docs/integrations.md advises for Dask. An urgent request with a long
    grace takes one node, and then the pilot is stopped. The control has tasks that exit at SIGTERM.
Promise: INT-8, URG-16 (the grace is the most time that victims get). docs/tasks.md, "Checkpoints".
Expected: each node changes its owner within about 1 s, as in 0.4.0.
Got: both wait for SIGKILL at the end of the notice.
Cause: `start_sentinel` in integrations/dask_worker.py leaves two processes that block every signal and never
    exit. agent/containment/notice.py `_select_processes` awaits each process that blocks the signal.
Needs: dask[distributed].
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import distributed
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

from nodelease.integrations.dask import NodeleaseCluster

NOTICE_S = 15


def check_handoffs(cluster, pilot):
    started_at_s = time.monotonic()
    request = cluster.client.request_urgent(["true"], nodes=1, deadline_s=120, walltime_s=5, grace_s=30)
    grant_s = time.monotonic() - started_at_s
    require_setup(request.status == "granted", f"the request is {request.status}")
    started_at_s = time.monotonic()
    cluster.client.stop_pilot(pilot)
    wait_until(lambda: cluster.count_nodes("free") == 2, "both nodes were free")
    stop_s = time.monotonic() - started_at_s
    message = f"with {NOTICE_S=}, the grant took {grant_s:.1f} s and the pilot's stop {stop_s:.1f} s"
    return Result(max(grant_s, stop_s) < NOTICE_S / 2, message)


def check_workers():
    with start_cluster(2) as cluster:
        cluster.start_busy_pilot("control", 2, notice_s=NOTICE_S)
        require_control(check_handoffs(cluster, "control"))
        cluster.start_pilot("tomo", 2, notice_s=NOTICE_S)
        with NodeleaseCluster("tomo", host="127.0.0.1") as workers, distributed.Client(workers) as client:
            client.wait_for_workers(2, timeout=60)
            time.sleep(2)
            return check_handoffs(cluster, "tomo")


run_reproduction(check_workers)
