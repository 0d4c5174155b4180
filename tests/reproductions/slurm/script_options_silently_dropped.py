"""An urgent script succeeds without its `--env` variables, or in another directory than its `#SBATCH
--chdir`.

Steps: an urgent script with `--env SAMPLE=7` records that variable and its working directory: without an
    #SBATCH line (the control run), with `#SBATCH --export=NONE`, and with `#SBATCH --chdir=DIRECTORY`.
Promise: SLURM-6, "nodelease sets a script's name, comment, partition, node count and time limit, and its
    other #SBATCH lines apply. It gets its variables".
Expected: SAMPLE is 7, and the last script runs in DIRECTORY. A rejection of the request is also correct.
Got (0.4.0): both requests succeed; SAMPLE is empty in one, and the other runs in the client's directory.
Cause: integrations/slurm/commands.py:152-154 passes the variables in a file that sbatch discards under
    `--export=NONE`. commands.py:155 always passes `--chdir`, also if the user gave no `--working-directory`.
"""

from pathlib import Path

from _helpers import read_lines, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, require_setup, run_cli


def run_script(site, sbatch_line, expected_directory):
    site.wait_for_free_nodes(1)
    output_path = Path("values").absolute()
    output_path.unlink(missing_ok=True)
    script = write_script("scan.sh", sbatch_line, f'printf "%s\\n" "$SAMPLE" "$(pwd -P)" > {output_path}')
    options = [
        "--nodes",
        "1",
        "--deadline",
        "60s",
        "--walltime",
        "5m",
        "--env",
        "SAMPLE=7",
        "--batch-script",
        "--wait",
    ]
    if run_cli("urgent", "request", *options, "--", script, timeout_s=90).returncode != 0:
        require_setup(sbatch_line, "the control request failed")
        return Result(True, f"{sbatch_line} was rejected")
    sample, directory = read_lines(output_path)
    is_correct = sample == "7" and Path(directory) == expected_directory.resolve()
    return Result(is_correct, f"{sbatch_line.partition('=')[0]} gave {sample=} in {Path(directory).name!r}")


def check_options():
    with start_site(3, min_nodes=3) as site:
        site.wait_for_free_nodes(3)
        (scan_directory := Path("scans").absolute()).mkdir()
        require_control(run_script(site, "", Path.cwd()))
        results = [
            run_script(site, "#SBATCH --export=NONE", Path.cwd()),
            run_script(site, f"#SBATCH --chdir={scan_directory}", scan_directory),
        ]
        errors = [result.message for result in results if not result.is_correct]
        return Result(not errors, f"{len(errors)} of 2 scripts ran with a wrong value {errors}")


run_slurm_reproduction(check_options)
