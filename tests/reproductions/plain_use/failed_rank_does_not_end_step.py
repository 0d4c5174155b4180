"""The other ranks of a step run on after one has failed, unless they form an MPI world.

Steps: a job with `--once --kill-on-failure` runs a step on 2 nodes. Rank 0 exits with 1 at once, and rank 1
    waits for it for 25 s, as a peer of a rendezvous does. The control runs the same ranks as the job's
    command, with `--kill-on-failure`.
Promise: JOB-7, and docs/runs.md: "A step ends with its first failed rank", and ranks are coupled "with
    `--kill-on-failure` or `--once`"; docs/guarantees.md: "Coupled ranks end within 2 s of a failure".
Expected: rank 1 is killed.
Got (bc6dc483): rank 1 runs to its end, and `nodelease exec` prints the failure only then. Peers that wait
    without a timeout hold the nodes until the walltime. No option of `exec` couples them.
Cause: `StepClient` ends a step only for the failure of a world (launch/step_client.py).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    CLI,
    NO_HEADROOM,
    Result,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
)

RANK = 'if [ "$NODELEASE_RANK" = 0 ]; then touch "$0.failed"; exit 1; fi; sleep 25; touch "$0.survived"'


def run_ranks(name, *arguments):
    options = ("--nodes", 2, "--walltime", 60, "--kill-on-failure", "--wait")
    run_cli("job", "submit", *options, *arguments, "sh", "-c", RANK, name)
    require_setup(Path(f"{name}.failed").exists(), f"rank 0 of the {name} did not run")
    has_survived = Path(f"{name}.survived").exists()
    return Result(
        not has_survived, f"in the {name}, rank 1 {has_survived=} for 25 s after the failure of rank 0"
    )


def check_step():
    with start_cluster(2, settings=[NO_HEADROOM]):
        require_control(run_ranks("command", "--"))
        return run_ranks("step", "--once", "--", *CLI, "exec", "--")


run_reproduction(check_step)
