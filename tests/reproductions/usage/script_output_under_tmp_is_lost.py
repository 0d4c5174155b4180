"""A task succeeds and loses what it wrote under /tmp, if only its script or a symbolic link names the path.

Steps: two directories exist under /tmp. One task runs a script file that does `mkdir -p` of the first and
    writes a result there. Another gets the argument scratch/result, where scratch is a symbolic link to the
    second, and creates the resolved parent before it writes. The control run names a directory as an
    argument.
Promise: NODE-2 and LIM-13.
Expected: the result exists, or the task fails.
Got (0.4.0): both succeed, and neither result exists.
Cause: agent/containment/private_directories.py:113-116 shares only the entries whose path is in the command's
    text.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster
from usage._helpers import PILOT, reserve_tmp_prefix, run_task

PROGRAM = (
    "import pathlib, sys; path = pathlib.Path(sys.argv[1]).resolve(); "
    "path.parent.mkdir(parents=True, exist_ok=True); path.write_text('42')"
)


def check_results():
    with reserve_tmp_prefix() as prefix, start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        directories = {name: Path(f"{prefix}-{name}") for name in ("control", "script", "link")}
        for directory in directories.values():
            directory.mkdir()
        run_task("--", sys.executable, "-c", PROGRAM, directories["control"] / "result")
        require_setup((directories["control"] / "result").exists(), "the control run wrote no result")
        Path("task.sh").write_text("mkdir -p {0} && echo 42 > {0}/result\n".format(directories["script"]))
        Path("scratch").symlink_to(directories["link"])
        states = {
            "script": run_task("--", "sh", "task.sh").state,
            "link": run_task("--", sys.executable, "-c", PROGRAM, "scratch/result").state,
        }
        losses = [
            name
            for name in states
            if states[name] == "succeeded" and not (directories[name] / "result").exists()
        ]
        return Result(
            not losses, f"{len(losses)} of 2 tasks succeeded without leaving their result: {losses}"
        )


run_reproduction(check_results)
