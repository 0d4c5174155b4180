"""A call whose argument names an existing temporary directory sees no file in it, and returns a wrong sum.

Steps: /dev/shm/X has three files. An `Executor` call sums the sizes of `Path(directory).glob("*")`. The
    argument is (a) a `pathlib.Path`, or (b) a `str` beside 20 kB of data. The control is a `str` beside 10
    bytes. On a site, /tmp and /var/tmp behave in the same way.
Promise: NODE-2 (an existing entry stays visible if the command names it in its arguments), LIM-13.
Expected: 12 in all three cases, or the call fails.
Got (0.4.0): (a) and (b) succeed with 0.
Cause: `list_command_texts` in agent/containment/named_entries.py searches the bytes of `worker_request`.
    Before Python 3.13 a `Path` is pickled as its parts, and above 16 KiB the request only names a file. The
    check for conflicts detects writes, but not reads.
"""

import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import Executor


def sum_sizes(directory, _data):
    return sum(path.stat().st_size for path in Path(directory).glob("*"))


def get_sum(executor, path_type, size_bytes):
    with tempfile.TemporaryDirectory(prefix="nodelease-scan-", dir="/dev/shm") as directory:
        for name in "abc":
            Path(directory, name).write_text("data")
        future = executor.submit(sum_sizes, path_type(directory), bytes(size_bytes))
        return "failed" if future.exception(60) else future.result()


def check_sums():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            require_setup(get_sum(executor, str, 10) == 12, "the control has another sum")
            sums = {"Path": get_sum(executor, Path, 10), "20 kB": get_sum(executor, str, 20_000)}
        return Result(set(sums.values()) <= {12, "failed"}, f"the calls have {sums=}, expected 12")


run_reproduction(check_sums)
