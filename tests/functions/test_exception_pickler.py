import errno
import pickle
import threading

import pytest

from nodelease.functions.exception_pickler import pickle_exception


class FitError(ValueError):
    def __init__(self, sample, reason="no peak"):
        super().__init__(f"{sample}: {reason}")
        self.sample, self.lock = sample, threading.Lock() if sample == "locked" else None


class DetectorError(OSError):
    def __init__(self, *, path):
        super().__init__(errno.EIO, "the detector is off", path)


@pytest.mark.parametrize(
    "error",
    [
        FitError("quartz"),
        FitError("locked"),
        DetectorError(path="/dev/pilatus"),
        KeyError("a"),
        StopIteration(3),
    ],
)
def test_exception_keeps_its_type_and_message(error):
    copy, group = (pickle.loads(pickle_exception(each)) for each in (error, ExceptionGroup("all", [error])))
    for received in (copy, *group.exceptions):
        assert (type(received), str(received)) == (type(error), str(error))
        assert getattr(received, "sample", None) == getattr(error, "sample", None)
