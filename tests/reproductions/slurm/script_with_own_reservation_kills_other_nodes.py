"""For a script with `#SBATCH --reservation`, tasks are killed on a node outside that reservation, in vain.

Steps: a busy pilot has 3 nodes, of which n3 is the cheapest. The script's user has an active Slurm
    reservation of n1 and n2, and the script names it. No fault is needed. In the control, the reservation
    has all nodes.
Promises: URG-8 (every feasible request is granted), URG-10 (no kill without a beneficiary), SLURM-6.
Expected: the script is granted on n1 or n2.
Got (0063adee, f7a6c926): the tasks of n3 are killed, and the request is refused at its deadline.
Cause: `list_reserved_nodes` (integrations/slurm/requirements.py:54) excludes no node for a job with a
    `Reservation`, but Slurm starts such a job only on the nodes of that reservation, unless it is FLEX.
"""

import time

from _helpers import CPU_COUNT, run_command, run_slurm_reproduction, start_site, write_script
from support import COST_PUBLICATION_DELAY_S, Result, require_control, run_cli, wait_until

TASK_COUNT = 3 * CPU_COUNT
MIN_SAVED_S = 2.0  # More than the difference between the tasks' start times.
# The tasks of n3 report checkpoints, so their kill costs least.
TASK_SCRIPT = (
    "while sleep 0.3; do test $NODELEASE_NODE != n3 || echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE; "
    "done"
)


def count_saved_attempts(site):
    return sum(attempt.saved_s >= MIN_SAVED_S for attempt in site.list_attempts("tomo"))


def request_script(node_list):
    with start_site(3, min_nodes=3) as site:
        site.wait_for_free_nodes(3)
        fields = ("StartTime=now", "Duration=60", f"Nodes={node_list}", "Flags=IGNORE_JOBS")
        run_command("scontrol", "create", "ReservationName=beamline", "Users=root", *fields)
        run_cli("pilot", "start", "tomo", "--nodes=3", "--wait", check=True)
        options = ("--pilot=tomo", f"--array=1-{TASK_COUNT}")
        run_cli("task", "submit", *options, "--", "sh", "-c", TASK_SCRIPT, check=True)
        wait_until(lambda: site.count_tasks("tomo", "running") == TASK_COUNT, "the pilot was busy")
        wait_until(lambda: count_saved_attempts(site) == CPU_COUNT, "the pilot had the checkpoints of n3")
        time.sleep(COST_PUBLICATION_DELAY_S)
        request = site.request_script(
            write_script("scan.sh", "#SBATCH --reservation=beamline", "true"), 1, 12
        )
        killed_count = site.count_killed_attempts("tomo")
        return Result(request.status == "granted", f"{request.status} with {killed_count=}: {request.reason}")


def check_request():
    require_control(request_script("n[1-3]"))
    return request_script("n[1-2]")


run_slurm_reproduction(check_request)
