"""An urgent script with `#SBATCH --nodelist` succeeds on another node.

Steps: the pool has 3 free nodes. For each of them, a script for one node names it in `#SBATCH --nodelist`,
    and records its host name. No fault is needed. The control names the other nodes in `#SBATCH --exclude`.
Promise: SLURM-6, "nodelease sets a script's name, comment, partition, node count and time limit, and its
    other #SBATCH lines apply".
Expected: the script runs on the named node, or the request is rejected.
Got (747385b): the request succeeds on another node, without a warning.
Cause: integrations/slurm/requirements.py:25 reads `ExcNodeList` but not `ReqNodeList`, which
    integrations/slurm/commands.py:218 then overwrites with the scheduler's choice.
"""

from pathlib import Path

from _helpers import read_lines, run_slurm_reproduction, start_site, write_script
from support import Result, require_setup, run_cli

NODE_NAMES = ("n1", "n2", "n3")


def run_script(site, sbatch_line):
    """Return the host names that the script has recorded. There is none if it was rejected."""
    site.wait_for_free_nodes(len(NODE_NAMES))
    (output_path := Path("host").absolute()).unlink(missing_ok=True)
    script = write_script("scan.sh", sbatch_line, f"hostname > {output_path}")
    options = ["--nodes=1", "--deadline=30s", "--walltime=5m", "--batch-script", "--wait"]
    run_cli("urgent", "request", *options, "--", script)
    return read_lines(output_path)


def check_node_list():
    with start_site(len(NODE_NAMES), min_nodes=len(NODE_NAMES)) as site:
        hosts = run_script(site, "#SBATCH --exclude=n1,n3")
        require_setup(hosts == ["n2"], f"the control script ran on {hosts}")
        for name in NODE_NAMES:
            if (hosts := run_script(site, f"#SBATCH --nodelist={name}")) not in ([], [name]):
                return Result(False, f"the script with --nodelist={name} ran on {hosts}")
        return Result(True, "no script ran on another node than it has named")


run_slurm_reproduction(check_node_list)
