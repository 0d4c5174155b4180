"""An urgent script with `#SBATCH --cpus-per-task` and `--min-nodes` kills tasks, and is then refused.

Steps: a pilot runs tasks on all 3 nodes of the pool, which have 2 CPUs each. An urgent script with
    `#SBATCH --cpus-per-task=2` requests 4 nodes, and at least 2. The control run has no #SBATCH line.
Promises: URG-7, URG-10, SLURM-5.
Expected: it is granted 3 nodes. A refusal that kills no task is also correct.
Got: all 6 tasks are killed, Slurm never starts the job, and the request is refused at its deadline.
Cause: sbatch derives NumCPUs=8 from the 4 nodes. `release_job` in integrations/slurm/commands.py lowers it
    only if the job has `--ntasks-per-node`, but `compute_requirements` in requirements.py assumes that the
    total follows the node count.
"""

from _helpers import read_job, run_slurm_reproduction, start_site, write_script
from support import Result, require_control


def request_script(sbatch_line):
    with start_site(4, min_nodes=3, max_nodes=3) as site:
        site.wait_for_free_nodes(3)
        site.start_busy_pilot("work", 3, "--min-nodes", 0)
        request = site.request_script(write_script("scan.sh", sbatch_line, "true"), 4, 25, min_nodes=2)
        killed_count = site.count_killed_attempts("work")
        job = read_job(request.batch_job_id) if request.batch_job_id else {}
        fields = {key: job.get(key) for key in ("NumNodes", "NumCPUs", "NumTasks")}
        message = f"the request is {request.status} with {killed_count=}, {fields=}: {request.reason}"
        return Result(request.status == "granted" or not killed_count, message)


def check_request():
    require_control(request_script(""))
    return request_script("#SBATCH --cpus-per-task=2")


run_slurm_reproduction(check_request)
