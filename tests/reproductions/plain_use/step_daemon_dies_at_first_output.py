"""A daemon that a step has started dies of SIGPIPE when it next writes to its standard output.

Steps: a `--once` script starts a daemon with `nodelease exec -- sh -c 'setsid DAEMON &'`, and counts the
    daemon's iterations 3 s later. The daemon prints a line in each iteration. In the control, its output is
    redirected.
Promise: docs/containment.md, "Leftover processes": "A step's daemons live until the run ends, unless they are
    or have a reader."
Expected: the daemon runs until the run ends, or the step reports that it has ended it.
Got (bc6dc483): it dies at its first line after the step's end, and neither the step nor the run says so.
Cause: the step server closes its end of the rank's pipes when the step ends (launch/step_processes.py).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    CLI,
    NO_HEADROOM,
    Result,
    read_words,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
)

DAEMON = 'while echo serving; do echo iteration >> "$0"; sleep 0.2; done'
SCRIPT = 'path=$1; shift; "$@"; sleep 1; : > "$path"; sleep 3'


def run_daemon(name, redirection):
    step = (*CLI, "exec", "--", "sh", "-c", f'setsid sh -c "$0" {name} {redirection} & sleep 0.5', DAEMON)
    options = ("--nodes", 1, "--once", "--walltime", 60, "--wait")
    process = run_cli("job", "submit", *options, "--", "sh", "-c", SCRIPT, "sh", name, *step, check=True)
    iteration_count, is_reported = len(read_words(name)), "killed" in process.stdout
    return Result(
        iteration_count > 0 or is_reported,
        f"with {redirection=}, the daemon has {iteration_count=} after the step's end",
    )


def check_daemon():
    with start_cluster(1, settings=[NO_HEADROOM]):
        require_control(run_daemon("control", "> /dev/null"))
        return run_daemon("printing", "")


run_reproduction(check_daemon)
