import asyncio

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.service.urgent_intake import (
    MAX_UNPACED_PENDING_COUNT,
    MIN_ENTRIES_PER_STEP,
    UrgentIntake,
)


def test_backlog_enters_by_priority_and_deadline_until_the_term_ends():
    pending, counts_by_step = [], []
    ranks = [(0, 5.0)] * MAX_UNPACED_PENDING_COUNT + [(0, 60.0 - i) for i in range(20)] + [(-1, 99.0)]

    async def wait_for_step():
        await asyncio.sleep(0)
        counts_by_step.append(len(pending) - MAX_UNPACED_PENDING_COUNT)
        if len(counts_by_step) == 3:
            raise UnavailableError("deposed")

    async def submit(intake, rank):
        await intake.wait_for_turn("alice", rank)
        pending.append(rank)

    async def submit_all():
        intake = UrgentIntake(lambda: len(pending), wait_for_step)
        return await asyncio.gather(*(submit(intake, rank) for rank in ranks), return_exceptions=True)

    results = asyncio.run(submit_all())
    assert counts_by_step == [0, MIN_ENTRIES_PER_STEP, 2 * MIN_ENTRIES_PER_STEP]
    backlog = sorted(ranks[MAX_UNPACED_PENDING_COUNT:])
    assert pending[MAX_UNPACED_PENDING_COUNT:] == backlog[: 2 * MIN_ENTRIES_PER_STEP]
    assert sum(isinstance(result, UnavailableError) for result in results) == len(ranks) - len(pending)


def test_flood_with_early_deadlines_does_not_block_another_user_of_its_priority():
    requests = [("flood", (0, 1.0))] * 100 + [("bob", (0, 60.0)), ("low", (1, 1.0)), ("high", (-1, 99.0))]
    users = []

    async def submit(intake, user, rank):
        await intake.wait_for_turn(user, rank)
        users.append(user)

    async def submit_all():
        intake = UrgentIntake(lambda: MAX_UNPACED_PENDING_COUNT, lambda: asyncio.sleep(0))
        await asyncio.gather(*(submit(intake, *request) for request in requests))

    asyncio.run(submit_all())
    assert users == ["high", "flood", "bob", *["flood"] * 99, "low"]
