"""An urgent script with `#SBATCH --ntasks-per-node` never starts on fewer nodes than `--nodes`.

Steps: Slurm has 4 nodes, and a pilot is busy on all of them with `--min-nodes 1`. A script whose only option
    is `#SBATCH --ntasks-per-node=1` asks for `--nodes 4 --min-nodes 2`. The control run has no #SBATCH line.
Promises: URG-7, "With --min-nodes M, M or more nodes are a grant"; SLURM-6; URG-10.
Expected: `granted` on 3 nodes.
Got (0.4.0): the tasks of 3 nodes are killed and the holders are cancelled. The job stays pending with
    NumNodes=4, and the request is `refused` 3 s before its deadline.
Cause: integrations/slurm/commands.py:149 submits the job with the full node count, from which sbatch derives
    NumTasks and NumCPUs. commands.py:166 lowers only NumNodes.
"""

from _helpers import run_slurm_reproduction, start_site, write_script
from support import Result, require_control


def request_partial_grant(*sbatch_lines):
    with start_site(4, min_nodes=4) as site:
        site.wait_for_free_nodes(4)
        site.start_busy_pilot("work", 4, "--min-nodes=1")
        script = write_script("scan.sh", *sbatch_lines, "srun true")
        request = site.request_script(script, 4, deadline_s=40, min_nodes=2)
        killed_count = site.count_killed_attempts("work")
        return Result(request.status == "granted", f"{request.status} with {killed_count=}: {request.reason}")


def check_partial_grant():
    require_control(request_partial_grant())
    return request_partial_grant("#SBATCH --ntasks-per-node=1")


run_slurm_reproduction(check_partial_grant)
