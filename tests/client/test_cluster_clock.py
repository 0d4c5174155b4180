"""The sharing of clock readings among concurrent requests, on virtual time."""

import asyncio

import pytest

from nodelease.client import cluster_clock
from nodelease.client.cluster_clock import ClockReader
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.resources import ClockReading

STEP_S = 0.01


class SlowSession:
    """It answers each read after `delay_s`, with the time of its send."""

    def __init__(self, monkeypatch, delay_s):
        self.now_s, self.delay_s, self.send_times_s = 0.0, delay_s, []
        self.reader = ClockReader(self)
        monkeypatch.setattr(cluster_clock, "read_clock_s", lambda: self.now_s)

    async def sleep_until(self, time_s):
        while self.now_s < time_s:
            await asyncio.sleep(0)

    async def request(self, *_, deadline_s, **__):
        if (sent_at_s := self.now_s) < deadline_s:
            self.send_times_s.append(sent_at_s)
        await self.sleep_until(min(sent_at_s + self.delay_s, deadline_s))
        if self.now_s >= deadline_s:
            raise UnavailableError("no answer")
        return ClockReading(sent_at_s)

    def run_calls(self, periods_s):
        """Return (return time, clock or None) for each (call time, deadline)."""

        async def read_clock(called_at_s, deadline_s):
            await self.sleep_until(called_at_s)
            try:
                reading = await self.reader.read_clock(deadline_s, 1.0)
            except UnavailableError:
                return self.now_s, None
            return self.now_s, reading.clock

        async def advance_time():
            results = asyncio.gather(*(read_clock(*period_s) for period_s in periods_s))
            while not results.done():
                await asyncio.sleep(0)
                self.now_s += STEP_S
            return results.result()

        return asyncio.run(advance_time())


def test_burst_shares_a_slow_reading(monkeypatch):
    session = SlowSession(monkeypatch, 0.9)
    results = session.run_calls([(0.0, 10.0)] * 100)
    assert all(clock for _, clock in results) and len(session.send_times_s) <= 4
    assert sum(time_s < 1.0 for time_s, _ in results) >= 97  # The others wait for their own reads.


def test_burst_sends_few_reads_during_an_outage_and_ends_at_its_deadline(monkeypatch):
    session = SlowSession(monkeypatch, 60.0)
    assert session.run_calls([(0.0, 3.0)] * 100) == [(pytest.approx(3.0, abs=1.5 * STEP_S), None)] * 100
    assert 6 <= len(session.send_times_s) <= 12


def test_later_call_gets_no_reading_whose_read_began_long_before_it(monkeypatch):
    session = SlowSession(monkeypatch, 2.0)
    _, (time_s, clock) = session.run_calls([(0.0, 10.0), (1.9, 10.0)])
    assert clock.convert_time(time_s) == pytest.approx(1.9, abs=2 * STEP_S)


def test_short_deadline_waits_for_another_read_only_half_of_its_time(monkeypatch):
    session = SlowSession(monkeypatch, 1.0)
    session.run_calls([(0.0, 10.0), (0.0, 0.2)])
    assert session.send_times_s == pytest.approx([0.0, 0.1], abs=2.5 * STEP_S)
