"""`status` and `/metrics` count a frozen service host, so the alert for no service host never fires.

Steps: the only service host is paused for twice `node_timeout_s`. In the control run it is killed.
Promise: DASH-8.
Expected: the count is 0, because the scheduler starts no pilot on that host any more.
Got: it stays 1 for as long as the host's kernel keeps the connection.
Cause: `build_status` in scheduler/views.py counts `ledger.service_hosts`, while `_list_live_hosts` in
    scheduler/owners/incarnations.py leaves out the silent ones. `nodelease_service_hosts` is that count.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, poll_until, require_control, run_reproduction

NODE_TIMEOUT_S = 12


def check_count(site, signal_number):
    site.processes["service1"].send_signal(signal_number)
    poll_until(lambda: site.client.get_status().service_host_count == 0, 2 * NODE_TIMEOUT_S)
    status = site.client.get_status()
    message = f"after {signal_number.name}: {status.service_host_count=}, {status.warnings=}"
    return Result(status.service_host_count == 0, message)


def check_counts():
    with start_site(1, store_count=1) as site:
        require_control(check_count(site, signal.SIGKILL))
        site.start_daemon("service1")
        site.wait_for_cluster()
        return check_count(site, signal.SIGSTOP)


run_reproduction(check_counts)
