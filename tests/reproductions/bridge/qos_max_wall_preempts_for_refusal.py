"""Under a QOS with a MaxWall, Slurm jobs are preempted for a request that is then refused.

Promise: SLURM-12, a request gets the nodes of preemptible jobs, all or none, or is refused with Slurm's
    estimate. Also SLURM-8, `status` says why the pool cannot grow.
Steps: Slurm enforces limits, and the QOS `normal` has MaxWall=2-00:00:00. Jobs of a preemptible partition
    fill three nodes. A command asks for two nodes within 40 s, for 60 s. The control has no MaxWall.
Expected: the request is granted, or it is refused and no job is preempted.
Got (bc6dc483, Slurm 22.05.8): two jobs end as PREEMPTED, and the holders wait with the reason
    QOSMaxWallDurationPerJobLimit. The refusal comes 3 s before the deadline and does not name the limit.
    `doctor` reports no error, although such a site can never have a guaranteed holder.
Cause: integrations/slurm/policy.py takes a holder's time limit from the partition's MaxTime alone, so it is a
    year. `sbatch --test-only` (acquisitions.py, doctor.py) applies no limit of a QOS, and the preemptor asks
    for one minute (acquisitions.py).
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    list_job_nodes,
    list_jobs,
    replace_partitions,
    run_slurm_reproduction,
    start_accounting,
    start_site,
    submit_batch_jobs,
)
from support import Result, require_control, wait_until

NODE_COUNT = 3
CONFIG_LINES = [
    "KillWait=5",
    *replace_partitions("PartitionName=low Nodes=ALL PriorityTier=2 PreemptMode=CANCEL"),
]


def check_request(has_max_wall):
    commands = ["modify qos normal set MaxWall=2-00:00:00"] if has_max_wall else []
    prepare_slurm = partial(start_accounting, config_lines=[], commands=commands)
    with start_site(NODE_COUNT, CONFIG_LINES, prepare_slurm=prepare_slurm) as site:
        submit_batch_jobs(NODE_COUNT, "--partition=low")
        wait_until(lambda: len(list_job_nodes("low")) == NODE_COUNT, "the Slurm jobs ran")
        request = site.request_command(2, 40)
        preempted_count, is_granted = len(list_jobs("--states=PREEMPTED")), request.status == "granted"
        message = (
            f"{request.status} ({request.reason}), {preempted_count=}, errors={site.list_doctor_errors()}"
        )
        return Result(is_granted or (has_max_wall and not preempted_count), message)


def check_max_wall():
    require_control(check_request(has_max_wall=False))
    return check_request(has_max_wall=True)


run_slurm_reproduction(check_max_wall)
