"""A worker corrupts the gzip file in which the caller saves the results, and the program succeeds.

Steps: a module opens a gzip file at its import. Its function only computes, and the caller saves the results
    and closes the file. Two workers import the module at once, and one call ends after the caller has saved
    the other's result. The control uses `open`.
Promise: INT-1, LIM-13 (default settings give no data loss).
Expected: the file has both results in each mode, as in 0.4.0.
Got (182590b): the program exits with 0, and the file cannot be decompressed. Its parent passes only with
    mode "wb".
Cause: `flush_files` in functions/open_files.py flushes a `GzipFile` to which no call has written. That emits
    a header and an empty deflate block, over or before the caller's data.
"""

import gzip
import subprocess
import sys
import zlib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

MODULE = """
import {library}, os, time
FILE = {library}.open("{name}.rows", "{mode}")

def measure_row(duration_s):
    time.sleep(duration_s)
    row = os.urandom(200_000).hex() + " "
    return row if "t" in "{mode}" else row.encode()
"""
PROGRAM = """
from nodelease import Executor
from {name} import FILE, measure_row
with FILE, Executor("tomo") as executor:
    FILE.writelines(executor.map(measure_row, [2, 4], timeout=60))
"""


def check_program(library, mode, decompress):
    name = f"{library}_{mode}"
    Path(f"{name}.py").write_text(MODULE.format(library=library, name=name, mode=mode))
    subprocess.run([sys.executable, "-c", PROGRAM.format(name=name)], check=True)
    try:
        row_lengths = list(map(len, decompress(Path(f"{name}.rows").read_bytes()).split()))
    except (OSError, EOFError, zlib.error) as error:
        return Result(False, f"with {mode=}, the program succeeded and its file raises {error!r}")
    return Result(row_lengths == [400_000] * 2, f"with {mode=}, the file has {row_lengths=}")


def check_gzip_files():
    with start_cluster(2) as cluster:
        cluster.start_pilot("tomo", 2)
        require_control(check_program("io", "wb", bytes))
        results = [check_program("gzip", mode, gzip.decompress) for mode in ("wb", "ab", "at")]
        return Result(all(each.is_correct for each in results), "; ".join(each.message for each in results))


run_reproduction(check_gzip_files)
