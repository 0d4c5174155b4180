"""Idle TCP connections to an agent make every later request on its node `granted` and never started.

Steps: the agent has the soft limit of 1,024 descriptors of the supplied unit. A client without a certificate
    opens 1,100 TCP connections to its port, and sends nothing. A user makes 4 urgent requests for the node.
    The control has 100 connections.
Promises: URG-4 and CALL-4; SEC-9 (only daemons use this port).
Expected: the command of each granted request runs.
Got (0.4.0): every request was granted, and in 3 or all 4 of them the rank was `lost`
    without a start. `node list` showed the node as `free` throughout.
Cause: transport/endpoints.py:70-77 accepts any number of sockets and keeps each for the 120 s of a handshake,
    and agent/main.py:109 keeps the soft limit. An agent that cannot create a containment still reports
    `clean`.
"""

import contextlib
import resource
import socket
import time

from _helpers import ANA, run_isolated_reproduction, start_site
from support import Result, require_control

HOST, PORT = "127.0.0.1", 7430


def check_requests(client, connection_count):
    outcomes = []
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # The agent may refuse connections.
            for _ in range(connection_count):
                stack.enter_context(socket.create_connection((HOST, PORT), 5))
        for _ in range(4):
            time.sleep(1)
            request = client.request_urgent(["true"], nodes=1, deadline_s=5, walltime_s=5)
            outcomes.append((request.status, client.wait_for_urgent(request.id).state))
    return Result(("granted", "failed") not in outcomes, f"with {connection_count=}: {outcomes}")


def check_idle_sockets():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard_limit))
    with start_site(1, agent_options=["--address", f"{HOST}:{PORT}"]) as site:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        ana = site.create_client(ANA, "urgent")
        require_control(check_requests(ana, 100))
        return check_requests(ana, 1100)


run_isolated_reproduction(check_idle_sockets)
