import asyncio
from unittest.mock import AsyncMock, Mock

from nodelease.client.tasks import TaskMethods
from nodelease.protocol.tasks import TaskSummary


def test_wait_returns_the_results_that_a_pilot_recorded_as_it_ended():
    before, after = TaskSummary({"running": 1}, False), TaskSummary({"succeeded": 1}, False)
    methods = TaskMethods()
    methods._session = AsyncMock(request=AsyncMock(side_effect=[before, Mock(state="ended"), after]))
    assert asyncio.run(methods.wait_for_tasks("p")) == after
