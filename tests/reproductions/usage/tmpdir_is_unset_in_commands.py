"""A submitter's TMPDIR under /tmp is removed and not replaced, so a script's clean-up deletes the user's
data.

Steps: the submitter has TMPDIR=/tmp/X, which exists. A bash script runs `cd "$TMPDIR" || exit 1`, writes a
    scratch file, and deletes `*.scanraw` there. The working directory has the user's own file dark.scanraw.
    The script runs as a task, a job and an urgent request. The control runs are the script outside nodelease,
    and each submission with `--env TMPDIR=/tmp/X`.
Promise: LIM-13 (default settings lose no data), CLI-6, and NODE-2 (an existing entry that the environment
    names stays visible).
Expected: the command has a TMPDIR that is a directory, either the submitter's or its private /tmp, and
    dark.scanraw stays.
Got (0.4.0): TMPDIR is unset, even for TMPDIR=/tmp. `cd ""` succeeds and stays in the working directory, so
    all three commands delete dark.scanraw and succeed. An unquoted `cd $TMPDIR` goes to the home directory,
    and "$TMPDIR/x" is /x.
Cause: client/inheritance.py:67-68 omits the variable, and nothing on the node sets it.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_cli, run_reproduction, start_cluster
from usage._helpers import PILOT, reserve_tmp_prefix

SCRIPT = 'cd "$TMPDIR" || exit 1; echo 1 > scratch.scanraw; rm -f -- *.scanraw'
SUBMISSIONS = {
    "task": f"task submit --pilot {PILOT} --wait",
    "job": "job submit --nodes 1 --walltime 20s --wait",
    "urgent": "urgent request --nodes 1 --deadline 20s --walltime 20s --wait",
}
DATA_PATH = Path("dark.scanraw")


def check_submissions(*options):
    errors = []
    for kind, submission in SUBMISSIONS.items():
        DATA_PATH.write_text("measured\n")
        exit_code = run_cli(*submission.split(), *options, "--", "bash", "-c", SCRIPT).returncode
        if exit_code != 0 or not DATA_PATH.exists():
            errors.append(
                f"{kind}: {exit_code=}, {DATA_PATH} {'exists' if DATA_PATH.exists() else 'is deleted'}"
            )
    return Result(not errors, f"{len(errors)} of 3 commands misbehave: {errors}")


def check_data():
    with reserve_tmp_prefix() as directory, start_cluster(4) as cluster:
        cluster.start_pilot(PILOT, 1)
        os.mkdir(directory)
        os.environ["TMPDIR"] = directory
        DATA_PATH.write_text("measured\n")
        subprocess.run(["bash", "-c", SCRIPT], check=True)
        require_setup(DATA_PATH.exists(), "the script deletes the file outside nodelease")
        require_control(check_submissions("--env", f"TMPDIR={directory}"))
        return check_submissions()


run_reproduction(check_data)
