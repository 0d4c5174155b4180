"""Tasks are killed for an urgent script whose walltime exceeds the `MaxTime` of `urgent_partition`.

Steps: the partition has `MaxTime=60`, and Slurm has its default `EnforcePartLimits=NO`. A pilot is busy on
    all 3 nodes. An urgent script asks for 2 nodes with a walltime of 2 hours, or 30 minutes in the control
    run.
Promises: SLURM-5, "A bad script is rejected before any task is killed"; URG-9, "One that can never fit is
    refused at once and kills nothing".
Expected: no task is killed.
Got (0.4.0): 4 tasks are killed and 2 holders cancelled, and the refusal comes 3 s before the deadline.
Cause: the bridge takes an accepted `sbatch --hold` for a job that can run
    (integrations/slurm/commands.py:149, transfers.py:87). By slurm.conf(5), Slurm accepts a job above a
    partition's limits and keeps it queued.
"""

from _helpers import DOCUMENTED_LINES, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, run_cli

PARTITION_LINES = [
    f"{line} MaxTime=60" if "=urgent" in line else line
    for line in DOCUMENTED_LINES
    if "PartitionName" in line
]


def request_walltime(walltime):
    with start_site(3, PARTITION_LINES, min_nodes=3) as site:
        site.start_busy_pilot("work", 3)
        options = f"--nodes 2 --deadline 40s --walltime {walltime} --batch-script".split()
        process = run_cli("urgent", "request", *options, "--", write_script("scan.sh", "true"))
        exit_code, killed_count = process.returncode, site.count_killed_attempts("work")
        return Result(
            exit_code == 0 or killed_count == 0, f"{exit_code=} with {killed_count=}: {process.stdout}"
        )


def check_rejection():
    require_control(request_walltime("30m"))
    return request_walltime("2h")


run_slurm_reproduction(check_rejection)
