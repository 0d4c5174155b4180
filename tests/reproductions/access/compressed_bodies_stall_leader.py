"""Compressed bodies pass the limits on size, so small calls stall the leader, even without a token.

Steps: a client sends one call with `Content-Encoding: gzip` on each of its open connections to the leader of
    3 replicas. A user then requests a free node with a deadline of 2 s. In the first trigger, a `viewer`
    token sends 128 `GET /v1/status` with 8 MiB of spaces in 8 KiB. In the second, 256 calls without a token
    have 128 MiB in 127 KiB. Each control sends the same bytes without the header.
Promises: CALL-4, CALL-5, LIM-1 and LIM-3 (64 MiB of one user's bodies).
Expected: the request is granted, and the leader keeps its term.
Got (0.4.0): the answer was `unavailable`, and the leader often lost its term. The first trigger also cost it
    over 1 GiB of memory, and the limit of 2,048 waiting calls permits 16 times as many.
Cause: api/server.py:95 leaves aiohttp's `auto_decompress` on, and `get_body_bytes` (api/endpoints.py:95)
    counts Content-Length, which is the compressed size. The event loop decompresses a body before the
    admission, and also the unread body of a call that it has answered with 401.
"""

import contextlib
import gzip
import time

from _helpers import ANA, BEN, format_request, read_memory_mib, run_isolated_reproduction, start_site
from support import Result, require_control

TRIGGERS = ((True, 128, 8 * 2**20 - 1), (False, 256, 128 * 2**20))  # (has_token, call_count, body_bytes)


def check_flood(site, client, request, call_count):
    before = site.admin.get_status()
    with site.open_connections(site.addresses[before.leader], call_count) as connections:
        for connection in connections:
            with contextlib.suppress(OSError):  # The server may close the connection of a refused call.
                connection.sendall(request)
        status = client.request_urgent(["true"], nodes=1, deadline_s=2, walltime_s=10).status
        time.sleep(5)
    peak_memory_mib = read_memory_mib(site.processes[before.leader].pid, "VmHWM")
    is_same_term = site.admin.get_status().term == before.term
    return Result(status == "granted" and is_same_term, f"{status=}, {is_same_term=}, {peak_memory_mib=}")


def check_trigger(has_token, call_count, body_bytes):
    with start_site(2, scheduler_count=3) as site:
        ana, body = site.create_client(ANA, "urgent"), gzip.compress(b" " * body_bytes)
        call = (site.create_token(BEN, "viewer")[0] if has_token else None, "GET", "/v1/status", body)
        require_control(check_flood(site, ana, format_request(*call), call_count))
        result = check_flood(site, ana, format_request(*call, ["Content-Encoding: gzip"]), call_count)
        return Result(result.is_correct, f"{call_count} calls with {has_token=}: {result.message}")


def check_compressed_bodies():
    results = [check_trigger(*trigger) for trigger in TRIGGERS]
    return Result(all(each.is_correct for each in results), "; ".join(each.message for each in results))


run_isolated_reproduction(check_compressed_bodies)
