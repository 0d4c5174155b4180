import asyncio
from collections import Counter
from unittest.mock import AsyncMock, MagicMock

import pytest

from nodelease.api import server
from nodelease.api.call_pacing import MAX_CALLS_PER_ITERATION, CallPacer
from nodelease.protocol.errors import UnauthenticatedError


def test_flood_is_spread_over_iterations_in_order_and_delays_no_other_caller():
    callers, iterations_by_index = ["flood"] * 1000 + ["other"], {}

    async def run_calls():
        pacer, iteration = CallPacer(), 0

        async def run_call(index):
            await pacer.wait_for_turn(callers[index])
            iterations_by_index[index] = iteration

        tasks = [asyncio.create_task(run_call(index)) for index in range(len(callers))]
        while not all(task.done() for task in tasks):
            await asyncio.sleep(0)
            iteration += 1
            tasks[500].cancel()

    asyncio.run(run_calls())
    assert iterations_by_index.pop(1000) == 0
    assert list(iterations_by_index) == [index for index in range(1000) if index != 500]
    assert max(Counter(iterations_by_index.values()).values()) == MAX_CALLS_PER_ITERATION


def test_call_without_a_token_waits_for_its_turn():
    request, pacer = MagicMock(headers={}, app={}), AsyncMock()
    request.match_info.route.name, request.app[server._CALL_PACER] = None, pacer
    with pytest.raises(UnauthenticatedError):
        asyncio.run(server._authenticate(request, AsyncMock()))
    pacer.wait_for_turn.assert_awaited_once_with(None)
