"""One viewer's flood of `GET /v1/clock` keeps urgent requests from their deadlines.

Steps: one process with a `viewer` token opens 1,500 connections to the leader of 3 replicas, one after the
    other. Then it sends one query on each, and the next whenever the answer has arrived. Another user
    requests a free node 3 times, with a deadline of 3 s. The control queries `/v1/status` in the same way.
Promises: CALL-4 (floods of queries) and CALL-5 (other calls get a quarter of the leader's time).
Expected: every request is granted, and the leader keeps its term.
Got (0.4.0): requests were `unavailable` or refused, and the leader lost its term. `/metrics` has the same
    effect.
Cause: scheduler/api/routes.py:124-125 and scheduler/api/metrics.py:46 register routes that do not pass
    through `AdmissionQueue`, so each iteration of the event loop answers all connections, and a commit needs
    several.
"""

import contextlib
import multiprocessing
import selectors
import time

from _helpers import ANA, BEN, format_request, run_isolated_reproduction, start_site
from support import Result, require_control, require_setup

CONNECTION_COUNT = 1500


def send_queries(site, address, request, has_started):
    with site.open_connections(address, CONNECTION_COUNT) as connections:
        selector = selectors.DefaultSelector()
        for connection in connections:
            connection.sendall(request)
            connection.setblocking(False)
            selector.register(connection, selectors.EVENT_READ)
        has_started.set()
        while True:
            for key, _ in selector.select():
                with contextlib.suppress(OSError):
                    if not (data := key.fileobj.recv(2**20)):
                        selector.unregister(key.fileobj)
                    elif data.startswith(b"HTTP"):
                        key.fileobj.send(request)


def check_flood(path):
    with start_site(4, scheduler_count=3) as site:
        ana, secret = (
            site.create_client(ANA, "urgent", urgent_node_quota=4),
            site.create_token(BEN, "viewer")[0],
        )
        site.send_request(secret, "GET", path)
        term, context = ana.get_status().term, multiprocessing.get_context("fork")
        has_started = context.Event()
        arguments = (site, site.get_leader_address(), format_request(secret, "GET", path), has_started)
        process = context.Process(target=send_queries, args=arguments)
        process.start()
        try:
            require_setup(has_started.wait(60), "the connections did not open")
            time.sleep(0.5)
            statuses = [
                ana.request_urgent(["true"], nodes=1, deadline_s=3, walltime_s=10).status for _ in range(3)
            ]
        finally:
            process.kill()
        is_same_term = ana.get_status().term == term
        return Result(set(statuses) == {"granted"} and is_same_term, f"{path}: {statuses=}, {is_same_term=}")


def check_queries():
    require_control(check_flood("/v1/status"))
    return check_flood("/v1/clock")


run_isolated_reproduction(check_queries)
