"""One user's queued jobs make a single `GET /v1/jobs` of anybody who sees them stall the leader.

Steps: a user queues 78 jobs with 1 MB of arguments each, which is within the limits. A viewer lists the jobs
    once, and a third token then requests a free node with a deadline of 2 s. The arguments consist of the
    character U+0001, which takes 6 bytes in JSON. In the control, the jobs have 1 KB of them.
Promises: CALL-4 and LIM-4.
Expected: the request is granted.
Got (0.4.0): the list had 468 MB, the leader needed about 2 GiB, and the answer was `unavailable`. A poll of
    the dashboard can have the same effect. With letters as arguments, each list stalls the leader for 0.2 s.
Cause: scheduler/views.py:151 puts the whole `argv` of each open run into lists and the overview, and
    api/endpoints.py:137 encodes the response in one call on the event loop.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _helpers import ANA, BEN, read_memory_mib, run_isolated_reproduction, start_site
from support import Result, require_control

from nodelease import InvalidInputError, RefusedError

JOB_COUNT = 78


def check_request(argument_length):
    with start_site(3, scheduler_count=3) as site:
        ana, ben = site.create_client(ANA, "urgent"), site.create_client(BEN)
        viewer_secret, leader = site.create_token(ANA, "viewer")[0], site.admin.get_status().leader
        ben.submit_job(["sleep", "200"], nodes=2, walltime_s=200)
        try:
            for _ in range(JOB_COUNT):
                ben.submit_job(
                    ["true", *["\x01" * argument_length] * 10], nodes=2, walltime_s=10, export="NONE"
                )
        except (InvalidInputError, RefusedError):
            pass
        with ThreadPoolExecutor(1) as executor:
            listing = executor.submit(site.send_request, viewer_secret, "GET", "/v1/jobs", timeout_s=60)
            time.sleep(0.05)
            status = ana.request_urgent(["true"], nodes=1, deadline_s=2, walltime_s=10).status
        list_bytes = len(listing.result()[1])
        peak_memory_mib = read_memory_mib(site.processes[leader].pid, "VmHWM")
        return Result(status == "granted", f"{status=}, {list_bytes=}, {peak_memory_mib=}")


def check_job_list():
    require_control(check_request(100))
    return check_request(100_000)


run_isolated_reproduction(check_job_list)
