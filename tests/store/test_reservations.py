"""Several pilots that submit at once, on a real store."""

import asyncio
import os
from functools import partial
from unittest.mock import AsyncMock

from nodelease.pilot import space_reservations
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.log.storage import SiteStorage
from nodelease.pilot.queue.submissions import Conditions, submit_tasks
from nodelease.pilot.queue.validation import validate_submission
from nodelease.pilot.space_reservations import SpaceReservations
from nodelease.pilot.store_usage import StoreUsage
from nodelease.protocol.errors import RefusedError
from nodelease.protocol.tasks import Receipt, Submission
from nodelease.store.reservations import PREFIX
from tests.pilot.harness import create_task
from tests.store.harness import WAIT_TIMEOUT_S, wait_until


class Pilot:
    async def open_queue(self, client, queue_id, start_task, incarnation=1):
        storage = await SiteStorage.open(client, queue_id, incarnation, None)
        self.log, self.usage = QueueLog(storage, queue_id), StoreUsage(16 << 20, has_archive=True)
        self.queue = await self.log.recover_queue()
        self.reservations = SpaceReservations(client, storage, self.queue, queue_id, self.usage, start_task)
        await self.reservations.delete_former_reservations()
        return self

    async def submit_tasks(self, task_count, key="key"):
        tasks = [create_task(1, worker_request=os.urandom(10_000)) for _ in range(task_count)]
        conditions = Conditions(
            store_quota_bytes=self.usage.quota_bytes,
            predict_store_usage=partial(self.usage.predict_fraction, now_s=0),
            reserve_space=self.reservations.reserve_space,
        )
        validated = await validate_submission(Submission(key=key, tasks=tasks), self.queue.source)
        return await submit_tasks(self.queue, validated, conditions)


async def test_simultaneous_submissions_of_several_pilots_leave_room_for_other_users(single_store):
    """Each takes 21% of the quota, and none is written before all are answered."""
    async with single_store.create_client() as client, asyncio.TaskGroup() as group:
        tasks = []

        def start_task(coroutine):
            tasks.append(group.create_task(coroutine))

        async def has_reservations(count):
            return len(await client.get_prefix(PREFIX)) == count

        pilots = {name: await Pilot().open_queue(client, name, start_task) for name in "abcd"}
        answers = await asyncio.gather(
            *(p.submit_tasks(350) for p in pilots.values()), return_exceptions=True
        )
        accepted_names = [n for n, answer in zip(pilots, answers, strict=True) if isinstance(answer, Receipt)]
        assert len(accepted_names) == 2
        assert sum(isinstance(answer, RefusedError) for answer in answers) == 2
        await wait_until(partial(has_reservations, 2))
        await (await Pilot().open_queue(client, "small", start_task)).submit_tasks(1)
        assert len(tasks) == 4  # A small submission needs no reservation.

        await Pilot().open_queue(client, accepted_names[0], start_task, incarnation=2)
        assert await has_reservations(1)
        pilot = pilots[accepted_names[1]]
        await pilot.log.write_batch(pilot.queue.take_records())
        pilot.queue.committed_position = pilot.queue.position
        await wait_until(partial(has_reservations, 0))
        for task in tasks:
            task.cancel()


async def test_written_submission_counts_once(single_store, monkeypatch):
    """It takes 30% of the quota, which the reading shows while its reservation still exists."""
    monkeypatch.setattr(space_reservations, "EARLIER_RESERVATION_TIMEOUT_S", WAIT_TIMEOUT_S)
    async with single_store.create_client() as client, asyncio.TaskGroup() as group:
        first, second = [await Pilot().open_queue(client, name, group.create_task) for name in "ab"]
        await first.submit_tasks(500)
        monkeypatch.setattr(client, "get_usage_fraction", AsyncMock(return_value=0.3))
        first.queue.committed_position = first.queue.position
        await second.submit_tasks(50)
        assert second.queue.counts["queued"] == 50
        second.queue.committed_position = second.queue.position
