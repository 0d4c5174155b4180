"""Successful calls lose the rows that they have written to a compressed file that stays open.

Steps: a module opens a file with `gzip.open(..., "ab")` or `bz2.open(..., "ab")` and closes it at exit. Three
    calls write one row each, and the executor and the pilot end. The control uses `open`.
Promise: docs/integrations.md ("Files that are still open are flushed after each call"), INT-1.
Expected: the files have the rows, or the calls fail.
Got (ebbcec7, 0.4.0): the calls succeed, and neither file has a row.
Cause: functions/open_files.py flushes only the file below the compressor, and the idle worker is killed.
"""

import bz2
import gzip
import importlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until

from nodelease import Executor

MODULE = """
import atexit, {library}
FILE = {library}.open("rows.{library}", "ab")
atexit.register(FILE.close)

def write_row():
    FILE.write(b"row ")
"""


def check_rows(cluster, library, decompress):
    cluster.start_pilot(library, 1)
    Path(f"{library}_writer.py").write_text(MODULE.format(library=library))
    importlib.invalidate_caches()
    write_row = importlib.import_module(f"{library}_writer").write_row
    with Executor(library) as executor:
        success_count = sum(executor.submit(write_row).exception(30) is None for _ in range(3))
    run_cli("pilot", "stop", library, check=True)
    wait_until(lambda: cluster.count_nodes("free"), "the worker ended")
    row_count = len(decompress(Path(f"rows.{library}").read_bytes()).split())
    return Result(row_count >= success_count, f"{library} has {success_count=} and {row_count=}")


def check_compressed_files():
    with start_cluster(1) as cluster:
        sys.path.insert(0, str(Path.cwd()))
        require_control(check_rows(cluster, "io", bytes))
        results = [
            check_rows(cluster, "gzip", gzip.decompress),
            check_rows(cluster, "bz2", bz2.BZ2Decompressor().decompress),
        ]
        return Result(all(each.is_correct for each in results), "; ".join(each.message for each in results))


run_reproduction(check_compressed_files)
