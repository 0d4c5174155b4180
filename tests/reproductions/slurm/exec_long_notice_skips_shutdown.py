"""If a pilot's notice exceeds half of `--margin`, `slurm exec` ends no run, and a job fails as `lost`.

Steps: under `--margin 20s`, a script starts a pilot with `--notice 15s`, a task that uses its notice, and a
    job, and exits. A second Slurm job shows that job. The control run has `--notice 2s`. The default margin
    needs `--notice 30s`.
Promise: SLURM-10. No machine fails.
Expected: the job is `cancelled`, as in the control run and in 0.4.0.
Got: it is `failed`, with "rank 0 on node0001: lost".
Cause: `_reclaim_tasks` in integrations/slurm/cluster.py uses all of `_work_deadline_s`, so
    `_repeat_shutdown_step` never calls `_end_ownerships`, and the agents are stopped under the running job.
"""

import json
from pathlib import Path

from _helpers import run_slurm_reproduction, start_slurm, submit_exec_job, wait_for_job_end
from support import Result, require_control, require_setup

SCRIPT = """
nodelease pilot start work --nodes 1 --notice {notice_s}s --wait
nodelease task submit --pilot work -- sh -c 'trap "" TERM; touch task; sleep 100'
nodelease job submit --nodes 1 --walltime 2m --id scan -- sh -c 'touch job; sleep 100'
until [ -e task ] && [ -e job ]; do sleep 0.2; done
"""


def run_jobs(notice_s):
    with start_slurm(2):
        for script in (SCRIPT.format(notice_s=notice_s), "sleep 3; nodelease --json job show scan > scan"):
            job_id = submit_exec_job(script, "--nodes=2", "--time=10", margin="20s")
            _, exit_code, output = wait_for_job_end(job_id)
            require_setup(exit_code == 0, f"{exit_code=}: {output}")
        job = json.loads(Path("scan").read_text())
        return Result(
            job["state"] == "cancelled", f"with {notice_s=}, the job is {job['state']}: {job['reason']}"
        )


def check_job_state():
    require_control(run_jobs(notice_s=2))
    return run_jobs(notice_s=15)


run_slurm_reproduction(check_job_state)
