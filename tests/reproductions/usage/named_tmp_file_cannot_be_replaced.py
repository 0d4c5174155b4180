"""A task cannot replace or delete a file directly under /tmp that it names.

Steps: tasks run `sed -i s/old/new/ FILE` and `gzip FILE` on existing files /tmp/X.txt. The control runs use
    files in a directory under /tmp.
Promise: NODE-2 and LIM-13.
Expected: both succeed, as they do in the submitter's shell.
Got (0.4.0): both fail with "Device or resource busy".
Cause: agent/containment/private_directories.py:162-165 makes the file a mount point, which rename(2) and
    unlink(2) refuse.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster
from usage._helpers import PILOT, reserve_tmp_prefix, run_task


def check_commands(prefix):
    edited_path, compressed_path = Path(f"{prefix}edited.txt"), Path(f"{prefix}compressed.txt")
    for path in (edited_path, compressed_path):
        path.write_text("old\n")
    outcomes = [
        run_task("--", "sed", "-i", "s/old/new/", edited_path),
        run_task("--", "gzip", compressed_path),
    ]
    is_correct = edited_path.read_text() == "new\n" and Path(f"{compressed_path}.gz").exists()
    return Result(is_correct, str([(outcome.state, outcome.stderr) for outcome in outcomes]))


def check_files():
    with reserve_tmp_prefix() as prefix, start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        Path(f"{prefix}-control").mkdir()
        require_control(check_commands(f"{prefix}-control/"))
        return check_commands(f"{prefix}-")


run_reproduction(check_files)
