"""A Snakemake job whose backup hits a full disk has its intact `update()` output truncated.

Steps: a job appends a row to a catalog of 6 MB on a file system of 10 MB, so Snakemake's backup fails before
    the job's command starts. Nothing is reclaimed. The control uses Snakemake's local executor.
Promise: LIM-13, and docs/integrations.md: outputs marked `update()` are not replaced.
Expected: the workflow fails, and the catalog is unchanged.
Got (6440ebd): the catalog is replaced by the incomplete backup, and Snakemake logs that it is restored.
Cause: `_restore_output` in integrations/snakemake.py restores any backup that a failed task has left, and
    `_require_repeatable_job` prevents that only for exit code 78 and for groups.
Needs: the extra `snakemake`, and permission to mount a tmpfs.
"""

import ctypes
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, require_control, require_setup, run_reproduction, start_cluster

CLONE_NEWNS = 0x20000
CATALOG_BYTES = 6_000_000
RULES = f"""
onstart:
    shell("head -c {CATALOG_BYTES} /dev/urandom > catalog")

rule add_row:
    output: update("catalog")
    shell: "echo new >> catalog"
"""


def check_workflow(pilot):
    (mount_path := Path(f"disk-{pilot}").absolute()).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=10M", "tmpfs", mount_path], check=True)
    try:
        with start_cluster(1) as cluster:
            cluster.start_pilot("tomo", 1)
            cluster.child_processes.append(process := start_snakemake(mount_path / "w", RULES, pilot=pilot))
            exit_code, size = process.wait(100), (mount_path / "w/catalog").stat().st_size
    finally:
        subprocess.run(["umount", "--lazy", mount_path], check=True)
    return Result(size >= CATALOG_BYTES, f"Snakemake has {exit_code=}, and {size} of {CATALOG_BYTES=} remain")


def check_update():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    require_control(check_workflow(None))
    return check_workflow("tomo")


run_reproduction(check_update)
