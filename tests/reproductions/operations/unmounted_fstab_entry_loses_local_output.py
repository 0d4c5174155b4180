"""A local cluster with one replica loses its tasks' output below an unmounted entry of /etc/fstab.

Steps: in a private mount namespace (it needs root), /etc/fstab lists a `nofail` mount that is absent, as in a
    container whose image has a machine's fstab. `local up --replicas 1` creates its state directory below
    that path, and a task prints 5,000 lines. In the control run, /etc/fstab is empty.
Promise: TASK-24.
Expected: `task logs` has all lines.
Got: `local up` succeeds and `status` has no warning, but all output after 4 KiB is discarded.
Cause: `update_marker` in scheduler/service/directory_marking.py refuses to mark the directories, although
    `local up` has just created them on the file system that it was given.
"""

import ctypes
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    get_last_line,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
)

CLONE_NEWNS = 0x2_0000
LINE_COUNT = 5000


def run_task(fstab_text):
    Path("fstab").write_text(fstab_text)
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", "seq", LINE_COUNT)
        logs = run_cli("task", "logs", "--pilot", "tomo", "1")
    has_last_line = str(LINE_COUNT) in logs.stdout.split()
    return Result(has_last_line, f"the log {has_last_line=}, and ends with {get_last_line(logs.stdout)!r}")


def check_output():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "a private mount namespace needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    Path("fstab").touch()
    subprocess.run(["mount", "--bind", "fstab", "/etc/fstab"], check=True)
    require_control(run_task(""))
    return run_task(f"/dev/absent {Path.cwd()} ext4 defaults,nofail 0 2\n")


run_reproduction(check_output)
