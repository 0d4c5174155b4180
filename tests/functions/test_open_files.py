"""The files that a call leaves open."""

import atexit
import fcntl
import gzip
import importlib
import os
import signal
import subprocess
import sys
import threading
import zipfile
import zlib

import pytest

from nodelease import Client

TIMEOUT_S = 120


def test_buffers_are_written_before_the_result(executor, tmp_path):
    def append_row(path, row):
        if row % 2 == 0:  # The new file object has the same descriptor and inode.
            vars(sys).pop("row_file", None)
            sys.row_file = open(path, "a")  # noqa: SIM115
        print(row, file=sys.row_file)
        return os.getpid()

    pids = set()
    for row in range(4):
        pids.add(executor.submit(append_row, tmp_path / "rows", row).result(TIMEOUT_S))
        assert (tmp_path / "rows").read_text().split() == list(map(str, range(row + 1)))
    assert len(pids) == 1


def test_failed_flush_fails_only_its_call(executor, tmp_path):
    def write_beyond_limit(path):
        import resource

        resource.setrlimit(resource.RLIMIT_FSIZE, (1, 1))
        sys.row_file = open(path, "w")  # noqa: SIM115
        sys.row_file.write("row")

    with pytest.raises(OSError, match="File too large"):
        executor.submit(write_beyond_limit, tmp_path / "rows").result(TIMEOUT_S)
    assert executor.submit(abs, -1).result(TIMEOUT_S) == 1


def test_reopened_stderr_is_the_log_of_each_call(executor):
    def print_row(row):
        sys.log_file = getattr(sys, "log_file", None) or open("/dev/stderr", "w")  # noqa: SIM115
        print(row, file=sys.log_file)

    with Client() as client:
        for task_id in (1, 2, 3):
            executor.submit(print_row, task_id).result(TIMEOUT_S)
            assert client.read_task_logs("functions", task_id, stream="stderr") == b"%d\n" % task_id


@pytest.fixture
def write_gzip_row():
    def write_row(path, mode, row):  # A local function is pickled by value.
        if not hasattr(sys, "row_file"):
            sys.row_file = gzip.open(path, mode)  # noqa: SIM115
        sys.row_file.write(row)

    return write_row


def test_gzip_file_is_complete_after_each_call(executor, tmp_path, write_gzip_row):
    path, rows = tmp_path / "rows.gz", ["row", "", os.urandom(100_000).hex(), "row"]
    for count, row in enumerate(rows, 1):
        executor.submit(write_gzip_row, path, "wt", row).result(TIMEOUT_S)
        assert gzip.decompress(path.read_bytes()).decode() == "".join(rows[:count])
    executor.submit(lambda: sys.row_file.close()).result(TIMEOUT_S)
    assert zlib.decompress(path.read_bytes(), wbits=31) == gzip.decompress(path.read_bytes())  # One member.


def test_several_processes_append_to_a_gzip_file(executor, tmp_path, write_gzip_row):
    path, expected_text = tmp_path / "rows.gz", ""
    for row in ("row " * 9, "", "row " * 9):
        executor.submit(write_gzip_row, path, "at", row).result(TIMEOUT_S)
        with gzip.open(path, "at") as file:
            file.write("caller")
        expected_text += f"{row}caller"
        assert gzip.decompress(path.read_bytes()).decode() == expected_text
    executor.submit(lambda: sys.row_file.close()).result(TIMEOUT_S)
    assert gzip.decompress(path.read_bytes()).decode() == expected_text


def test_later_call_does_not_rewrite_a_gzip_trailer(executor, tmp_path, write_gzip_row):
    executor.submit(write_gzip_row, path := tmp_path / "rows.gz", "wt", "row").result(TIMEOUT_S)
    path.write_text("replaced")
    executor.submit(abs, 0).result(TIMEOUT_S)
    assert path.read_text() == "replaced"


@pytest.mark.parametrize("mode", ["w", "a"])
def test_zip_file_is_complete_after_each_call(executor, tmp_path, mode):
    def write_entry(name):
        if not hasattr(sys, "archive"):
            sys.archive = zipfile.ZipFile(path, mode, zipfile.ZIP_DEFLATED)
        sys.archive.writestr(name, name * 100)

    def read_entries():
        with zipfile.ZipFile(path) as archive:
            return [archive.read(name).decode() for name in archive.namelist()]

    path, names = tmp_path / "rows.zip", ["first", "second", "third"]
    for count, name in enumerate(names, 1):
        executor.submit(write_entry, name).result(TIMEOUT_S)
        assert read_entries() == [name * 100 for name in names[:count]]
    data = path.read_bytes()
    path.write_text("replaced")
    executor.submit(abs, 0).result(TIMEOUT_S)
    assert path.read_bytes() == b"replaced"
    path.write_bytes(data)
    executor.submit(lambda: sys.archive.close()).result(TIMEOUT_S)
    assert path.read_bytes() == data


def test_open_entry_of_a_zip_file_is_not_overwritten(executor, tmp_path):
    def open_entry():
        sys.archive = zipfile.ZipFile(path, "w")
        sys.archive.writestr("first", "row")
        sys.entry = sys.archive.open("second", "w")
        sys.entry.write(b"row")

    path = tmp_path / "rows.zip"
    executor.submit(open_entry).result(TIMEOUT_S)
    executor.submit(lambda: (sys.entry.write(b"s"), sys.entry.close())).result(TIMEOUT_S)
    with zipfile.ZipFile(path) as archive:
        assert (archive.read("first"), archive.read("second")) == (b"row", b"rows")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an idle worker is killed")
def test_atexit_handler_runs_at_the_end_of_the_pilot(executor, tmp_path):
    executor.submit(lambda: atexit.register((tmp_path / "summary").touch)).result(TIMEOUT_S)
    executor.shutdown()
    with Client() as client:
        client.stop_pilot("functions")
        client.wait_for_pilot_end("functions")
    assert (tmp_path / "summary").exists()


def test_pipe_of_a_child_is_flushed(executor, tmp_path):
    def write_row(path):
        with open(path, "w") as file:
            sys.child = subprocess.Popen(["sort"], stdin=subprocess.PIPE, stdout=file, text=True)
        sys.child.stdin.write("row")

    executor.submit(write_row, tmp_path / "rows").result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text() == "row\n"


@pytest.mark.parametrize("is_compressed", [False, True])
def test_fifo_is_flushed(executor, tmp_path, is_compressed):
    def write_row():
        if not hasattr(sys, "row_file"):
            sys.row_file = (gzip.open if is_compressed else open)(path, "wt")
        sys.row_file.write("row")

    os.mkfifo(path := tmp_path / "fifo")
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as reader:
        for _ in range(2):
            executor.submit(write_row).result(TIMEOUT_S)
            assert (gzip.decompress if is_compressed else bytes)(reader.read(1000) or b"") == b"row"
    with pytest.raises(BrokenPipeError):
        executor.submit(write_row).result(TIMEOUT_S)


@pytest.mark.parametrize("handler", [signal.SIG_IGN, signal.SIG_DFL])
def test_pipe_of_a_terminated_child_does_not_fail_the_call(executor, handler):
    def terminate_child():
        signal.signal(signal.SIGPIPE, handler)
        sys.child = subprocess.Popen(["sleep", "1000"], stdin=subprocess.PIPE)
        sys.child.stdin.write(b"row")
        sys.child.terminate()
        return sys.child.wait()

    assert executor.submit(terminate_child).result(TIMEOUT_S) == -signal.SIGTERM


@pytest.mark.parametrize(
    "has_daemon_thread",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be the writer"),
        ),
    ],
)
def test_full_pipe_fails_only_its_call(executor, has_daemon_thread):
    def fill_pipe():
        if has_daemon_thread:
            threading.Thread(target=threading.Event().wait, daemon=True).start()
        importlib.import_module("nodelease.functions.open_files").PIPE_TIMEOUT_S = 0.1
        _, descriptor = os.pipe()
        os.write(descriptor, bytes(fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ)))
        sys.row_file = open(descriptor, "w")  # noqa: SIM115
        sys.row_file.write("row")

    with pytest.raises(TimeoutError, match="reader"):
        executor.submit(fill_pipe).result(TIMEOUT_S)
    assert executor.submit(abs, -1).result(TIMEOUT_S) == 1


def test_memory_handler_is_flushed_before_the_result(executor, tmp_path):
    def log_row(path):
        import logging.handlers

        logger = logging.getLogger("rows")
        logger.addHandler(logging.handlers.MemoryHandler(100, target=logging.FileHandler(path, delay=True)))
        logger.warning("row")

    executor.submit(log_row, tmp_path / "rows").result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text() == "row\n"


def test_call_reads_a_writable_file_of_the_caller(executor, tmp_path):
    with open(tmp_path / "rows", "w+") as file:
        file.write("first\nsecond\n")
        file.seek(len("first\n"))
        assert executor.submit(lambda: (file.name, file.read())).result(TIMEOUT_S) == (file.name, "second\n")
