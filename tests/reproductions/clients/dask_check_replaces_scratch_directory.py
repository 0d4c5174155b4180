"""The end of one Dask task replaces another's scratch directory with the machine's, which it then deletes.

Steps: /var/tmp is private, as at a site. The machine has the user's /var/tmp/X/notes. A Dask task creates
    /var/tmp/X as scratch space, writes a file, and deletes the directory in a `finally` clause. Meanwhile,
    `abs(-1)` ends in the worker's other thread. The control omits that call.
Promise: docs/containment.md: each grant has its own empty /var/tmp, and an unnamed entry is absent.
Expected: the task returns its value, a later task succeeds, and the notes remain, as at 0063adee.
Got (f5d865fd): the notes are deleted, and the task and each later one raise.
Cause: the request after each Dask task runs `_resolve_conflicts` (agent/containment/private_directories.py),
    which renames the private directory and mounts the machine's in its place while other tasks use it.
Needs: the extra `dask`.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import distributed
from support import Result, require_control, run_reproduction, start_cluster, wait_until

from nodelease.integrations.dask import NodeleaseCluster


def use_scratch_directory(directory, marker_directory):
    directory.mkdir(exist_ok=True)
    try:
        (directory / "part").write_text("row")
        (marker_directory / "started").touch()
        while not (marker_directory / "resumed").exists():
            time.sleep(0.05)
        return (directory / "part").read_text()
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def run_task(client, has_concurrent_task):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        (notes_path := Path(directory, "notes")).write_text("notes")
        marker_directory = Path(tempfile.mkdtemp(dir=Path.cwd()))
        future = client.submit(use_scratch_directory, Path(directory), marker_directory)
        wait_until((marker_directory / "started").exists, "the task started")
        if has_concurrent_task:
            client.submit(abs, -1, pure=False).exception(30)
        (marker_directory / "resumed").touch()
        error, later_error = future.exception(30), client.submit(abs, -2, pure=False).exception(30)
        has_notes = notes_path.exists()
    return Result(has_notes and not error and not later_error, f"{has_notes=}, {error=}, {later_error=}")


def check_scratch_directory():
    with start_cluster(1, slots=2, settings=['node.private_directories=["/var/tmp"]']) as cluster:
        cluster.start_pilot("pilot", 1)
        with NodeleaseCluster("pilot", host="127.0.0.1") as workers, distributed.Client(workers) as client:
            client.wait_for_workers(1, 60)
            require_control(run_task(client, False))
            return run_task(client, True)


run_reproduction(check_scratch_directory)
