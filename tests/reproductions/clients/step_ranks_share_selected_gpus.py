"""The ranks of a step all get the same GPUs, if the script has selected some of the node's.

Steps: on a node with 4 GPUs, the script of a `--once` job exports `CUDA_VISIBLE_DEVICES=0,1` and runs
    `nodelease exec --ranks-per-node 2`. The control run exports 0,1,2,3. There is no fault.
Promise: MPI-3 (each rank is bound to its share of the GPUs).
Expected: the ranks get different GPUs, as in release 0.4.0 and at 747385b: ideally 0 and 1.
Got: both get 0,1, so a program that uses its first device runs every rank on GPU 0.
Cause: `create_rank_variables` in launch/environment.py replaces the rank's share with the caller's whole
    list, and does not apply `select_share` to that list.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    CLI,
    NO_HEADROOM,
    Result,
    read_words,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
)


def check_shares(client, devices):
    script = (
        f"export CUDA_VISIBLE_DEVICES={devices}; "
        '"$@" exec --ranks-per-node 2 -- printenv CUDA_VISIBLE_DEVICES > shares'
    )
    job = client.submit_job(["sh", "-c", script, "sh", *CLI], nodes=1, walltime_s=60, is_once=True)
    client.wait_for_job(job.id)
    shares = read_words("shares")
    require_setup(len(shares) == 2, f"the step has printed {shares=}")
    first, second = (set(share.split(",")) for share in shares)
    return Result(first.isdisjoint(second), f"with {devices=}, the ranks have {shares=}")


def check_steps():
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        cluster.replace_agent("node0001", "--slots", 2, "--gpus", 4)
        require_control(check_shares(cluster.client, "0,1,2,3"))
        return check_shares(cluster.client, "0,1")


run_reproduction(check_steps)
