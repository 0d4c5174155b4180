"""Tasks are killed for urgent scripts whose `--constraint` or `--dependency` keeps Slurm from starting them.

Steps: a busy pilot has 3 nodes. The cheapest two are in different racks. One script for 2 nodes has
    `#SBATCH --constraint=[rack1|rack2]`, which n1 and n2 meet. Another depends on a held job. No fault is
    needed. The control has `--constraint=rack1`.
Promise: URG-8 (every feasible request is granted), URG-10 (no kill without a beneficiary), SLURM-5, SLURM-6.
Expected: each script is granted, or is rejected before any task is killed.
Got (747385b): each kills the tasks of 2 nodes, and is refused at its deadline.
Cause: integrations/slurm/requirements.py:72 accepts every node for an expression with brackets or a count,
    and nothing reads the held job's `Dependency`.
"""

import time

from _helpers import CPU_COUNT, run_command, run_slurm_reproduction, start_site, write_script
from support import COST_PUBLICATION_DELAY_S, Result, require_setup, run_cli, wait_until

NODE_LINES = (
    f"NodeName=n[1-2] Port=[7001-7002] CPUs={CPU_COUNT} Features=rack1",
    f"NodeName=n3 Port=7003 CPUs={CPU_COUNT} Features=rack2",
)
TASK_COUNT = 3 * CPU_COUNT
# The tasks of n2 and n3 report checkpoints, so their kill costs least.
TASK_SCRIPT = (
    "while sleep 0.3; do test $NODELEASE_NODE = n1 || echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE; "
    "done"
)


def request_script(site, option):
    """Return the request's status, and the number of attempts that it has killed."""
    wait_until(lambda: site.count_tasks("tomo", "running") == TASK_COUNT, "the pilot was busy", 90)
    time.sleep(2 * COST_PUBLICATION_DELAY_S)
    killed_count = site.count_killed_attempts("tomo")
    request = site.request_script(write_script("scan.sh", f"#SBATCH {option}", "true"), 2, 15, grace_s=0)
    return request.status, site.count_killed_attempts("tomo") - killed_count


def check_requirements():
    with start_site(3, NODE_LINES, min_nodes=3) as site:
        site.wait_for_free_nodes(3)
        run_cli("pilot", "start", "tomo", "--nodes=3", "--wait", check=True)
        options = ("--pilot=tomo", f"--array=1-{TASK_COUNT}")
        run_cli("task", "submit", *options, "--", "sh", "-c", TASK_SCRIPT, check=True)
        status, _ = request_script(site, "--constraint=rack1")
        require_setup(status == "granted", f"the control request is {status}")
        job_id, errors = run_command("sbatch", "--parsable", "--hold", "--wrap=true"), []
        for option in ("--constraint=[rack1|rack2]", f"--dependency=afterok:{job_id}"):
            status, killed_count = request_script(site, option)
            if status != "granted" and killed_count:
                errors.append(f"{option} is {status} with {killed_count=}")
        return Result(not errors, f"{len(errors)} of 2 scripts killed tasks for nothing {errors}")


run_slurm_reproduction(check_requirements)
