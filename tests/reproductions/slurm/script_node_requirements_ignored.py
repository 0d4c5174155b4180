"""The nodes for an urgent script are chosen without its `#SBATCH --gres`, so it never starts.

Steps: a pool of 4 nodes, of which n3 and n4 have GPUs. A pilot is busy on those, and later another on n1 and
    n2. An urgent script with `#SBATCH --gres=gpu:1` asks for 2 nodes. The control run also passes `--gpus 1`.
Promises: SLURM-6, "its other #SBATCH lines apply"; SLURM-5, "A bad script is rejected before any task is
    killed"; URG-8; URG-10.
Expected: `granted` on n3 and n4, or a refusal that kills nothing.
Got (0.4.0): 4 tasks are killed, the job never starts, and the request is `refused`.
Cause: nothing reads the held job's requirements (integrations/slurm/commands.py:33, transfers.py:87), and
    commands.py:172 is the first call that gives Slurm the nodes, after the kills.
"""

import time

from _helpers import run_slurm_reproduction, start_site, write_script
from support import Result, require_control, require_setup

NODE_LINES = (
    "GresTypes=gpu",
    "NodeName=n[1-2] Port=[7001-7002] CPUs=2",
    "NodeName=n[3-4] Port=[7003-7004] CPUs=2 Gres=gpu:2 Features=gpu",
)


def request_gpu_script(**options):
    with start_site(4, NODE_LINES, min_nodes=4) as site:
        site.wait_for_free_nodes(4)
        site.start_busy_pilot("older", 2, "--label=gpu=yes", "--min-nodes=0")
        time.sleep(5)
        site.start_busy_pilot("newer", 2)
        script = write_script("scan.sh", "#SBATCH --gres=gpu:1", "true")
        request = site.request_script(script, 2, deadline_s=40, **options)
        require_setup(request.status == "granted" or not options, f"the control request: {request.reason}")
        killed_count = site.count_killed_attempts("older") + site.count_killed_attempts("newer")
        is_correct = request.status == "granted" or killed_count == 0
        return Result(is_correct, f"{request.status} with {killed_count=}: {request.reason}")


def check_requirements():
    require_control(request_gpu_script(gpus=1))
    return request_gpu_script()


run_slurm_reproduction(check_requirements)
