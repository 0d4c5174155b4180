"""A gzip stream that several calls write and the last one closes is split into one member for each call.

Steps: three calls on one worker write a row each to a `GzipFile` over a file of mode "w+b", the default of
    `tempfile`. The last one closes both. The control's mode is "wb". A named pipe is split too.
Promise: a call's output is what its code has written. At 0063adee, the closed file had one member.
Expected: `zlib.decompress` returns all rows. It silently stops after the first member.
Cause: `_can_overwrite` in functions/gzip_trailers.py accepts a `BufferedWriter`, but no `BufferedRandom`.
"""

import gzip
import sys
import zlib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def write_row(mode, index):
    if index == 0:
        sys.raw_file = open(mode, mode)  # noqa: SIM115
        sys.row_file = gzip.GzipFile(fileobj=sys.raw_file, mode="wb")
    sys.row_file.write(b"%d\n" % index)
    if index == 2:
        sys.row_file.close()
        sys.raw_file.close()


def check_rows(mode):
    with Executor("calls") as executor:
        for index in range(3):
            executor.submit(write_row, mode, index).result()
    rows = zlib.decompress(Path(mode).read_bytes(), wbits=31).split()
    return Result(len(rows) == 3, f"with {mode=}, the closed file has {rows=}; expected 3")


def check_members():
    with start_cluster(1) as cluster:
        cluster.start_pilot("calls", 1)
        require_control(check_rows("wb"))
        return check_rows("w+b")


run_reproduction(check_members)
