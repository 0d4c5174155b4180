"""On a site with a TMPDIR for each job, every task that a later `slurm exec` job resumes fails.

Steps: the site's `TaskProlog` exports TMPDIR=SCRATCH/$SLURM_JOB_ID, and its `Epilog` deletes that directory.
    The job of docs/slurm.md submits 8 tasks with a `--key`, each of which calls `mktemp`. It stops at its
    `--margin` before any has finished, and the same job is submitted again. In the control run all jobs share
    one TMPDIR.
Promise: SLURM-10, "A later job with that state directory resumes the unfinished tasks".
Expected: 8 tasks succeed in the second job.
Got (0.4.0): all 8 are `failed` for good: "mktemp: failed to create file via template
    'SCRATCH/1/tmp.XXXXXXXXXX'".
Cause: client/inheritance.py:25,67 takes TMPDIR for the submitter's own only under /tmp, /var/tmp, /dev/shm
    and /run, so the first job's value is stored with the tasks. The second job's submission with the same key
    is accepted and leaves that value (pilot/queue/submissions.py:152).
"""

import json
from collections import Counter
from pathlib import Path

from _helpers import (
    read_lines,
    run_command,
    run_slurm_reproduction,
    start_slurm,
    submit_exec_job,
    wait_for_job_end,
    write_script,
)
from support import Result, require_control, require_setup

SCRATCH_PATH = "/mnt"  # Outside /tmp, like a site's /scratch. The private mount namespace has a tmpfs there.
TASK_COUNT = 8
TIME_LIMIT_EXIT_CODE = 124
WORK_SCRIPT = f"""nodelease pilot start work --nodes 2 --wait
nodelease task submit --pilot work --key slices --array 1-{TASK_COUNT} -- ./task.sh
nodelease task wait --pilot work || true
nodelease --json task list --pilot work > tasks.json
nodelease task logs --pilot work 1 --stderr > task.stderr
"""


def resume_tasks(directory_name):
    directory = f"{SCRATCH_PATH}/{directory_name}"
    prolog = write_script("task_prolog.sh", f"/bin/mkdir -p {directory}", f"echo export TMPDIR={directory}")
    epilog = write_script("epilog.sh", f"/bin/rm -rf {SCRATCH_PATH}/${{SLURM_JOB_ID:?}}")
    with start_slurm(2, [f"TaskProlog={prolog}", f"Epilog={epilog}"]):
        write_script("task.sh", "mktemp || exit", "[ -e proceed ] || sleep 600")
        _, exit_code, output = wait_for_job_end(submit_exec_job(WORK_SCRIPT, "-N2", "--time=1", margin="35s"))
        require_setup(exit_code == TIME_LIMIT_EXIT_CODE and "accepted" in output, f"{exit_code=}: {output}")
        Path("proceed").touch()
        wait_for_job_end(submit_exec_job(WORK_SCRIPT, "-N2", "--time=10"))
        counts = dict(Counter(task["state"] for task in json.loads(Path("tasks.json").read_text())))
        return Result(counts == {"succeeded": TASK_COUNT}, f"{counts=} {read_lines('task.stderr')}")


def check_resumed_tasks():
    run_command("mount", "-t", "tmpfs", "tmpfs", SCRATCH_PATH)
    require_control(resume_tasks("shared"))
    return resume_tasks("$SLURM_JOB_ID")


run_slurm_reproduction(check_resumed_tasks)
