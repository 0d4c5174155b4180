from unittest.mock import Mock

import pytest

from nodelease.config import SiteConfig
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import RefusedError, UnavailableError
from nodelease.scheduler.core import Output
from nodelease.scheduler.service.driver import LeaderDriver


class PausedLeader(LeaderDriver):
    """Its first wait ends after a pause, and its sockets are read only in its second."""

    def __init__(self):
        self.now_s, self.events = 0.0, []
        config = SiteConfig(store=[], scheduler=[], tls_directory="", output_directory="")
        super().__init__(config, Mock(read_time_s=lambda: self.now_s), lambda: self.now_s)
        self.scheduler = Mock(run_step=self.run_step, get_next_step_time=lambda: 1.0)
        self.scheduler.ledger.nodes = ()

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


@pytest.mark.parametrize(("error", "expected_events"), [(KeyError(), []), (RefusedError("full"), ["step"])])
def test_no_step_follows_an_unexpected_exception_of_a_call(error, expected_events):
    leader = PausedLeader()
    leader.now_s, leader.request_step = 1.0, Mock()
    with pytest.raises(type(error)), leader.guard_changes():
        raise error
    with pytest.raises(EOFError if expected_events else UnavailableError):
        run_synchronously(leader._run_steps(Mock()))
    assert leader.events == expected_events


class LeaderOfLargeRun(PausedLeader):
    """Each step takes 2 s, and each commit 1.5 s for 6 MB. Together they exceed `authority_timeout_s`."""

    def __init__(self):
        super().__init__()
        self.codec = Mock(
            encode_changes=lambda *_: ({"ledger/run": bytes([len(self.events)]) * 6_000_000}, [])
        )

    def run_step(self, now_s):
        if len(self.events) == 3:
            raise EOFError
        self.events.append("step")
        self.now_s += 2.0
        return Output([], [], ["ledger/former"], [], [], [], [])

    async def _wait_for_request(self, timeout_s):
        self.now_s += 0.01

    async def _write_changes(self, puts, *arguments):
        self.now_s += 0.01 + sum(map(len, puts.values())) / 4e6
        assert self.has_authority


def test_long_steps_with_large_commits_end_no_term():
    with pytest.raises(EOFError):
        run_synchronously(LeaderOfLargeRun()._run_steps(Mock()))


@pytest.mark.parametrize(
    ("node_count", "step_s", "error_type"),
    [(100_000, 7.0, EOFError), (100_000, 9.0, UnavailableError), (1000, 3.5, UnavailableError)],
)
def test_step_may_last_longer_on_a_large_cluster_and_is_delivered_after_a_commit(
    node_count, step_s, error_type
):
    leader = PausedLeader()
    leader.scheduler.ledger.nodes = range(node_count)

    def run_step(now_s):
        if now_s:
            raise EOFError
        leader.now_s += step_s
        return Output([], [], [], [], [], [], [])

    async def write_changes(*arguments):
        leader.events.append(("commit", leader.has_authority))

    leader.scheduler.run_step, leader._write_changes = run_step, write_changes
    with pytest.raises(error_type):
        run_synchronously(leader._run_steps(lambda _: leader.events.append("delivery")))
    assert leader.events[:2] == [("commit", error_type is EOFError), "delivery"]
