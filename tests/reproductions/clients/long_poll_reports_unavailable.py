"""A long poll of the SDK above 30 s raises `UnavailableError` on a healthy cluster.

Steps: a task sleeps for 35 s. `read_task_results(pilot, 0, wait_s=60)` waits for its result. No fault is
    needed. The control is the same call, at the same time, from a `Client(timeout_s=90)`.
Promise: API-4 and LIM-3 (a long poll of up to 1 hour). The method waits "up to `wait_s` for the first".
Expected: a page with the result after 35 s.
Got (0.4.0): `UnavailableError` ("timed out") after 30 s. `list_events` and `get_workers` share the code.
Cause: client/session.py:109 leaves `wait_s` out of the call's deadline.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Client, UnavailableError


def check_poll(timeout_s):
    try:
        page = Client(timeout_s=timeout_s).read_task_results("tomo", 0, wait_s=60)
    except UnavailableError as error:
        return Result(False, f"the long poll raised {error!r}")
    return Result(True, f"the long poll returned {len(page.results)} results")


def check_long_poll():
    with start_cluster(1) as cluster, ThreadPoolExecutor() as pool:
        cluster.start_pilot("tomo", 1)
        cluster.client.submit_tasks("tomo", [["sleep", "35"]])
        control, result = pool.map(check_poll, (90, None))
        require_control(control)
        return result


run_reproduction(check_long_poll)
