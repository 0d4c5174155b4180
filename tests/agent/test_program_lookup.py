import re
import subprocess
from pathlib import Path
from unittest.mock import Mock

import pytest

from nodelease.program_lookup import explain_missing_program
from nodelease.shared_libraries import explain_missing_library


def explain_program(path, library_path="", run_process=subprocess.run):
    return explain_missing_program(
        str(path), "/", "", lambda path: explain_missing_library(path, "/", library_path, run_process)
    )


def test_program_without_its_shared_library_is_reported(tmp_path):
    path = tmp_path / "program"
    path.write_bytes(Path("/bin/true").read_bytes().replace(b"libc.so.6", b"libZ.so.6"))
    path.chmod(0o755)
    if b"libZ.so.6" not in subprocess.run([path], capture_output=True).stderr:
        pytest.fail(f"the loader has not missed the library of {path}")
    assert "lacks the shared library libZ.so.6" in explain_program(path)
    libc_path = re.search(r"\S+/libc.so.6", Path("/proc/self/maps").read_text())[0]
    (tmp_path / "libZ.so.6").symlink_to(libc_path)
    run_process = Mock(wraps=subprocess.run)
    assert [explain_program(path, str(tmp_path), run_process) for _ in range(2)] == [None, None]
    assert run_process.call_count == 1
    (tmp_path / "libZ.so.6").unlink()
    assert "libZ.so.6" in explain_program(path, str(tmp_path))


def test_interpreter_without_its_loader_is_reported(tmp_path):
    (tmp_path / "shell").write_bytes(Path("/bin/true").read_bytes().replace(b"/ld-linux", b"/ld-absnt"))
    (tmp_path / "script").write_text(f"#!{tmp_path}/shell\n")
    for path in tmp_path.iterdir():
        path.chmod(0o755)
    assert "lacks its dynamic loader" in explain_program(tmp_path / "script")


def test_working_directory_below_an_inaccessible_directory_is_reported(monkeypatch):
    monkeypatch.setattr("nodelease.program_lookup._read_mode", Mock(side_effect=PermissionError))
    assert "cannot enter" in explain_missing_program("/bin/true", "/private/work", "")
