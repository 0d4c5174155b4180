import asyncio
import os
import signal
import subprocess

import pytest

from nodelease import linux
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.handles import pool


def test_pidfd_signals_and_reaps_its_process_and_then_raises():
    with subprocess.Popen(["sleep", "1000"]) as process, open(linux.open_pidfd(process.pid)) as pidfd:
        assert not os.get_inheritable(pidfd.fileno())
        linux.signal_pidfd(pidfd.fileno(), signal.SIGKILL)
        assert os.waitid(linux.P_PIDFD, pidfd.fileno(), os.WEXITED).si_status == signal.SIGKILL
        with pytest.raises(ProcessLookupError):
            linux.signal_pidfd(pidfd.fileno(), signal.SIGKILL)


def test_unexpected_error_in_the_first_spare_is_raised(monkeypatch):
    def raise_error(_):
        raise AttributeError("missing function")

    monkeypatch.setattr(pool, "SupervisorHandle", raise_error)
    containments = pool.ContainmentPool(ContainmentSettings(0, None, ""), None, None, lambda _: None, None)
    with pytest.raises(AttributeError, match="missing function"):
        asyncio.run(containments.create_first_spare())
