"""A rotation of the certificates locks out every client that runs during it, such as a beamline's trigger.

Steps: a program has an open `Client`. The operator runs the stages `trust` and `issue` as
    docs/administration.md says, and the program's `ca.pem` is replaced after the first. The program then
    makes an urgent request. The control is a new `Client` with the same configuration.
Promise: SEC-11, URG-8.
Expected: the request is granted.
Got: each call fails until the program is restarted, which the procedure does not mention.
Cause: the client reads `ca_file` once, and not again after a certificate has failed its verification.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import NodeleaseError, start_site
from support import Client, Result, require_control, run_reproduction

from nodelease import AsyncClient


def check_request(client):
    try:
        request = client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=10)
        if isinstance(client, AsyncClient):
            request = asyncio.run(request)
    except NodeleaseError as error:
        return Result(False, f"the request fails: {error}")
    return Result(request.status == "granted", f"the request is {request.status}: {request.reason}")


def check_rotation():
    with start_site(1, store_count=1) as site:
        running_client = Client(site.client_config_path)
        async_client = AsyncClient(site.client_config_path)
        require_control(check_request(running_client))
        for stage in ("trust", "issue"):
            site.run_cli("site", "rotate", stage, "--site-dir", "site")
            site.distribute_bundles()
            site.client = Client(site.client_config_path)
            for name in list(site.processes):
                site.stop_daemons([name])
                site.start_daemon(name)
                site.wait_for_cluster()
        require_control(check_request(site.client))
        result = check_request(running_client)
        return check_request(async_client) if result.is_correct else result


run_reproduction(check_rotation)
