"""A Snakemake run in a copied directory cancels the tasks of the original, which is still running.

Steps: the directory of a running workflow is copied, as for a run with other parameters. The copy is
    unlocked, as Snakemake asks, and run. No fault is needed. The control's copy lacks `.snakemake/nodelease`.
Promise: TASK-1, INT-9. By docs/integrations.md, the next run cancels only the tasks of a killed Snakemake.
Expected: both workflows succeed, because they write different files.
Got (28bc089): the original's running task is cancelled, and its workflow has exit code 1.
Cause: a marker in integrations/snakemake_markers.py:25-27 is named after the output's relative path, and
    does not record the directory of its workflow.
Needs: the extra `snakemake`.
"""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, require_control, run_reproduction, start_cluster, wait_until

RULES = """
rule write_rows:
    output: "rows"
    shell: "touch started; until test -e finish; do sleep 0.1; done; seq 3 > {output}"
"""


def check_original(cluster, directory, *, copies_markers):
    original, copy = Path(directory), Path(f"{directory}-copy")
    cluster.child_processes.append(process := start_snakemake(original, RULES, pilot="tomo"))
    wait_until((original / "started").exists, "the job ran", 60)
    shutil.copytree(original, copy, ignore=None if copies_markers else shutil.ignore_patterns("nodelease"))
    (copy / "finish").touch()
    command = ["env", f"XDG_CACHE_HOME={Path('cache').absolute()}", *process.args]
    for option in ("--unlock", "--rerun-incomplete"):
        subprocess.run([*command, option], cwd=copy, capture_output=True, check=True, timeout=60)
    (original / "finish").touch()
    exit_code, cancelled_count = process.wait(60), cluster.count_tasks("tomo", "cancelled")
    return Result(exit_code == 0, f"the original has {exit_code=}, and the pilot has {cancelled_count=}")


def check_copy():
    with start_cluster(1, slots=2) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_original(cluster, "control", copies_markers=False))
        return check_original(cluster, "workflow", copies_markers=True)


run_reproduction(check_copy)
