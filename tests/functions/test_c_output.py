"""Text in C's buffers belongs to the call that printed it."""

import subprocess
import sys

SCRIPT = """
import ctypes, os
from nodelease.functions.worker import _redirect_output
ctypes.CDLL(None).printf(b"buffered")
_redirect_output(os.open(os.devnull, os.O_WRONLY))
"""


def test_c_stdout_is_flushed_before_the_redirection(monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    assert subprocess.check_output([sys.executable, "-c", SCRIPT]) == b"buffered"
