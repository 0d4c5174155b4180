"""The bridge returns the nodes of an active reservation to Slurm, so a request inside it is refused.

Steps: a pilot grows the pool to 4 nodes. An administrator reserves 3 nodes for an hour, from now, and the
    reservation is accepted. The pilot is stopped, as at the end of its work. After `idle_timeout_s` (10 s
    here, 120 s by default) the reservation's user asks for 3 nodes. No node fails, and Slurm has no other
    job. In the control run the pilot keeps running.
Promise: URG-19, "A reservation guarantees its user N nodes for the whole period ... One that cannot be kept
    is refused when it is made".
Expected: the request is granted, or the reservation is refused.
Got (0.4.0): the pool shrinks to 0 nodes, `reservation list` still shows the reservation, and the request is
    refused.
Cause: scheduler/batch_pool/demand.py:64 (`_iterate_needs`) counts only queued jobs and pilots, so the nodes
    of a reservation are "surplus", and integrations/slurm/holders.py:76 releases them. Nothing grows the pool
    for it. A pending request with `--start-after` loses its nodes in the same way.
"""

import time

from _helpers import run_slurm_reproduction, start_site
from support import Result, require_control, require_setup, run_cli

IDLE_TIMEOUT_S = 10
REFUSED_EXIT_CODE = 3


def request_inside_reservation(stops_pilot):
    with start_site(4, idle_timeout_s=IDLE_TIMEOUT_S) as site:
        site.start_busy_pilot("work", 4)
        process = run_cli(
            *[
                "reservation",
                "create",
                "shift",
                "--user",
                "root",
                "--nodes",
                "3",
                "--start",
                "now",
                "--duration",
                "1h",
            ]
        )
        if process.returncode == REFUSED_EXIT_CODE:
            return Result(True, "the reservation was refused")
        require_setup(process.returncode == 0, f"reservation create failed: {process.stderr}")
        if stops_pilot:
            run_cli("pilot", "stop", "work", "--wait", check=True)
        time.sleep(IDLE_TIMEOUT_S + 15)
        node_count = len(site.list_node_names())
        request = site.client.request_urgent(["true"], nodes=3, deadline_s=30, walltime_s=60)
        is_listed = "shift" in run_cli("reservation", "list", check=True).stdout
        message = f"{request.status} with {is_listed=} and the pool's {node_count=}: {request.reason}"
        return Result(request.status == "granted", message)


def check_reservation():
    require_control(request_inside_reservation(stops_pilot=False))
    return request_inside_reservation(stops_pilot=True)


run_slurm_reproduction(check_reservation)
