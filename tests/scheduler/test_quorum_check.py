import asyncio

import pytest

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.service import quorum_check
from nodelease.scheduler.service.quorum_check import MAX_READ_AGE_S, QuorumCheck


class Store:
    def __init__(self, monkeypatch):
        self.now_s, self.read_count, self.has_quorum = 0.0, 0, True
        monkeypatch.setattr(quorum_check, "read_clock_s", lambda: self.now_s)

    async def read_key(self):
        self.read_count += 1
        if not self.has_quorum:
            raise UnavailableError("no quorum")


@pytest.mark.parametrize(
    ("read_age_s", "request_age_s", "is_reused"),
    [(0.01, 0.02, True), (0.02, 0.01, False), (0.01, -5.0, False), (2 * MAX_READ_AGE_S, 60.0, False)],
)
def test_only_a_recent_read_after_the_send_counts(monkeypatch, read_age_s, request_age_s, is_reused):
    async def run():
        store = Store(monkeypatch)
        check = QuorumCheck(store.read_key)
        await check.start_read()
        store.now_s, store.has_quorum = read_age_s, False
        await check.wait_for_quorum(request_age_s)

    if is_reused:
        asyncio.run(run())
    else:
        with pytest.raises(UnavailableError):
            asyncio.run(run())


def test_requests_share_the_read_that_follows_one_in_progress(monkeypatch):
    async def run():
        store = Store(monkeypatch)
        check = QuorumCheck(store.read_key)
        check.start_read()
        store.now_s = 1.0
        await asyncio.gather(*(check.wait_for_quorum(0.0) for _ in range(50)))
        return store.read_count

    assert asyncio.run(run()) == 2
