"""A call succeeds, but the file that it wrote to a directory under /tmp, which its argument names, is lost.

Steps: an `Executor` call gets an existing directory under /tmp as an argument, and writes a file there after
    `mkdir(exist_ok=True)`. The argument is (a) a `pathlib.Path`, or (b) a `str` beside 20 kB of data. No
    fault is needed. The control is a `str` beside 10 bytes.
Promise: NODE-2 (an existing entry stays visible if the command names it in its arguments), LIM-13.
    The path is an argument.
Expected: the file exists afterwards in all three cases, or the call fails.
Got (0.4.0): both calls succeed, and their directories stay empty.
Cause: agent/containment/private_directories.py:115 searches the bytes of `worker_request` for "/tmp/NAME".
    Before Python 3.13 a `Path` is pickled as its parts, and above 16 KiB the request is only the name of the
    payload's file (functions/payloads.py:38).
"""

import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import Executor


def save_image(directory, data):
    Path(directory).mkdir(exist_ok=True)
    Path(directory, "image").write_bytes(data)


def get_file_state(executor, path_type, size_bytes):
    with tempfile.TemporaryDirectory(prefix="nodelease-images-", dir="/tmp") as directory:
        if executor.submit(save_image, path_type(directory), bytes(size_bytes)).exception(60):
            return "failed"
        return "saved" if os.listdir(directory) else "lost"


def check_files():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            require_setup(get_file_state(executor, str, 10) == "saved", "the control's file was not saved")
            states = {
                "Path": get_file_state(executor, Path, 10),
                "20 kB": get_file_state(executor, str, 20_000),
            }
        return Result("lost" not in states.values(), f"the calls' files have {states=}")


run_reproduction(check_files)
