"""A call closes its own files. One that returns with a file open for writing fails."""

import atexit
import bz2
import ctypes
import dbm.dumb
import gzip
import importlib
import io
import logging.handlers
import lzma
import os
import re
import resource
import shelve
import socket
import sqlite3
import sys
import tarfile
import tempfile
import threading
import time
import zipfile
from pathlib import Path

import pytest

from nodelease import Client, Executor, InvalidInputError
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120

# By name: (a statement that binds `file` and writes "row" to `path`, a function that reads it back).
WRITERS = {
    "text": ("file = open(path, 'a'); file.write('row')", Path.read_bytes),
    "gzip": ("file = gzip.open(path, 'wt'); file.write('row')", lambda p: gzip.decompress(p.read_bytes())),
    "bz2": ("file = bz2.open(path, 'ab'); file.write(b'row')", lambda p: bz2.decompress(p.read_bytes())),
    "lzma": ("file = lzma.open(path, 'at'); file.write('row')", lambda p: lzma.decompress(p.read_bytes())),
    "zip": (
        "file = zipfile.ZipFile(path, 'w'); file.writestr('entry', 'row')",
        lambda path: zipfile.Path(path, "entry").read_bytes(),
    ),
    "tar": (
        "file = tarfile.open(path, 'w:gz'); file.addfile(tarfile.TarInfo('row'))",
        lambda path: gzip.decompress(path.read_bytes()).partition(b"\0")[0],
    ),
}
MODULES = {module.__name__: module for module in (bz2, gzip, lzma, tarfile, zipfile)}


def expect_open_file(path):
    return pytest.raises(OSError, match=rf"returned with \[{re.escape(repr(str(path)))}\] open for writing")


@pytest.mark.parametrize("writer", WRITERS)
def test_call_fails_unless_it_closes_its_file(executor, tmp_path, writer):
    statement, read_file = WRITERS[writer]
    modules = MODULES

    def write_row(path, is_closed):
        exec(statement, variables := {"path": path, **modules})
        if is_closed:
            variables["file"].close()
        else:
            atexit.register(variables["file"].close)

    with expect_open_file(tmp_path / "open"):
        executor.submit(write_row, tmp_path / "open", False).result(TIMEOUT_S)
    executor.submit(write_row, tmp_path / "closed", True).result(TIMEOUT_S)
    assert read_file(tmp_path / "closed") == b"row"


@pytest.mark.parametrize("holder", ["c_library", "reference_cycle", "daemon_thread", "fifo", "gzip_handler"])
def test_open_file_is_found_whatever_holds_it(executor, tmp_path, holder):
    def write_row():
        if holder == "c_library":
            (libc := ctypes.CDLL(None)).fopen.restype = ctypes.c_void_p
            libc.fputs(b"row", ctypes.c_void_p(libc.fopen(bytes(path), b"w")))
        elif holder == "gzip_handler":
            logging.root.addHandler(logging.StreamHandler(gzip.open(path, "wt")))  # noqa: SIM115
        else:
            (file := open(path, "w")).write("row")  # noqa: SIM115
            if holder == "reference_cycle":
                importlib.import_module("gc").disable()
                file.cycle = file
            elif holder == "daemon_thread":
                threading.Thread(target=lambda: (threading.Event().wait(), file), daemon=True).start()
            else:
                sys.row_file = file

    os.mkfifo(fifo_path := tmp_path / "fifo")
    path = fifo_path if holder == "fifo" else tmp_path / "rows"
    with open(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK), "rb"), expect_open_file(path):
        executor.submit(write_row).result(TIMEOUT_S)


def test_call_fails_unless_it_closes_its_shelf_without_a_descriptor(executor, tmp_path):
    """`dbm.dumb` writes the new size of a replaced value only when it is closed."""

    def write_value(value, flag, is_closed):
        sys.shelf = shelve.open("shelf", flag)  # noqa: SIM115
        if flag != "r":
            sys.shelf["key"] = value
        if is_closed:
            sys.shelf.close()

    with shelve.Shelf(dbm.dumb.open("shelf")) as shelf:
        shelf["key"] = "old"
    with expect_open_file(tmp_path / "shelf"):
        executor.submit(write_value, "lost" * 1000, "w", False).result(TIMEOUT_S)
    executor.submit(write_value, "new" * 1000, "w", True).result(TIMEOUT_S)
    executor.submit(write_value, None, "r", False).result(TIMEOUT_S)
    with shelve.open("shelf", "r") as shelf:
        assert shelf["key"] == "new" * 1000


def test_buffer_of_a_socket_is_flushed(executor):
    def write_row():
        sender, sys.receiver = socket.socketpair()
        sys.row_file = sender.makefile("w")
        sys.row_file.write("row")

    executor.submit(write_row).result(TIMEOUT_S)
    assert executor.submit(lambda: sys.receiver.recv(10, socket.MSG_DONTWAIT)).result(TIMEOUT_S) == b"row"


def test_buffer_does_not_hide_the_compressor_of_a_handler(executor, tmp_path):
    def log_row():
        stream = io.TextIOWrapper(io.BufferedWriter(gzip.GzipFile(tmp_path / "rows", "wb")))
        logging.root.addHandler(logging.StreamHandler(stream))
        logging.warning("row")

    with expect_open_file(tmp_path / "rows"):
        executor.submit(log_row).result(TIMEOUT_S)


@pytest.mark.parametrize("descriptor", [0, 1, 2])
def test_file_that_gets_the_number_of_a_closed_stream_is_found(executor, tmp_path, descriptor):
    def write_row():
        os.close(descriptor)
        sys.row_file = open(tmp_path / "rows", "w")  # noqa: SIM115
        sys.row_file.write("row")

    with expect_open_file(tmp_path / "rows"):
        executor.submit(write_row).result(TIMEOUT_S)


def test_redirected_standard_output_is_flushed(executor, tmp_path):
    def print_row():
        with open(tmp_path / "rows", "w") as file:
            os.dup2(file.fileno(), 1)
        print("row")

    executor.submit(print_row).result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text() == "row\n"


def test_exception_of_the_call_precedes_its_open_file(executor, tmp_path):
    def raise_with_open_file():
        sys.row_file = open(tmp_path / "rows", "w")  # noqa: SIM115
        raise KeyError("scan")

    with pytest.raises(KeyError):
        executor.submit(raise_with_open_file).result(TIMEOUT_S)
    assert executor.submit(abs, -1).result(TIMEOUT_S) == 1


def test_descriptors_without_data_to_lose_keep_the_worker(executor, tmp_path):
    def keep_descriptors():
        files = [open(path), open(os.devnull, "w"), tempfile.TemporaryFile(), os.pipe()]  # noqa: SIM115
        vars(sys).setdefault("kept_files", []).append(files)
        return os.getpid()

    (path := tmp_path / "input").touch()
    assert len({executor.submit(keep_descriptors).result(TIMEOUT_S) for _ in range(2)}) == 1


def test_abandoned_zip_file_does_not_corrupt_a_later_archive(executor, tmp_path):
    def write_archive(must_raise):
        archive = zipfile.ZipFile(path, "w")
        archive.writestr("first", "a" * 1000)
        if must_raise:
            raise ConnectionError
        archive.writestr("second", "b" * 1000)
        archive.close()

    def export_with_retry():
        importlib.import_module("gc").disable()
        errors = []  # Its traceback keeps the first `ZipFile` in a reference cycle.
        try:
            write_archive(True)
        except ConnectionError as error:
            errors.append(error)
        write_archive(False)

    with expect_open_file(path := tmp_path / "rows.zip"):
        executor.submit(export_with_retry).result(TIMEOUT_S)
    with zipfile.ZipFile(path) as archive:
        assert (archive.namelist(), archive.testzip()) == (["first", "second"], None)


@pytest.mark.parametrize("is_allowed", [False, True])
@pytest.mark.parametrize(("library", "mode"), [("gzip", "wb"), ("gzip", "ab"), ("lzma", "ab")])
def test_worker_does_not_write_to_the_file_of_an_import(executor, tmp_path, library, mode, is_allowed):
    """The caller saves its rows to the same path while the call runs."""

    def import_and_wait():
        importlib.import_module("row_store")
        Path("imported").touch()
        while not Path("saved").exists():
            time.sleep(0.01)

    (tmp_path / "row_store.py").write_text(f"import {library}\nFILE = {library}.open('rows', {mode!r})")
    with Executor("functions", allowed_open_files=["rows"] * is_allowed) as new_executor:
        future = new_executor.submit(import_and_wait)
        try:
            wait_until((tmp_path / "imported").exists, TIMEOUT_S, "the import")
            (tmp_path / "rows").write_bytes(data := MODULES[library].compress(b"row"))
        finally:
            (tmp_path / "saved").touch()
    assert isinstance(future.exception(), type(None) if is_allowed else OSError)
    executor.submit(abs, 0).result(TIMEOUT_S)  # Its worker replaces the idle one.
    assert (tmp_path / "rows").read_bytes() == data


@pytest.mark.parametrize("pattern", ["cache.db*", "*", "{directory}/link/cache.db*"])
def test_allowed_file_stays_open_across_calls(executor, tmp_path, pattern):
    def count_calls():
        if not hasattr(sys, "connection"):
            sys.connection = sqlite3.connect("cache.db", isolation_level=None)
            sys.connection.executescript("pragma journal_mode=wal; create table calls (pid)")
        sys.connection.execute("insert into calls values (?)", [os.getpid()])
        return sys.connection.execute("select count(*), count(distinct pid) from calls").fetchone()

    (tmp_path / "link").symlink_to(".")
    with Executor("functions", allowed_open_files=[pattern.format(directory=tmp_path)]) as new_executor:
        assert [new_executor.submit(count_calls).result(TIMEOUT_S) for _ in range(2)] == [(1, 1), (2, 1)]


def test_pattern_allows_no_other_file(executor, tmp_path):
    with Executor("functions", allowed_open_files=["*.db"]) as new_executor:
        future = new_executor.submit(
            lambda: [os.open(name, os.O_CREAT | os.O_RDWR) for name in ("a.db", "b")]
        )
    with expect_open_file(tmp_path / "b"):
        future.result()


@pytest.mark.parametrize("patterns", ["cache.db", Path("cache.db"), [""]])
def test_invalid_patterns_are_refused(executor, patterns):
    with pytest.raises(InvalidInputError, match="allowed_open_files"):
        Executor("functions", allowed_open_files=patterns)


@pytest.mark.parametrize("is_buffered", [False, True])
def test_logging_handler_keeps_its_file_and_loses_no_record(executor, tmp_path, is_buffered):
    def log_row(row):
        if not (logger := logging.getLogger("rows")).handlers:
            handler = logging.FileHandler(tmp_path / "rows", "w", delay=True)
            logger.addHandler(logging.handlers.MemoryHandler(100, target=handler) if is_buffered else handler)
        logger.warning(row)

    for count, row in enumerate("ab", 1):
        executor.submit(log_row, row).result(TIMEOUT_S)
        assert (tmp_path / "rows").read_text().split() == list("ab"[:count])


def test_record_that_a_handler_cannot_write_fails_only_its_call(executor, tmp_path):
    """`logging` only prints the error, and the record stays in the file's buffer."""

    def log_row():
        logging.root.addHandler(logging.FileHandler(tmp_path / "rows"))
        resource.setrlimit(resource.RLIMIT_FSIZE, (1, 1))
        logging.warning("row")

    with pytest.raises(OSError, match="File too large"):
        executor.submit(log_row).result(TIMEOUT_S)
    assert executor.submit(abs, -1).result(TIMEOUT_S) == 1


@pytest.mark.parametrize("printer", ["logger_of_dev_stderr", "printf"])
def test_printed_text_is_in_the_log_of_its_call(executor, printer):
    def print_task_id():
        task_id = int(os.environ["NODELEASE_TASK_ID"])
        if printer == "printf":
            ctypes.CDLL(None).printf(b"%d\n", task_id)
        else:
            logging.basicConfig(filename="/dev/stderr", format="%(message)s")
            logging.warning("%d", task_id)
        return task_id

    with Client() as client:
        for task_id in [executor.submit(print_task_id).result(TIMEOUT_S) for _ in range(3)]:
            assert client.read_task_logs("functions", task_id, stream="stderr") == b"%d\n" % task_id


def test_reopened_stderr_is_an_open_file(executor):
    with expect_open_file("/dev/stderr"):
        executor.submit(lambda: setattr(sys, "log", open("/dev/stderr", "w"))).result(TIMEOUT_S)  # noqa: SIM115


def test_call_reads_but_does_not_write_a_file_of_the_caller(executor, tmp_path):
    with open(tmp_path / "rows", "w+") as file:
        file.write("first\nsecond\n")
        file.seek(len("first\n"))
        assert executor.submit(lambda: (file.name, file.read())).result(TIMEOUT_S) == (file.name, "second\n")
        with pytest.raises(InvalidInputError, match="copy of the caller's open file"):
            executor.submit(print, "row", file=file, flush=True).result(TIMEOUT_S)
