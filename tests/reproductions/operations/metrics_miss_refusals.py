"""The replicas' counters miss the requests of the last second before a failover.

Steps: 20 requests are refused. The leader's gateway process is then killed, so the leader resigns; no replica
    restarts. The counters of all three replicas are added up. The control run has no failover.
Promise: DASH-7 (the replicas' request counters add up).
Expected: `nodelease_urgent_refusals_total` adds up to the number of refusals, so that the alert fires.
Got (0.4.0): the refusals of the term's last second are in no replica's counter.
Cause: scheduler/api/metrics.py:60 reads the events once a second, and not again when the term ends. The next
    leader skips the events that it has inherited (line 57).
"""

import os
import re
import signal
import ssl
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import list_descendants, start_site
from support import Result, require_control, require_setup, run_reproduction, wait_until

REQUEST_COUNT, ROUND_COUNT = 20, 3


def sum_refusal_counters(site):
    config = tomllib.loads(site.client_config_path.read_text())
    handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="site/ca.pem"))
    opener = urllib.request.build_opener(handler, urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {config['token']}")]
    texts = (opener.open(f"{endpoint}/metrics").read().decode() for endpoint in config["endpoints"])
    return round(
        sum(float(re.search(r"^nodelease_urgent_refusals_total (.+)", text, re.M)[1]) for text in texts)
    )


def kill_leader_gateway(site):
    status = site.client.get_status()
    pids = list_descendants(site.processes[status.leader].pid)
    [pid] = [pid for pid in pids if b"gateway" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: site.client.get_status().term != status.term, "a new term had begun")


def check_counters(has_failover):
    with start_site(1, store_count=1, scheduler_count=3, gateway={"process_count": 1}) as site:
        for _ in range(ROUND_COUNT):
            time.sleep(5)
            for _ in range(REQUEST_COUNT):
                request = site.client.request_urgent(["true"], nodes=5, deadline_s=5, walltime_s=5)
                require_setup(request.status == "refused", f"{request.status=}")
            if has_failover:
                kill_leader_gateway(site)
        time.sleep(5)
        counted = sum_refusal_counters(site)
        expected = REQUEST_COUNT * ROUND_COUNT
        return Result(counted == expected, f"the counters add up to {counted} of {expected} refusals")


def check_failover():
    require_control(check_counters(has_failover=False))
    return check_counters(has_failover=True)


run_reproduction(check_failover)
