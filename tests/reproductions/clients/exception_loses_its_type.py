"""An exception whose constructor has two parameters arrives as a `RuntimeError`.

Steps: a call raises `FitError(sample, reason)`, whose `__init__` passes one message to its base class. No
    fault is needed. The control raises an exception class without a constructor.
Promise: INT-2 (an exception arrives with its type).
Expected: the future raises `FitError`.
Got (0.4.0): `RuntimeError("the function raised an exception that cannot be pickled: ...")`, so `except
    FitError` misses it.
Cause: functions/payloads.py:80-82. The default pickle calls the class with `args`, and the fallback drops the
    type.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


class PlainError(Exception):
    pass


class FitError(Exception):
    def __init__(self, sample, reason):
        super().__init__(f"{sample}: {reason}")


def raise_error(error_type):
    raise error_type("quartz", "no peak")


def check_type(executor, error_type):
    error = executor.submit(raise_error, error_type).exception(60)
    return Result(isinstance(error, error_type), f"a {error_type.__name__} arrived as {error!r}")


def check_exceptions():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            require_control(check_type(executor, PlainError))
            return check_type(executor, FitError)


run_reproduction(check_exceptions)
