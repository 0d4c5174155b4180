"""A script and a command that arrive together and fit together get the same nodes, and the command is
refused.

Promise: URG-8, every feasible request is granted. URG-12, concurrent requests do not deadlock. SLURM-12.
Steps: slurm.conf has the manual's lines. A pilot has the preemptible holders of four nodes, and runs two
    tasks. Just after a scheduling pass of Slurm, a command asks for two nodes within 30 s, and 0.1 s later a
    script asks for two. In the control the script is sent after the command's answer.
Expected: both are granted.
Got (bc6dc483, Slurm 22.05.8): the script starts on the nodes that the bridge has chosen for the command. The
    command's holders wait for those nodes, and it is refused 3 s before its deadline, while the pilot keeps
    the other two.
Cause: scheduler/batch_pool/pool.py keeps acquired nodes from other acquisitions only, and the planner still
    gives them to a script until Slurm's notice arrives. integrations/slurm/acquisitions.py and 167 pin the
    preemptor and the holders to them, and guarantees.py counts those as supply, so no other nodes are tried.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import list_job_nodes, run_slurm_reproduction, start_site, submit_batch_jobs, write_script
from support import Client, Result, create_array, require_control, run_cli, wait_until

NODE_COUNT = 4
TRIAL_COUNT = 2  # Slurm can preempt before the scheduler has chosen the script's nodes.


def check_requests(are_concurrent):
    with start_site(NODE_COUNT) as site, ThreadPoolExecutor() as executor:
        run_cli("pilot", "start", "work", "--nodes", NODE_COUNT, "--wait", check=True)
        site.client.submit_tasks("work", create_array(2, "sleep", "900"))
        wait_until(lambda: site.count_tasks("work", "running") == 2, "the tasks ran")
        time.sleep(4)
        submit_batch_jobs(
            1, "--begin=now+1hour"
        )  # Slurm's next scheduling pass follows after `batch_sched_delay`.
        time.sleep(1.1)
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "exec sleep 600")
        terms = {"nodes": 2, "deadline_s": 30, "walltime_s": 900}
        answer = executor.submit(Client(site.client_config_path).request_urgent, ["sleep", "600"], **terms)
        time.sleep(0.1) if are_concurrent else answer.result()
        requests = [site.request_script(script, 2, 30, walltime_s=900), answer.result()]
        message = ", ".join(
            f"{Path(r.argv[0]).name} is {r.status} on {r.nodes} ({r.reason})" for r in requests
        )
        return Result(
            all(r.status == "granted" for r in requests), f"{message}, pool={list_job_nodes('pool')}"
        )


def check_concurrency():
    require_control(check_requests(are_concurrent=False))
    for _ in range(TRIAL_COUNT):
        if not (result := check_requests(are_concurrent=True)).is_correct:
            break
    return result


run_slurm_reproduction(check_concurrency)
