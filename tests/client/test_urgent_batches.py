import asyncio

from nodelease.client.urgent_batches import UrgentBatches
from nodelease.protocol.batches import URGENT_PATH


def test_request_is_answered_under_an_eager_task_factory():
    def start_eagerly(loop, coroutine, **_):
        """Like `asyncio.eager_task_factory` of Python 3.12, for a coroutine that does not suspend."""
        assert next(coroutine.__await__(), None) is None
        (future := loop.create_future()).set_result(None)
        return future

    async def send_request():
        (loop := asyncio.get_running_loop()).set_task_factory(start_eagerly)
        request = asyncio.Task(UrgentBatches().send_request("host:1", URGENT_PATH, b"{}", None))
        for _ in range(10):
            await asyncio.sleep(0)
        loop.set_task_factory(None)
        assert request.done() and request.result() is None  # The caller then sends it alone.

    asyncio.run(send_request())
