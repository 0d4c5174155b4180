"""A request whose minimum needs one preemptible job preempts all others for its optional nodes.

Steps: three preemptible jobs of 2 nodes fill the cluster. A request has `--nodes 6 --min-nodes 1`. The
    control run has `--nodes 2 --min-nodes 1`. No fault is involved.
Promise: "Such a job yields only if a request cannot be met by its deadline otherwise [...] `--min-nodes`
    meet a request" (docs/scheduling.md, Preemptible jobs).
Expected: one job is preempted.
Got: all three are.
Cause: `_enlarge_booking` in scheduler/planning/admission.py spares either all jobs or none.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, run_cli, run_reproduction, start_cluster, wait_until

JOB_IDS = ("a", "b", "c")


def run_request(node_count):
    with start_cluster(6, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        for job_id in JOB_IDS:
            options = ("--id", job_id, "--preemptible", "--nodes", 2, "--walltime", 600)
            run_cli("job", "submit", *options, "--", "sleep", 300, check=True)
        wait_until(lambda: all(client.get_job(each).state == "running" for each in JOB_IDS), "all jobs ran")
        answer = client.request_urgent(
            ["sleep", "20"], nodes=node_count, min_nodes=1, deadline_s=15, walltime_s=60
        )
        time.sleep(3)
        counts = [client.get_job(each).preemption_count for each in JOB_IDS]
        message = f"{answer.status} with {len(answer.nodes)} nodes, and the preemption {counts=}"
        return Result(answer.status == "granted" and sum(counts) == 1, message)


def check_preemptions():
    require_control(run_request(2))
    return run_request(6)


run_reproduction(check_preemptions)
