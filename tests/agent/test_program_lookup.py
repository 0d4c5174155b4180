import subprocess
from pathlib import Path
from unittest.mock import Mock

import pytest

from nodelease.program_lookup import explain_missing_program


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lookup resolves no shared library")
def test_program_without_its_shared_library_is_reported(tmp_path):
    path = tmp_path / "program"
    path.write_bytes(Path("/bin/true").read_bytes().replace(b"libc.so.6", b"libZ.so.6"))
    path.chmod(0o755)
    if b"libZ.so.6" not in subprocess.run([path], capture_output=True).stderr:
        pytest.fail(f"the loader has not missed the library of {path}")
    assert explain_missing_program(str(path), "/", "") is not None


def test_working_directory_below_an_inaccessible_directory_is_reported(monkeypatch):
    monkeypatch.setattr("nodelease.program_lookup._read_mode", Mock(side_effect=PermissionError))
    assert "cannot enter" in explain_missing_program("/bin/true", "/private/work", "")
