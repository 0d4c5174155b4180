"""A server accepts a revoked token, however long ago it was revoked, if its next lookup takes over 0.25 s.

Steps: a user calls a pilot once with each of several tokens, and the administrator revokes them. 12 s later,
    a revoked token sends one submission on each of 1,000 to 4,000 open connections at once. No daemon fails.
    The control sends one submission on one connection.
Promise: SEC-4. A revocation takes effect within 5 s.
Expected: no call has status 200, and no task is added.
Got (0.4.0): every call of a burst had status 200, and its task ran under the user's account.
Cause: api/authentication.py:62-75. A cache entry is removed only by a successful lookup, so it outlives the
    revocation on every server that has not seen the token since. A lookup that exceeds
    `REVALIDATION_TIMEOUT_S`, here because of the burst itself, makes the entry valid for another 5 s,
    whatever its age.
"""

import json
import time

from _helpers import BEN, format_request, run_isolated_reproduction, run_tasks, start_site
from support import Result, require_control, require_setup

PATH = "/v1/pilots/tomo/tasks"
CONNECTION_COUNTS = (1000, 2000, 4000)
DELAY_S = 12


def check_submissions(site, address, secret, connection_count):
    task_count = len(site.admin.list_tasks("tomo"))
    body = json.dumps({"key": f"burst-{connection_count}", "tasks": [{"command": ["id"]}]}).encode()
    request = format_request(secret, "POST", PATH, body)
    with site.open_connections(address, connection_count) as connections:
        for connection in connections:
            connection.sendall(request)
        accepted_count = sum(connection.recv(12).endswith(b"200") for connection in connections)
    added_count = site.admin.wait_for_tasks("tomo", timeout_s=60).counts["succeeded"] - task_count
    return Result(
        not accepted_count and not added_count,
        f"at least {DELAY_S} s after the revocation, {accepted_count} of {connection_count} calls had status "
        f"200, and {added_count} new tasks ran",
    )


def check_revocation():
    with start_site(2, store_count=3) as site:
        ben = site.create_client(BEN)
        run_tasks(ben, "tomo", [["true"]])
        address, secrets = ben.get_pilot("tomo").endpoint.removeprefix("https://"), []
        for _ in range(1 + len(CONNECTION_COUNTS)):
            secret, token_id, _ = site.create_token(BEN)
            require_setup(
                site.send_request(secret, "GET", PATH, None, address)[0] == 200, "a token is invalid"
            )
            site.admin.revoke_token(token_id)
            secrets.append(secret)
        time.sleep(DELAY_S)
        require_control(check_submissions(site, address, secrets.pop(), 1))
        for connection_count in CONNECTION_COUNTS:
            if not (result := check_submissions(site, address, secrets.pop(), connection_count)).is_correct:
                break
        return result


run_isolated_reproduction(check_revocation)
