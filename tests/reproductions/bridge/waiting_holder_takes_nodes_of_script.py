"""With the default priority plugin of Slurm 23.11 and later, a waiting holder takes the nodes freed for a
script.

Promise: URG-8, every feasible request is granted. URG-10 and SLURM-5, tasks are killed only for a script that
    can start.
Steps: slurm.conf has the manual's lines and PriorityType=priority/multifactor, with the default weights of 0.
    A Slurm job has one of three nodes, so one holder of min_nodes=3 waits. A pilot runs tasks on the other
    two. A script asks for both within 12 s. The control has PriorityType=priority/basic.
Expected: the script is granted.
Got (bc6dc483, Slurm 22.05.8): all four tasks are killed, the waiting holder starts on a freed node, and the
    script is refused. With a longer deadline it starts 10 s late, after the bridge has cancelled that holder
    with its new tasks. `doctor` reports no error.
Cause: integrations/slurm/acquisitions.py and 165 rely on --nice to rank holders behind scripts, but this
    plugin raises any priority below 1 to 1. Of jobs with equal priorities, Slurm starts the oldest.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    list_job_nodes,
    list_waiting_reasons,
    run_slurm_reproduction,
    start_site,
    submit_batch_jobs,
    write_script,
)
from support import Result, require_control, wait_until

NODE_COUNT = 3
TRIAL_COUNT = 4  # The holder can leave again in time, if no task has started on it.


def occupy_node(_slurm):
    submit_batch_jobs(1)
    wait_until(lambda: list_job_nodes("batch"), "the Slurm job ran")


def check_script(priority_type):
    config_lines = [f"PriorityType=priority/{priority_type}"]
    with start_site(NODE_COUNT, config_lines, prepare_slurm=occupy_node, min_nodes=NODE_COUNT) as site:
        site.wait_for_free_nodes(NODE_COUNT - 1)
        site.start_busy_pilot("work", NODE_COUNT - 1)
        waiting_reasons = list_waiting_reasons()
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "exec sleep 600")
        request = site.request_script(script, NODE_COUNT - 1, 12)
        time.sleep(2)
        message = f"{request.status} ({request.reason}), killed_count={site.count_killed_attempts('work')}"
        return Result(
            request.status == "granted", f"{message}, {waiting_reasons=}, errors={site.list_doctor_errors()}"
        )


def check_priority_type():
    require_control(check_script("basic"))
    for _ in range(TRIAL_COUNT):
        if not (result := check_script("multifactor")).is_correct:
            break
    return result


run_slurm_reproduction(check_priority_type)
