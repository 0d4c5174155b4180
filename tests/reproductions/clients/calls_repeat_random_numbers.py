"""All calls of an `Executor` draw the same random numbers after `from random import random`. No fault.

Steps: the main script has `from random import random`, and maps a function that returns `random()` over 12
    replicates. Nothing sets a seed. The controls are the same function on a `ProcessPoolExecutor`, and a
    function on the `Executor` that calls `random.random()` through its module.
Promise: INT-1, LIM-13. docs/workflows.md: "`nodelease.Executor` is a `concurrent.futures.Executor`".
Expected: 12 distinct numbers.
Got (0063adee): one number 12 times, so all replicates of a Monte Carlo run or a bootstrap are one sample. The
    same holds for `gauss`, `choice` and `shuffle`, for `from numpy.random import rand`, and for Parsl's apps.
Cause: `CallPickler` in functions/named_paths.py pickles a function of `__main__` with its globals. `random`
    is a bound method of the module's hidden `Random` instance, so each call gets a copy of the caller's
    generator, whose state never advances.
"""

import importlib
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import random

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

REPLICATE_COUNT = 12


def draw_number(_index):
    return random()


def draw_number_from_module(_index):
    return importlib.import_module("random").random()


def check_samples(executor, function):
    distinct_count = len(set(executor.map(function, range(REPLICATE_COUNT), timeout=30)))
    message = f"{REPLICATE_COUNT} successful calls drew {distinct_count} distinct random numbers"
    return Result(distinct_count == REPLICATE_COUNT, message)


def check_random_numbers():
    with ProcessPoolExecutor(2) as executor:
        require_control(check_samples(executor, draw_number))
    with start_cluster(2) as cluster:
        cluster.start_pilot("tomo", 2)
        with Executor("tomo") as executor:
            require_control(check_samples(executor, draw_number_from_module))
            return check_samples(executor, draw_number)


if __name__ == "__main__":
    run_reproduction(check_random_numbers)
