# An `AsyncClient` with eager tasks sent no urgent request

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Under `asyncio.eager_task_factory`, each request was `unavailable` at its deadline.
- **Cause:** The batch's task ran before the first request was added, and ended.
- **Fix:** That task bypasses the loop's factory.
- **Cost:** None.
- **Tests:** `tests/client/test_urgent_batches.py`.
