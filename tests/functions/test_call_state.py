"""The state that a call shares with its caller and with later calls."""

import dataclasses
import enum
import importlib
import os
import random
import subprocess
import sys
from pathlib import Path

import numpy
import pytest

from nodelease import Client, Executor, InvalidInputError

TIMEOUT_S = 120


def test_workers_have_one_hash_seed(executor):
    first_hash = executor.submit(hash, "word").result(TIMEOUT_S)
    assert executor.submit(os._exit, 3).exception(TIMEOUT_S)
    assert executor.submit(hash, "word").result(TIMEOUT_S) == first_hash


def test_result_does_not_change_classes_of_caller(executor):
    class SampleError(Exception):
        def raise_error(self):
            raise self

    class Color(enum.Enum):
        RED = 1

        def get_color(self):
            return self

    def create_instance():
        return type("Remote", (), {"count": 7})()

    methods = SampleError.raise_error, Color.get_color
    assert type(executor.submit(SampleError).result(TIMEOUT_S)) is SampleError
    assert type(executor.submit(SampleError().raise_error).exception(TIMEOUT_S)) is SampleError
    assert executor.submit(Color.RED.get_color).result(TIMEOUT_S) is Color.RED
    assert (SampleError.raise_error, Color.get_color) == methods
    assert executor.submit(create_instance).result(TIMEOUT_S).count == 7


def test_only_variables_set_by_import_persist(executor, tmp_path):
    (tmp_path / "detector.py").write_text("import os\nos.environ['GAIN'] = '3'\n")

    def read_variables(index):
        sample = os.environ.setdefault("SAMPLE", str(index))
        importlib.import_module("detector")
        return sample, os.getenv("GAIN")

    assert list(executor.map(read_variables, range(2), timeout=TIMEOUT_S)) == [("0", "3"), ("1", "3")]


@pytest.mark.parametrize("sample", ["default", "quartz"])
def test_import_does_not_override_later_state_of_caller(executor, tmp_path, sample):
    (tmp_path / "beamline.py").write_text(
        "import os, sys\n"
        "os.environ.update(SAMPLE='default', HOSTNAME='imported')\n"
        "os.chdir('/')\n"
        "os.umask(0o077)\n"
        "sys.path.insert(0, '/defaults')\n"
        "def get_state():\n"
        "    paths = [path for path in sys.path if path in ('/defaults', '/overrides')]\n"
        "    return os.getenv('SAMPLE'), os.getenv('HOSTNAME'), os.getcwd(), os.umask(0o022), paths[0]\n"
    )
    program = f"""
import os, sys, beamline, nodelease
os.environ["SAMPLE"] = {sample!r}
os.chdir(sys.path[1])
os.umask(0o022)
sys.path.insert(0, "/overrides")
with nodelease.Executor("functions") as executor:
    for _ in range(2):
        state = executor.submit(beamline.get_state).result()
        assert state == beamline.get_state(), state
"""
    (tmp_path / "program.py").write_text(program)
    subprocess.run([sys.executable, tmp_path / "program.py"], check=True, timeout=TIMEOUT_S)


def test_call_has_environment_of_its_submit(executor, monkeypatch):
    futures = []
    with executor._condition:  # The sending thread sees the calls only after the last change.
        for sample in "aaba":
            monkeypatch.setenv("SAMPLE", sample)
            futures.append(executor.submit(os.getenv, "SAMPLE"))
    assert [future.result(TIMEOUT_S) for future in futures] == list("aaba")


def test_call_has_the_module_path_and_umask_of_its_submit(executor, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", "/opt/version2")
    output = executor.submit(subprocess.check_output, ["printenv", "PYTHONPATH"]).result(TIMEOUT_S)
    assert output == b"/opt/version2\n"
    original_umask = os.umask(0o027)
    try:
        assert [executor.submit(os.umask, 0).result(TIMEOUT_S) for _ in range(2)] == [0o027] * 2
    finally:
        os.umask(original_umask)


@pytest.mark.parametrize("module", [random, numpy.random])
def test_calls_do_not_copy_a_global_generator(executor, module):
    draw_number = module.random
    assert len(set(executor.map(lambda _: draw_number(), range(4), timeout=TIMEOUT_S))) == 4


def test_call_may_read_but_not_change_a_memmap(executor, tmp_path):
    volume = numpy.memmap(tmp_path / "volume", dtype="float32", mode="w+", shape=(4, 4))
    volume[:] = 2
    for write in (
        lambda rows: rows.fill(3),
        lambda rows: numpy.add(rows, 1, out=rows),
        lambda _: volume.fill(3),
    ):
        with pytest.raises(InvalidInputError, match="copy of the caller's open file"):
            executor.submit(write, volume[::2].T).result(TIMEOUT_S)
    for rows in (volume, volume[::2].T, volume[:0]):
        assert executor.submit(numpy.sum, rows).result(TIMEOUT_S) == 2 * rows.size
    assert executor.submit(lambda rows: rows.fill(3), volume.copy()).exception(TIMEOUT_S) is None


@pytest.mark.parametrize("last_line", ["executor.shutdown(wait=False)", ""])
def test_exit_of_caller_loses_no_call(executor, last_line):
    program = f"""
import nodelease
executor = nodelease.Executor("functions")
futures = [executor.submit(abs, index) for index in range(20)]
{last_line}
"""
    with Client() as client:
        earlier_count = client.get_task_summary("functions").counts["succeeded"]
        subprocess.run([sys.executable, "-c", program], check=True, timeout=TIMEOUT_S)
        counts = client.wait_for_tasks("functions", timeout_s=TIMEOUT_S).counts
    assert counts["succeeded"] == earlier_count + 20


def test_exception_with_zero_length_is_raised(executor):
    class EmptyError(Exception):
        def __len__(self):
            return 0

    def raise_error():
        raise EmptyError

    with pytest.raises(EmptyError):
        executor.submit(raise_error).result(TIMEOUT_S)


@pytest.mark.parametrize("has_slots", [False, True])
def test_frozen_exception_keeps_its_type(executor, has_slots):
    @dataclasses.dataclass(frozen=True, slots=has_slots)
    class FitError(Exception):
        sample: str

    def raise_error():
        raise FitError(sample="quartz")

    error = executor.submit(raise_error).exception(TIMEOUT_S)
    assert (type(error), error) == (FitError, FitError("quartz"))
    assert "raise_error" in str(error.__cause__)


def test_callback_that_raises_system_exit_does_not_break_executor(executor):
    with executor._condition:  # The call is not sent before it has the callback.
        executor.submit(sys.exit, 2).add_done_callback(lambda future: future.result())
    for _ in range(2):
        assert executor.submit(abs, -1).result(TIMEOUT_S) == 1


def test_closed_stream_does_not_fail_later_calls(executor):
    def use_streams():
        print("text", file=sys.stderr)
        print(sys.stdin.read())

    for name in ("stdin", "stdout", "stderr"):
        executor.submit(lambda name: getattr(sys, name).close(), name).result(TIMEOUT_S)
        assert executor.submit(use_streams).exception(TIMEOUT_S) is None
    with pytest.raises(ZeroDivisionError):
        executor.submit(lambda: sys.stderr.close() or 1 / 0).result(TIMEOUT_S)


@pytest.mark.parametrize("argument_count", [2, 30_000])
def test_worker_has_the_arguments_of_the_caller(executor, tmp_path, monkeypatch, argument_count):
    names = [f"{os.urandom(8).hex()}-5\udcb5m.tif" for _ in range(argument_count)]  # They compress poorly.
    monkeypatch.setattr(sys, "argv", ["program.py", *names])
    with Executor("functions", payload_directory=tmp_path) as new_executor:
        assert new_executor.submit(lambda: sys.argv).result(TIMEOUT_S) == sys.argv
    assert not list(tmp_path.glob(".nodelease-call-*"))


def test_call_runs_in_the_current_target_of_a_link(executor, tmp_path):
    with Executor("functions", working_directory=(link := tmp_path / "current")) as new_executor:
        for name in ("scan1", "scan2"):
            (tmp_path / name).mkdir()
            link.unlink(missing_ok=True)
            link.symlink_to(name)
            assert new_executor.submit(Path.cwd).result(TIMEOUT_S).name == name


@pytest.fixture
def module_below_colon(tmp_path, monkeypatch):
    (directory := tmp_path / "14:30").mkdir()
    (directory / "scan_settings.py").write_text("GAIN = 3")
    monkeypatch.syspath_prepend(directory)
    return "scan_settings"


def test_module_directory_may_have_a_colon(executor, module_below_colon):
    assert executor.submit(lambda: importlib.import_module(module_below_colon).GAIN).result(TIMEOUT_S) == 3


def test_name_that_is_not_utf8_joins_no_batch(executor):
    with pytest.raises(InvalidInputError, match="UTF-8"):
        executor.submit_with_options({"name": "5\udcb5m.tif"}, abs, 0)
