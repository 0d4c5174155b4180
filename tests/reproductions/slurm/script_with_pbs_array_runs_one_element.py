"""An urgent script with `#PBS -t 1-3` is reported as `succeeded` although only one element has run.

Steps: a script that was ported from Torque has the array directive `#PBS -t 1-3`, which sbatch applies. No
    fault is needed. The control is `#SBATCH --array=1-3`.
Promises: SLURM-5 (a bad script is rejected), and the truth of a run's outcome.
Expected: the request is rejected, or all three elements run.
Got (0063adee): it succeeds, one element has run, and the bridge has cancelled the others as orphans.
Cause: integrations/slurm/scripts.py:97 reads only `#SBATCH` and `#SLURM` lines, but sbatch also reads `#PBS`
    and `#BSUB` lines. The held job's `ArrayJobId` is not checked.
"""

from pathlib import Path

from _helpers import read_lines, run_slurm_reproduction, start_site, write_script
from support import Result, poll_until, require_control, run_cli


def run_script(site, directive):
    site.wait_for_free_nodes(3)
    script = write_script("scan.sh", directive, 'echo "$SLURM_ARRAY_TASK_ID" >> elements')
    options = ("--nodes=1", "--deadline=30s", "--walltime=5m", "--batch-script", "--wait")
    exit_code = run_cli("urgent", "request", *options, "--", script).returncode
    if exit_code == 0:
        poll_until(lambda: len(read_lines(Path("elements"))) == 3, 10)
    elements = sorted(read_lines(Path("elements")))
    is_correct = elements == (["1", "2", "3"] if exit_code == 0 else [])
    return Result(is_correct, f"{directive!r} has {exit_code=} and ran {elements=}")


def check_array():
    with start_site(3, min_nodes=3) as site:
        require_control(run_script(site, "#SBATCH --array=1-3"))
        return run_script(site, "#PBS -t 1-3")


run_slurm_reproduction(check_array)
