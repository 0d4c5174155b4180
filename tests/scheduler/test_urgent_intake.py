"""`UrgentIntake` on virtual time, before a model of the leader."""

import asyncio
import itertools
from collections import defaultdict, deque

import pytest

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.service import urgent_intake
from nodelease.scheduler.service.urgent_intake import (
    MAX_FLIGHT_S,
    MAX_UNPACED_PENDING_COUNT,
    MIN_ENTRIES_PER_STEP,
    Arrival,
    UrgentIntake,
)

STEP_S = 0.02


class ModelLeader:
    """It completes `step_capacity` requests in each step, in the order of their entries."""

    def __init__(self, step_capacity=0, waiting_count=0):
        self.step, self.step_capacity, self.waiting_count = 0, step_capacity, waiting_count
        self.flights, self.entries, self.refusal_delays_s, self.latencies_s = deque(), [], [], {}
        self.intake, self.tasks, self.is_deposed = UrgentIntake(self), [], False
        self._ids, self._commit = itertools.count(), asyncio.Event()

    def read_time_s(self):
        return self.step * STEP_S

    def get_step(self):
        return self.step

    def count_pending_requests(self):
        return self.waiting_count + len(self.flights)

    def is_in_flight(self, user, run_id):
        return any(arrival.id == run_id for arrival, _ in self.flights)

    async def wait_for_commit(self):
        await self._commit.wait()
        if self.is_deposed:
            raise UnavailableError("deposed")

    def submit(self, arrival):
        async def wait_for_turn(sent_at_s):
            if await self.intake.wait_for_turn(arrival):
                self.flights.append((arrival, sent_at_s))
                self.entries.append((self.step, arrival))
            else:
                self.refusal_delays_s.append(self.read_time_s() - sent_at_s)

        self.tasks.append(asyncio.create_task(wait_for_turn(self.read_time_s())))

    def send(self, user, count=1, *, node_count=10, priority=0, deadline_s=5.0):
        for _ in range(count):
            self.submit(
                Arrival(user, str(next(self._ids)), node_count, priority, self.read_time_s() + deadline_s)
            )

    async def run_steps(self, count=1):
        for _ in range(count):
            for _ in range(4):
                await asyncio.sleep(0)
            self.step += 1
            for _ in range(min(self.step_capacity, len(self.flights))):
                arrival, sent_at_s = self.flights.popleft()
                self.latencies_s.setdefault(arrival.user, []).append(self.read_time_s() - sent_at_s)
            self._commit.set()
            self._commit.clear()
        for _ in range(4):
            await asyncio.sleep(0)


@pytest.fixture(autouse=True)
def remove_idle_interval(monkeypatch):
    monkeypatch.setattr(urgent_intake, "IDLE_INTERVAL_S", 0)


def run_scenario(scenario, **options):
    async def run():
        await scenario(leader := ModelLeader(**options))
        return leader

    return asyncio.run(run())


def test_burst_enters_before_one_step_and_a_quiet_user_passes_the_rest():
    async def scenario(leader):
        leader.send("scanner", 100, node_count=8)
        leader.send("scanner", 100)
        leader.send("quiet", node_count=300)
        await leader.run_steps(3)

    entries = run_scenario(scenario).entries
    assert {step for step, _ in entries} == {0}
    assert [arrival.user for _, arrival in entries] == ["scanner"] * 110 + ["quiet"]


def test_backlog_enters_by_priority_and_deadline_until_the_term_ends():
    async def scenario(leader):
        leader.send("alice", MIN_ENTRIES_PER_STEP)
        for index in range(20):
            leader.send("alice", deadline_s=60.0 - index)
        leader.send("alice", priority=1, deadline_s=99.0)
        await leader.run_steps(2)
        leader.is_deposed = True
        await leader.run_steps()
        errors.extend(await asyncio.gather(*leader.tasks, return_exceptions=True))

    errors = []
    entries = run_scenario(scenario, waiting_count=MAX_UNPACED_PENDING_COUNT).entries
    assert [step for step, _ in entries] == sorted([0, 1, 2] * MIN_ENTRIES_PER_STEP)
    assert [arrival.deadline_time_s for _, arrival in entries[4:]] == [99, *range(41, 48)]
    assert sum(isinstance(error, UnavailableError) for error in errors) == 25 - len(entries)


def test_flood_with_early_deadlines_and_a_high_priority_does_not_block_other_users():
    async def scenario(leader):
        leader.send("flood", 300, priority=1, deadline_s=60)
        leader.send("bob", 3, deadline_s=600)
        leader.send("low", 2, priority=-1, deadline_s=60)
        await leader.run_steps(200)

    users = [arrival.user for step, arrival in run_scenario(scenario, step_capacity=2).entries if step]
    assert users == ["bob", "low", "bob", *["flood"] * 200]


def test_few_requests_with_costly_commands_enter_in_one_step():
    async def scenario(leader):
        for index in range(100):
            leader.submit(Arrival("alice", str(index), 1, 0, 600.0, command_cost_s=0.1))
        await leader.run_steps(3)

    assert len(run_scenario(scenario).entries) == 4


@pytest.mark.parametrize("step_capacity", [1, 4])
def test_tenfold_rate_keeps_the_peak_rate_in_time_and_refuses_the_rest_at_once(step_capacity):
    async def scenario(leader):
        for step in range(1000):
            leader.send("flood", 10 * step_capacity)
            leader.send("quiet", step % 10 == 0)
            await leader.run_steps()

    leader = run_scenario(scenario, step_capacity=step_capacity)
    latencies_s = [*leader.latencies_s["flood"], *leader.latencies_s["quiet"]]
    assert len(latencies_s) >= 0.99 * 1000 * step_capacity
    assert max(latencies_s) < 4.0
    assert sum(arrival.user == "quiet" for _, arrival in leader.entries) >= 99
    assert sum(delay_s <= STEP_S * 5 for delay_s in leader.refusal_delays_s) > 0.85 * len(
        leader.refusal_delays_s
    )
    assert sum(delay_s > 1.1 for delay_s in leader.refusal_delays_s) < 0.01 * len(leader.refusal_delays_s)


def test_stuck_requests_leave_the_window_and_nothing_with_time_is_refused():
    async def scenario(leader):
        leader.send("alice", 4, node_count=10_000, deadline_s=120)
        leader.send("alice", deadline_s=120)
        await leader.run_steps(100)
        leader.send("alice", deadline_s=120)
        await leader.run_steps(round(MAX_FLIGHT_S / STEP_S))

    leader = run_scenario(scenario)
    assert (len(leader.entries), leader.refusal_delays_s) == (6, [])
    assert leader.entries[4][0] * STEP_S == pytest.approx(MAX_FLIGHT_S, abs=0.1)


def test_announcements_count_as_waiters_so_that_the_screen_refuses_the_excess():
    async def scenario(leader):
        for step in range(500):
            deadline_time_s = leader.read_time_s() + 5.0
            for index in range(20):
                arrival = Arrival("flood", f"{step}.{index}", 10, 0, deadline_time_s)
                if leader.intake.announce_arrival(arrival):
                    passed_arrivals[step + 3].append(arrival)
            for arrival in passed_arrivals[step]:
                leader.submit(arrival)
            await leader.run_steps()
            if step == 100:  # The rate is known.
                leader.refusal_delays_s.clear()

    passed_arrivals = defaultdict(list)
    leader = run_scenario(scenario, step_capacity=2)
    assert len(leader.latencies_s["flood"]) >= 0.99 * 2 * 497
    assert len(leader.refusal_delays_s) < 0.02 * 20 * 400
