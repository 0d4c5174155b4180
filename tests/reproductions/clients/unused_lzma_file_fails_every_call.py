"""Every call fails if its module has an open `lzma` or `bz2` file to which only the caller writes.

Steps: a module opens `rows.xz` for appending at its import. Its function only computes, and the caller saves
    the results and closes the file. The control uses `open`.
Promise: INT-1.
Expected: the calls succeed, as in 0.4.0 and before 182590b, because the worker's file object has no data.
Got (182590b): each call raises "the LZMAFile of ... loses data unless the call closes it".
Cause: `flush_files` in functions/open_files.py checks `writable()`, but not whether anything was written.
"""

import lzma
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

MODULE = """
import {library}
FILE = {library}.open("rows.{suffix}", "at")

def compute_square(number):
    return number**2
"""
PROGRAM = """
from nodelease import Executor
from {library}_analysis import FILE, compute_square
with FILE, Executor("tomo") as executor:
    for future in [executor.submit(compute_square, number) for number in (2, 3)]:
        print(future.exception(30) or future.result(), file=FILE)
"""


def check_program(library, suffix, decompress):
    Path(f"{library}_analysis.py").write_text(MODULE.format(library=library, suffix=suffix))
    subprocess.run([sys.executable, "-c", PROGRAM.format(library=library)], check=True)
    rows = decompress(Path(f"rows.{suffix}").read_bytes()).decode().splitlines()
    return Result(rows == ["4", "9"], f"rows.{suffix} has {rows=}")


def check_lzma_file():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_program("io", "txt", bytes))
        return check_program("lzma", "xz", lzma.decompress)


run_reproduction(check_lzma_file)
