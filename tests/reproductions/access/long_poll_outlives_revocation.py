"""A revoked token receives the output of a task that was submitted after its revocation.

Steps: a client waits for a pilot's next result in a long poll. The administrator revokes its token. After
    8 s the user submits a task with a new token. In the control run the poll starts after those 8 s.
Promise: SEC-4 (a revocation takes effect within 5 s).
Expected: the poll gets no result.
Got: it returns the task with its output. A poll can last for an hour.
Cause: `_authenticate` in api/server.py checks the token only before the handler runs.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _helpers import ANA, run_isolated_reproduction, start_site
from support import Result, require_control

from nodelease import Client, NodeleaseError


def check_poll(site, owner, is_open_at_revocation):
    _, token_id, config_path = site.create_token(ANA)
    client = Client(config_path)
    cursor = client.read_task_results("tomo").next_cursor
    with ThreadPoolExecutor() as executor:
        if is_open_at_revocation:
            poll = executor.submit(client.read_task_results, "tomo", cursor, wait_s=20)
            time.sleep(1)
        site.admin.revoke_token(token_id)
        time.sleep(8)
        if not is_open_at_revocation:
            poll = executor.submit(client.read_task_results, "tomo", cursor, wait_s=20)
        owner.submit_tasks("tomo", [("echo", "unpublished")], working_directory="/")
        owner.wait_for_tasks("tomo", timeout_s=30)
        try:
            outputs = [result.stdout for result in poll.result().results]
        except NodeleaseError:
            outputs = []
    return Result(not outputs, f"8 s after its revocation, the token has received {outputs=}")


def check_revocation():
    with start_site(1) as site:
        owner = site.create_client(ANA)
        owner.start_pilot("tomo", 1)
        require_control(check_poll(site, owner, is_open_at_revocation=False))
        return check_poll(site, owner, is_open_at_revocation=True)


run_isolated_reproduction(check_revocation)
