"""A flood of calls without a token keeps urgent requests from their deadlines.

Steps: one process opens 1,500 connections to the leader. It sends 30 calls without a token on each, and 30
    more whenever answers have arrived. A user requests a free node 3 times, with a deadline of 3 s. The
    control sends nothing on the connections.
Promises: URG-1 and CALL-4.
Expected: every request is granted, and the leader keeps its term.
Got (0.4.0): the requests were `unavailable`.
Cause: api/server.py rejects such a call before any admission, so each iteration of the event loop answers all
    connections, and a request needs dozens of iterations.
"""

from _floods import check_flood, send_calls
from _helpers import ANA, format_request, run_isolated_reproduction, start_site
from support import require_control


def check_calls():
    with start_site(4) as site:
        config_path = site.create_token(ANA, "urgent", urgent_node_quota=4)[2]
        require_control(check_flood(site, config_path, "no calls", send_calls, bytes))
        calls = 30 * format_request(None, "GET", "/v1/status")
        return check_flood(site, config_path, "calls without a token", send_calls, lambda: calls)


run_isolated_reproduction(check_calls)
