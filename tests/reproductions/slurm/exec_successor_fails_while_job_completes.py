"""In the documented chain of `slurm exec` jobs, every successor fails while its predecessor is COMPLETING.

Steps: three jobs are submitted as docs/slurm.md shows, with one name and `--dependency=singleton`. The site
    has an `Epilog` of 8 s. Another job frees other nodes while the first runs, so the successors need not
    wait for its nodes, and other submissions keep Slurm scheduling. No fault is needed. The control has no
    `Epilog`.
Promise: SLURM-10, "A later job with that state directory resumes the unfinished tasks".
Expected: each job runs its script.
Got (0063adee): a successor exits with 2, "state directory ... is in use by job N", and resumes nothing.
Cause: Slurm's `singleton` does not wait for a COMPLETING job, but `is_job_active` counts it
    (integrations/slurm/allocation.py:72), and state.py:64 raises instead of waiting. It does so even though
    the predecessor has deleted its lease, which proves its end.
"""

import time
from pathlib import Path

from _helpers import (
    list_active_job_ids,
    read_job,
    run_command,
    run_slurm_reproduction,
    start_slurm,
    submit_exec_job,
    wait_for_job_end,
    write_script,
)
from support import Result, get_last_line, require_control, require_setup, wait_until

WORK_SCRIPT = "touch started; until [ -e proceed ]; do sleep 0.1; done"


def run_chain(epilog_s):
    # The other job has id 1.
    epilog = write_script("epilog.sh", f'[ "$SLURM_JOB_ID" = 1 ] || sleep {epilog_s}')
    with start_slurm(3, [f"Epilog={epilog}"] if epilog_s else []):
        other_id = run_command("sbatch", "--parsable", "--exclusive", "--nodelist=n[1-2]", "--wrap=sleep 99")
        wait_until(lambda: read_job(other_id)["JobState"] == "RUNNING", "the other job ran")
        options = ("--nodes=1", "--time=9", "--job-name=tomo", "--dependency=singleton")
        job_ids = [submit_exec_job(WORK_SCRIPT, *options) for _ in range(3)]
        wait_until(Path("started").exists, "the first job's script ran", 60)
        run_command("scancel", other_id)
        wait_for_job_end(other_id)
        Path("proceed").touch()

        def has_chain_ended():
            run_command("sbatch", "--hold", "--wrap=true")  # As on a busy site, it starts a scheduling pass.
            time.sleep(0.5)
            return set(job_ids).isdisjoint(list_active_job_ids())

        wait_until(has_chain_ended, "the three jobs ended", 120)
        first, *successors = map(wait_for_job_end, job_ids)
        require_setup(first[0] == "COMPLETED", f"the first job has failed: {first}")
        errors = [get_last_line(output) for state, _, output in successors if state != "COMPLETED"]
        return Result(not errors, f"{len(errors)} of 2 successors have failed {errors}")


def check_chain():
    require_control(run_chain(0))
    return run_chain(8)


run_slurm_reproduction(check_chain)
