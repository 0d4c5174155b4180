"""An urgent script that starts with `cd "$SLURM_SUBMIT_DIR"` runs in `/`.

Steps: a script changes to SLURM_SUBMIT_DIR, as many sites' templates do, and records its directory. In the
    control run it is submitted with `sbatch`, and otherwise as an urgent request from the same directory.
Promise: SLURM-6, "It gets its variables".
Expected: it runs in the directory from which it was submitted.
Got (also 0.4.0): it runs in `/`, so relative inputs are absent and relative outputs fail or are misplaced.
Cause: `submit_transfer` in integrations/slurm/commands.py runs sbatch with `cwd="/"`, and passes only
    `--chdir`, unless the script has its own `--chdir` line.
"""

from pathlib import Path

from _helpers import read_lines, run_command, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, run_cli


def check_directory():
    with start_site(2, min_nodes=1, max_nodes=1) as site:
        site.wait_for_free_nodes(1)
        record_path = Path("directory").absolute()
        script = write_script("scan.sh", 'cd "$SLURM_SUBMIT_DIR"', f"pwd -P > {record_path}")

        def read_result():
            (directory,) = read_lines(record_path)
            record_path.unlink()
            return Result(Path(directory) == Path.cwd().resolve(), f"the script ran in {directory=}")

        run_command("sbatch", "--wait", script)
        require_control(read_result())
        options = ("--nodes=1", "--deadline=30s", "--walltime=5m", "--batch-script", "--wait")
        run_cli("urgent", "request", *options, "--", script, check=True)
        return read_result()


run_slurm_reproduction(check_directory)
