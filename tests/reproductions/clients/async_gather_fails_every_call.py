"""`asyncio.gather` over 3,000 calls of one `AsyncClient` fails them on an idle, healthy cluster.

Steps: a pilot has 3,000 finished tasks. One `AsyncClient` reads them with `asyncio.gather(*map(get_task,
    ids))`. The control makes the same calls under a semaphore of 16.
Promise: API-1, CALL-3, LIM-1 (a call past a limit is refused quickly by name, and below a limit the time
    grows no faster than the job needs). The failure also occurs with fewer than the 2,048 waiting calls of
    LIM-3.
Expected: every call returns its task.
Got (0.4.0): the control takes a few seconds. Without the semaphore, the calls raise `UnavailableError` after
    30 s.
Cause: client/async_transport.py:33 opens a TLS connection for each call (`limit=0`), and line 37 counts the
    time that a call waits for the client's own event loop against 0.75 s (client/session.py:216). A timeout
    closes the connection, and each retry first opens another to the leader (session.py:154), so the
    handshakes repeat and the scheduler gets them too.
Needs: a hard RLIMIT_NOFILE of at least 10,000.
"""

import asyncio
import resource
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, require_control, require_setup, run_reproduction, start_cluster

from nodelease import AsyncClient

CALL_COUNT = int(sys.argv[1]) if sys.argv[1:] else 3000


async def check_calls(concurrency):
    semaphore, start_time_s = asyncio.Semaphore(concurrency), time.monotonic()
    async with AsyncClient() as client:

        async def get_task(task_id):
            async with semaphore:
                return await client.get_task("tomo", task_id)

        await client.get_task_summary("tomo")
        outcomes = await asyncio.gather(*map(get_task, range(1, CALL_COUNT + 1)), return_exceptions=True)
    errors = [outcome for outcome in outcomes if isinstance(outcome, Exception)]
    message = (
        f"{concurrency=}: {len(errors)} of {CALL_COUNT} calls failed in "
        f"{time.monotonic() - start_time_s:.1f} s"
    )
    print(message)
    return Result(not errors, f"{message} {errors[:1]}")


def check_gather():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    require_setup(hard_limit >= 10_000, f"RLIMIT_NOFILE has {hard_limit=}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with start_cluster(2, slots=4, replicas=3) as cluster:
        cluster.start_pilot("tomo", 2)
        cluster.client.submit_tasks("tomo", create_array(CALL_COUNT, "true"))
        cluster.client.wait_for_tasks("tomo", timeout_s=120)
        require_control(asyncio.run(check_calls(concurrency=16)))
        return asyncio.run(check_calls(concurrency=CALL_COUNT))


run_reproduction(check_gather)
