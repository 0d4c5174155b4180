import subprocess
from pathlib import Path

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
