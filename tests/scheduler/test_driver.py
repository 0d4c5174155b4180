from unittest.mock import Mock

import pytest

from nodelease.config import SiteConfig
from nodelease.protocol.coroutines import run_synchronously
from nodelease.scheduler.core import Output
from nodelease.scheduler.service.driver import LeaderDriver


class PausedLeader(LeaderDriver):
    """Its first wait ends after a pause, and its sockets are read only in its second."""

    def __init__(self):
        self.now_s, self.events = 0.0, []
        config = SiteConfig(store=[], scheduler=[], tls_directory="", output_directory="")
        super().__init__(config, Mock(read_time_s=lambda: self.now_s), lambda: self.now_s)
        self.scheduler = Mock(run_step=self.run_step, get_next_step_time=lambda: 1.0)

    def run_step(self, now_s):
        self.events.append("step")
        if now_s:
            raise EOFError
        return Output([], [], [], [], [], [], [])

    def request_step(self):
        raise NotImplementedError

    async def _wait_for_request(self, timeout_s):
        self.events.append("read" if self.now_s else "pause")
        self.now_s += timeout_s if self.now_s else 2.0

    async def _write_changes(self, *arguments):
        raise NotImplementedError


def test_leader_reads_its_messages_after_a_pause_before_it_fires_timers():
    leader = PausedLeader()
    with pytest.raises(EOFError):
        run_synchronously(leader._run_steps(Mock()))
    assert leader.events == ["step", "pause", "read", "step"]
