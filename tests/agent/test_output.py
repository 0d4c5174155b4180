import asyncio
import errno
import os
from pathlib import Path

import pytest

from nodelease import InvalidInputError
from nodelease.agent.containment import output
from nodelease.agent.containment.output import OutputCapture, OutputDirectory, RankLog
from nodelease.pilot.output import read_output


@pytest.mark.parametrize(("free_bytes", "expected_bytes"), [(0, 4096), (10_000, 10_000)])
def test_full_disk_keeps_the_written_part_and_the_cause(monkeypatch, tmp_path, free_bytes, expected_bytes):
    def write_until_full(descriptor, data):
        if os.fstat(descriptor).st_size >= free_bytes:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        os.write(descriptor, data)

    monkeypatch.setattr(output, "_write_all", write_until_full)
    directory = tmp_path / "tasks/queue"
    capture = OutputCapture(OutputDirectory(str(directory), None), "1.1.stdout")
    for _ in range(5):
        capture.append(b"x" * 5000)
    result, content = capture.finish(), b""
    while chunk := asyncio.run(read_output(result, len(content), str(tmp_path))):
        content += chunk
    data, notice = content.splitlines()
    assert data == b"x" * expected_bytes
    assert b"No space left on device" in notice
    assert list(directory.iterdir()) == ([Path(result.path)] if free_bytes else [])


def test_rank_log_reports_a_write_that_fails_only_at_the_sync(monkeypatch, tmp_path):
    def fail_sync(_):
        raise OSError(errno.EDQUOT, os.strerror(errno.EDQUOT))

    monkeypatch.setattr(os, "fsync", fail_sync)
    errors = []
    with (tmp_path / "0.log").open("wb") as file:
        log = RankLog(file.name, file.fileno(), errors.append)
        log.append(b"data")
        log.sync()
    assert errors == ["cannot write to output_directory: Disk quota exceeded"]


@pytest.mark.parametrize("name", ["missing", "file"])
def test_output_directory_that_is_no_directory_is_rejected(tmp_path, name):
    (tmp_path / "file").touch()
    output.require_writable_directory(str(tmp_path))
    with pytest.raises(InvalidInputError, match=f"output_directory=.*{name}"):
        output.require_writable_directory(str(tmp_path / name))


def test_silent_rank_gets_the_file_that_root_could_not_create(tmp_path):
    errors = []
    RankLog(str(tmp_path / "run/0.log"), None, errors.append).sync()
    assert ((tmp_path / "run/0.log").read_bytes(), errors) == (b"", [])
