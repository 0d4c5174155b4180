"""A call that changes a block of a `numpy.memmap` in place and returns the block fails.

Steps: the caller opens a `numpy.memmap` in the default mode, "r+". Each call subtracts its block's mean in
    place and returns the block, which the caller stores. The control opens the file in mode "c".
Promise: an `Executor` returns a call's value. It did at 0063adee, and no write is lost here. The error
    itself says "return the data".
Expected: the file has the centered blocks.
Cause: `require_unchanged_memmaps` in functions/file_copies.py ignores whether the result has the array.
"""

import sys
from pathlib import Path

import numpy

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def center_block(block):
    block -= block.mean()
    return block


def check_blocks(mode):
    numpy.arange(4.0).tofile(mode)
    volume = numpy.memmap(mode, dtype="float64", mode=mode, shape=(2, 2))
    with Executor("calls") as executor:
        for index, future in enumerate([executor.submit(center_block, block) for block in volume]):
            if error := future.exception():
                return Result(False, f"with {mode=}, the call raises {error!r}")
            volume[index] = future.result()
    return Result(volume.tolist() == [[-0.5, 0.5]] * 2, f"with {mode=}, the array is {volume.tolist()}")


def check_memmap():
    with start_cluster(1) as cluster:
        cluster.start_pilot("calls", 1)
        require_control(check_blocks("c"))
        return check_blocks("r+")


run_reproduction(check_memmap)
