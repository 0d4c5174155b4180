"""The files that a call leaves open."""

import gzip
import os
import sys
import zlib
from pathlib import Path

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


@pytest.mark.xfail(strict=True, raises=zlib.error, reason="an idle worker is killed, and closes no file")
def test_gzip_file_is_closed_at_the_end_of_the_pilot(executor, tmp_path):
    def write_row(path):
        sys.row_file = gzip.open(path, "wt")  # noqa: SIM115
        sys.row_file.write("row")

    executor.submit(write_row, path := Path(tmp_path, "rows.gz")).result(TIMEOUT_S)
    executor.shutdown()
    with Client() as client:
        client.stop_pilot("functions")
        client.wait_for_pilot_end("functions")
    assert zlib.decompress(path.read_bytes(), wbits=31) == b"row"


def test_memory_handler_is_flushed_before_the_result(executor, tmp_path):
    def log_row(path):
        import logging.handlers

        logger = logging.getLogger("rows")
        logger.addHandler(logging.handlers.MemoryHandler(100, target=logging.FileHandler(path, delay=True)))
        logger.warning("row")

    executor.submit(log_row, tmp_path / "rows").result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text() == "row\n"
