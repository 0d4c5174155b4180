"""A successful call loses its write to a `numpy.memmap` that it passes as `out` to a numpy function.

Steps: each call computes `numpy.multiply(rows, 2, out=block)` for a block of the caller's writable map.
    numpy returns `out`. The control's function returns nothing.
Promise: docs/integrations.md: a call raises if it writes to its copy of a `numpy.memmap`.
Expected: the call raises, or the file has the values.
Cause: `require_unchanged_memmaps` in functions/file_copies.py exempts the copy that is the call's result.
"""

import sys
from pathlib import Path

import numpy

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def multiply_rows(rows, factor, out):
    numpy.multiply(rows, factor, out=out)


def check_function(function):
    volume = numpy.memmap(function.__name__, dtype="float64", mode="w+", shape=(2, 2))
    with Executor("calls") as executor:
        futures = [executor.submit(function, numpy.ones(2), 2, out=block) for block in volume]
        errors = [future.exception() for future in futures]
    return Result(all(errors) or volume.sum() == 8, f"the calls have {errors=}; the file {volume.tolist()}")


def check_output():
    with start_cluster(1) as cluster:
        cluster.start_pilot("calls", 1)
        require_control(check_function(multiply_rows))
        return check_function(numpy.multiply)


run_reproduction(check_output)
