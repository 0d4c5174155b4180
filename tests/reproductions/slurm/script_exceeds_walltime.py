"""An urgent batch script runs beyond its walltime, and succeeds.

Steps: a script that sleeps for 12 s is requested with `--walltime 5s`. No fault is needed. The control has
    `--walltime 5m`.
Promise: JOB-1, a command "gets SIGKILL at its end".
Expected: the script is killed after 5 s, or the request is rejected.
Got: the script runs to its end.
Cause: only Slurm enforces the walltime. `SlurmSystem.submit_transfer` rounds it up to whole minutes, and
    slurmctld checks time limits every 30 s.
"""

from pathlib import Path

from _helpers import run_slurm_reproduction, start_site, write_script
from support import Result, require_setup, run_cli


def run_script(walltime):
    """Return whether the script has run to its end."""
    output_path = Path(f"end-{walltime}").absolute()
    script = write_script("scan.sh", "sleep 12", f"touch {output_path}")
    options = ["--nodes=1", "--deadline=30s", f"--walltime={walltime}", "--batch-script", "--wait"]
    process = run_cli("urgent", "request", *options, "--", script)
    require_setup(process.returncode in (0, 1, 2), f"the request has exit code {process.returncode}")
    return output_path.exists()


def check_walltime():
    with start_site(2, min_nodes=2) as site:
        site.wait_for_free_nodes(2)
        require_setup(run_script("5m"), "the control script has not run to its end")
        is_finished = run_script("5s")
        return Result(not is_finished, f"with a walltime of 5 s, a script of 12 s has {is_finished=}")


run_slurm_reproduction(check_walltime)
