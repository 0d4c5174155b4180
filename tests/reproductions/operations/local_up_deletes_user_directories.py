"""After one failed `local up`, the next one silently deletes the user's own `data` and `output` directories.

Steps: `local up --state-dir project` fails because of a misspelt `--set`. The user then creates
`project/data` and `project/output`, and repeats the command without the mistake. The control run lacks the
failed command, and `local up` then refuses the directory and deletes nothing.

Promise: LIM-13, default settings lose no data. CLI-8, only `--delete-data` deletes.

Cause: the failed start removes its directories but leaves cluster.json with `is_initialized=False`
(`LocalCluster.create`). With that file, `_plan_manifest` skips its check for foreign entries, and
`_write_files` calls `delete_paths(state.entries)`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_cli, run_reproduction


def check_files(directory, *, has_failed_start):
    command = ("local", "up", "--state-dir", directory, "--nodes", 1, "--replicas", 1)
    directory.mkdir()
    if has_failed_start:
        process = run_cli(*command, "--set", "policy.urgent_headroom=0")
        require_setup(process.returncode == 2, f"the misspelt setting has exit code {process.returncode}")
    paths = [directory / "data/scan.h5", directory / "output/result.csv"]
    for path in paths:
        path.parent.mkdir()
        path.write_text("the only copy\n")
    try:
        process = run_cli(*command, timeout_s=100)
    finally:
        run_cli("local", "down", "--state-dir", directory)
    deleted_paths = [str(path) for path in paths if not path.exists()]
    return Result(not deleted_paths, f"`local up` has exit code {process.returncode}, and {deleted_paths=}")


def check_behavior():
    require_control(check_files(Path("control"), has_failed_start=False))
    return check_files(Path("project"), has_failed_start=True)


run_reproduction(check_behavior)
