"""One user's long polls through the dashboard's gateway make every other user's dashboard fail.

Steps: one user sends 300 long polls for events to `/dashboard/v1/events`. Another user then reads
    `/dashboard/v1/status`, as the page does. The control sends the same long polls to `/v1/events`.
Promise: CALL-5. One user's flood delays another user's call by at most one call of the flood. LIM-3 allows
    one user 2,048 waiting calls.
Expected: the other user's call has status 200 within 2 s.
Got (0.4.0): it had status 503, "the leader does not answer", after over 4 s.
Cause: scheduler/api/dashboard_routes.py:39 forwards all users' calls through one pool of 100 connections, in
    the order of their arrival.
"""

import time

from _helpers import ANA, BEN, format_request, run_isolated_reproduction, start_site
from support import Result, require_control

LONG_POLL_COUNT = 300


def check_other_user(site, prefix):
    secrets = {user: site.create_token(user, "viewer")[0] for user in (ANA, BEN)}
    site.send_request(secrets[BEN], "GET", "/v1/status")
    request = format_request(secrets[BEN], "GET", f"{prefix}/v1/events?after=1000000&wait=20")
    with site.open_connections(site.get_leader_address(), LONG_POLL_COUNT) as connections:
        for connection in connections:
            connection.sendall(request)
        time.sleep(0.5)
        start_s = time.monotonic()
        status, _ = site.send_request(secrets[ANA], "GET", "/dashboard/v1/status")
        duration_s = round(time.monotonic() - start_s, 2)
    return Result(status == 200 and duration_s < 2, f"the other user's call has {status=}, {duration_s=}")


def check_dashboard():
    with start_site(1) as site:
        require_control(check_other_user(site, ""))
        return check_other_user(site, "/dashboard")


run_isolated_reproduction(check_dashboard)
