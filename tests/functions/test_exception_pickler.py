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


class ScanError(Exception):
    __slots__ = ("__frame", "lock", "motor")

    def __init__(self, message, frame=None):
        super().__init__(message)
        self.__frame = frame

    def get_frame(self):
        return self.__frame


@pytest.mark.parametrize("has_lock", [False, True])
def test_exception_keeps_its_slots(has_lock):
    error = ScanError("the scan stopped", frame=7)
    error.sample = "quartz"
    error.lock = threading.Lock() if has_lock else None
    received = pickle.loads(pickle_exception(error))
    assert (type(received), str(received)) == (ScanError, "the scan stopped")
    assert (received.get_frame(), received.sample) == (7, "quartz")
    assert received.lock == (repr(error.lock) if has_lock else None)
    assert not hasattr(received, "motor")
