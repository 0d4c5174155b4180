"""Asks the leader about many urgent requests at once, whether overload refuses them.

A refusal then costs the leader a tenth of what a call does. A request that passes is sent as usual.
"""

import asyncio

from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.resources import UrgentRequest
from nodelease.scheduler.api.backend import Backend, Screening
from nodelease.scheduler.api.urgent_entry import build_refusal_answer
from nodelease.scheduler.service.urgent_intake import Arrival

GATHERING_S = 0.02


class _Batch:
    def __init__(self, backend: Backend) -> None:
        self.arrivals: list[Arrival] = []
        self.is_sent = False
        self._backend = backend
        self.screening = asyncio.create_task(self._screen_arrivals())
        self.commit = asyncio.create_task(self._wait_for_commit())

    async def _screen_arrivals(self) -> Screening | None:
        await asyncio.sleep(GATHERING_S)
        self.is_sent = True
        try:
            return await self._backend.screen_arrivals(self.arrivals)
        except UnavailableError:  # The calls themselves get the redirect or the error.
            return None

    async def _wait_for_commit(self) -> bool:
        if (screening := await self.screening) is None or not any(screening.refusals):
            return False
        return await self._backend.wait_for_commit(screening.term)


class OverloadScreen:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._batch: _Batch | None = None

    async def find_refusal(self, arrival: Arrival) -> UrgentRequest | None:
        """Return the answer to `arrival` if its refusal is durable."""
        if (batch := self._batch) is None or batch.is_sent:
            batch = self._batch = _Batch(self._backend)
        index = len(batch.arrivals)
        batch.arrivals.append(arrival)
        screening = await asyncio.shield(batch.screening)
        if screening is None or (refusal := screening.refusals[index]) is None:
            return None
        is_durable = await asyncio.shield(batch.commit)
        return build_refusal_answer(refusal, screening.unix_offset_s) if is_durable else None
