"""A Slurm reservation that starts later makes a feasible urgent script fail, after tasks were killed for it.

Steps: a busy pilot has 3 nodes, of which n3 is the cheapest. Slurm's administrator has reserved n3 for a
    maintenance that starts in 20 minutes. A script requests one node for 30 minutes, which n1 and n2 can
    give. No fault is needed. The control requests 5 minutes, and must get n3.
Promises: URG-8 (every feasible request is granted), URG-10 (no kill without a beneficiary).
Expected: the script is granted on n1 or n2.
Got (0063adee): the tasks of n3 are killed, and the request is refused at its deadline.
Cause: integrations/slurm/requirements.py:61 excludes a node only while its state is RESERVED or MAINT. Slurm
    also starts no job whose time limit reaches into a reservation, and nothing reads those.
"""

import time

from _helpers import CPU_COUNT, run_command, run_slurm_reproduction, start_site, write_script
from support import COST_PUBLICATION_DELAY_S, Result, require_control, require_setup, run_cli, wait_until

TASK_COUNT = 3 * CPU_COUNT
MIN_SAVED_S = 2.0  # More than the difference between the tasks' start times.
# The tasks of n3 report checkpoints, so their kill costs least.
TASK_SCRIPT = (
    "while sleep 0.3; do test $NODELEASE_NODE != n3 || echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE; "
    "done"
)


def count_saved_attempts(site):
    return sum(attempt.saved_s >= MIN_SAVED_S for attempt in site.list_attempts("tomo"))


def request_script(walltime_s):
    with start_site(3, min_nodes=3) as site:
        site.wait_for_free_nodes(3)
        fields = ("StartTime=now+20minutes", "Duration=60", "Nodes=n3", "Flags=MAINT,IGNORE_JOBS")
        run_command("scontrol", "create", "reservation", "Users=root", *fields)
        run_cli("pilot", "start", "tomo", "--nodes=3", "--wait", check=True)
        options = ("--pilot=tomo", f"--array=1-{TASK_COUNT}")
        run_cli("task", "submit", *options, "--", "sh", "-c", TASK_SCRIPT, check=True)
        wait_until(lambda: site.count_tasks("tomo", "running") == TASK_COUNT, "the pilot was busy")
        # The pilot learns of a checkpoint only with a lease renewal, once in `heartbeat_interval_s`.
        wait_until(lambda: count_saved_attempts(site) == CPU_COUNT, "the pilot had the checkpoints of n3")
        time.sleep(COST_PUBLICATION_DELAY_S)
        request = site.request_script(write_script("scan.sh", "true"), 1, 15, walltime_s=walltime_s)
        killed_count = site.count_killed_attempts("tomo")
        message = f"{request.status} on {request.nodes} with {killed_count=}: {request.reason}"
        return Result(request.status == "granted", message), request.nodes


def check_request():
    control, nodes = request_script(300)
    require_control(control)
    require_setup(nodes == ["n3"], f"n3 is not the cheapest node: {control.message}")
    return request_script(1800)[0]


run_slurm_reproduction(check_request)
