"""Idle TCP connections to a node's launch port delay another user's steps by 5 s for every 64 connections.

Steps: a user's job runs on a node. A client without a token opens 320 connections to the node's launch port,
    and sends nothing. The user runs `job exec ID -- true`. The control has no idle connections.
Promises: CALL-5 and MPI-6.
Expected: the step ends within 10 s.
Got (0.4.0): it took 25 s.
Cause: agent/launcher.py:214-223 accepts no further connection while 64 wait for `HEADER_TIMEOUT_S`.
"""

import contextlib
import socket
import time

from _helpers import ANA, run_isolated_reproduction, start_site
from support import Result, get_last_line, require_control, run_cli, wait_until

from nodelease import Client


def check_step(config_path, address, connection_count):
    host, port = address.split(":")
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            stack.enter_context(socket.create_connection((host, int(port)), 5))
        start_s = time.monotonic()
        process = run_cli("job", "exec", "batch", "--config", config_path, "--", "true", timeout_s=100)
        duration_s = round(time.monotonic() - start_s, 1)
    return Result(
        process.returncode == 0 and duration_s < 10,
        f"with {connection_count=}: {duration_s=}, exit code "
        f"{process.returncode} {get_last_line(process.stderr)}",
    )


def check_launch_port():
    with start_site(2) as site:
        ana = Client(config_path := site.create_token(ANA)[2])
        ana.submit_job(["sleep", "200"], nodes=1, walltime_s=200, id="batch")
        wait_until(lambda: [rank.state for rank in ana.get_job("batch").ranks] == ["running"], "the job ran")
        address = ana.get_job_access("batch").addresses[0]
        require_control(check_step(config_path, address, 0))
        return check_step(config_path, address, 320)


run_isolated_reproduction(check_launch_port)
