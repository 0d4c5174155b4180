"""`Executor(initializer=...)` runs once in each worker, and the calls see what it has set."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from nodelease import Executor, InvalidInputError
from tests.functions.conftest import TIMEOUT_S

pytestmark = pytest.mark.usefixtures("executor")

SCRIPT = """
import os, sys
from nodelease import Executor

calibration, cache, call_count, factor = None, {}, 0, 2

def load_calibration(table):
    global calibration, call_count
    calibration, cache["size"], call_count = table[:4], len(table), 0
    os.environ["DETECTOR"] = "eiger"
    with open("loads", "a") as file:
        file.write("x")

def get_calibration():
    return calibration

def correct_frame(value):
    global call_count
    call_count += 1
    return get_calibration(), cache["size"], call_count, factor * value, os.environ["DETECTOR"]

table = b"dark" + os.urandom(int(sys.argv[1]))
with Executor("functions", initializer=load_calibration, initargs=[table]) as executor:
    assert executor.submit(correct_frame, 1).result() == (b"dark", len(table), 1, 2, "eiger")
    factor = 3
    assert executor.submit(correct_frame, 1).result() == (b"dark", len(table), 2, 3, "eiger")
assert calibration is None and not cache
"""


@pytest.mark.parametrize("byte_count", [0, 2**20])
def test_calls_of_a_script_see_the_globals_of_its_initializer(byte_count):
    subprocess.run([sys.executable, "-c", SCRIPT, str(byte_count)], check=True, timeout=TIMEOUT_S)
    assert os.listdir() == ["loads"] and Path("loads").read_text() == "x"


SCOPES_SCRIPT = """
from nodelease import Executor

model, threshold = None, 0

class Model:
    gain, table, offset = 1, {}, 0

    def is_peak(self, value):
        return value > threshold

def load_model():
    global model
    model, Model.gain, Model.table["dark"], read_state.gain = Model(), 5, 6, 7

def read_state():
    return Model.gain, Model.table, read_state.gain, Model.offset, threshold, model.is_peak(2)

read_state.gain = 1
namespaces = [{"__name__": "__main__", "__file__": "model.py", "factor": factor} for factor in (2, 3)]
functions = [eval("lambda: factor", namespace) for namespace in namespaces]
with Executor("functions", initializer=load_model) as executor:
    for threshold in (1, 2):
        Model.offset = threshold
        state = executor.submit(read_state).result()
        assert state == (5, {"dark": 6}, 7, threshold, threshold, threshold < 2), state
    assert executor.submit(lambda: [function() for function in functions]).result() == [2, 3]
"""


def test_worker_keeps_exactly_the_variables_that_its_initializer_has_used():
    subprocess.run([sys.executable, "-c", SCOPES_SCRIPT], check=True, timeout=TIMEOUT_S)


ALIAS_SCRIPT = """
from nodelease import Executor

fields, scale = {}, None

class Settings:
    detector, real = "eiger", 1

class Model:
    def __init__(self):
        self.fields = fields

    def read_state(self, function):
        return fields, Settings.detector, Settings.real, scale(1), function(1)

def load_model(function):
    global scale
    scale, model.fields[Settings.detector] = function, len(model.fields).real

def create_scale(factor):
    return lambda value: value * factor

model = Model()
with Executor("functions", initializer=load_model, initargs=[create_scale(2)]) as executor:
    Settings.detector, Settings.real = "other", 3
    for factor in (4, 5):  # Each closure can get the `id` of the initializer's.
        state = executor.submit(Model.read_state, None, create_scale(factor)).result()
        assert state == ({"eiger": 0}, "eiger", 3, 2, factor), state
"""


def test_aliases_equal_attribute_names_and_reused_ids_do_not_change_what_the_worker_keeps():
    subprocess.run([sys.executable, "-c", ALIAS_SCRIPT], check=True, timeout=TIMEOUT_S)


CLASS_ATTRIBUTE_SCRIPT = """
from nodelease import Executor

class Cache(dict):
    def __reduce__(self):  # Its pickle shows no change.
        return Cache, ()

class Base:
    by_class, by_self, by_global, unused = Cache(), Cache(), Cache(), 1

    @classmethod
    def load_class(cls):
        cls.by_class["rows"] = 1

    def load_instance(self, options):
        self.by_self["rows"] = model.by_global["rows"] = options.unused
        self.load_class()

class Model(Base):
    pass

class Options:
    unused = 2

model = Model()
with Executor("functions", initializer=model.load_instance, initargs=[Options()]) as executor:
    Base.unused = 3
    state = executor.submit(lambda: ([*map(len, (Base.by_class, Base.by_self, Base.by_global))], Base.unused))
    assert state.result() == ([1, 1, 1], 3), state.result()
"""


def test_worker_keeps_class_attributes_that_the_initializer_reads_through_an_instance_or_subclass():
    subprocess.run([sys.executable, "-c", CLASS_ATTRIBUTE_SCRIPT], check=True, timeout=TIMEOUT_S)


def test_call_raises_the_error_of_the_initializer_and_the_next_call_repeats_it():
    def load_calibration():
        sys.calibration = Path("calibration").read_text()

    with Executor("functions", initializer=load_calibration) as executor:
        with pytest.raises(FileNotFoundError, match="raised by the executor's initializer"):
            executor.submit(Path("started").touch).result(TIMEOUT_S)
        Path("calibration").write_text("flat")
        assert executor.submit(lambda: sys.calibration).result(TIMEOUT_S) == "flat"
    assert not Path("started").exists()


def test_thread_of_the_initializer_does_not_end_the_worker():
    def start_thread():
        threading.Thread(target=threading.Event().wait, daemon=True).start()

    with Executor("functions", initializer=start_thread) as executor:
        assert len({executor.submit(os.getpid).result(TIMEOUT_S) for _ in range(3)}) == 1


@pytest.mark.parametrize(
    ("options", "error_type", "text"),
    [
        ({"initializer": "load"}, TypeError, "initializer='load' is not callable"),
        ({"initargs": (1,)}, InvalidInputError, "initializer=None"),
        ({"preempt": "yes"}, InvalidInputError, "preempt"),
    ],
)
def test_invalid_option_is_refused(options, error_type, text):
    with pytest.raises(error_type, match=text):
        Executor("functions", **options)
