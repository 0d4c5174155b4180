"""An urgent script with `#SBATCH --array` is reported as `succeeded` although only one element has run.

Steps: an urgent script with `#SBATCH --array=0-3` records its index. The control run submits it with
    `sbatch`.
Promise: SLURM-6, "its other #SBATCH lines apply"; SLURM-5, "A bad script is rejected before any task is
    killed".
Expected: all 4 elements run, or the request does not succeed.
Got (0.4.0): `granted` and `succeeded`. Only index 0 has run; the bridge has cancelled the others without a
    message.
Cause: integrations/slurm/transfers.py:139 takes the first element for the request's job, and lines 106-109
    cancel the other elements as orphans.
"""

from _helpers import read_lines, run_command, run_slurm_reproduction, start_site, write_script
from support import Result, require_setup, run_cli

EXPECTED_INDEXES = ["0", "1", "2", "3"]


def check_array():
    with start_site(4, min_nodes=2) as site:
        script = write_script("scan.sh", "#SBATCH --array=0-3", 'echo $SLURM_ARRAY_TASK_ID >> "$1"')
        run_command("sbatch", "--wait", script, "control_indexes")
        require_setup(sorted(read_lines("control_indexes")) == EXPECTED_INDEXES, "the control run failed")
        site.wait_for_free_nodes(2)
        options = ["--nodes", "2", "--deadline", "60s", "--walltime", "5m", "--batch-script", "--wait"]
        exit_code = run_cli("urgent", "request", *options, "--", script, "indexes", timeout_s=150).returncode
        indexes = sorted(read_lines("indexes"))
        return Result(
            exit_code != 0 or indexes == EXPECTED_INDEXES, f"--wait has {exit_code=}, and {indexes=} ran"
        )


run_slurm_reproduction(check_array)
