"""The nodes of one run disagree on `MASTER_PORT`, if the job was submitted with `--env MASTER_PORT`.

Steps: the script of a `--once` job prints `MASTER_PORT`, and has `$NODELEASE_RSH` print it on the second
    node. The job has `--env MASTER_PORT=19500`, and the control run has not. There is no fault.
Promise: MPI-4, MPI-5.
Expected: one port on both nodes, as in release 0.4.0 and at 747385b.
Got: the script has the run's port and the remote shell has 19500, so a worker never reaches its server.
Cause: `_start_rank` in launch/step_processes.py passes the run's `command.environment` as `step_variables`
    for a remote shell, while `start_ranks` in agent/ranks.py passes none for the run's own command.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    read_words,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
)

SCRIPT = """
exec > ports
printenv MASTER_PORT
"$NODELEASE_RSH" "$(tail -n 1 "$NODELEASE_HOSTFILE")" printenv MASTER_PORT
"""


def check_ports(*options):
    arguments = ("--nodes", 2, "--walltime", "60s", "--once", "--wait", *options)
    run_cli("job", "submit", *arguments, "--", "sh", "-c", SCRIPT, check=True)
    local_port, remote_port = read_words("ports")
    return Result(local_port == remote_port, f"with {options=}, {local_port=} and {remote_port=}")


def check_jobs():
    with start_cluster(2, settings=[NO_HEADROOM]):
        require_control(check_ports())
        return check_ports("--env", "MASTER_PORT=19500")


run_reproduction(check_jobs)
