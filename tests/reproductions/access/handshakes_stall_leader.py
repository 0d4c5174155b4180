"""One host's flood of TLS handshakes keeps the requests of other hosts from their deadlines.

Steps: one process starts up to 4,000 handshakes a second with the leader's HTTP port, and completes none.
    From another address, new clients request a free node 3 times, with a deadline of 5 s. The control starts
    10 a second.
Promise: URG-1.
Expected: every request is granted, and the leader keeps its term.
Got (0.4.0): the requests were `unavailable`, and the leader ran out of descriptors.
Cause: transport/paced_listener.py queues the handshakes of all hosts in one order, without a bound.
"""

from _floods import check_flood, send_client_hellos
from _helpers import ANA, run_isolated_reproduction, start_site
from support import require_control


def check_handshakes():
    with start_site(4) as site:
        config_path = site.create_token(ANA, "urgent", urgent_node_quota=4)[2]

        def check_rate(rate):
            return check_flood(site, config_path, f"{rate=}", send_client_hellos, 1 / rate, deadline_s=5)

        require_control(check_rate(10))
        return check_rate(4000)


run_isolated_reproduction(check_handshakes)
