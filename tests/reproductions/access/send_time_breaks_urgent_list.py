"""One request with a very negative `sent_cluster_time_s` breaks `urgent list` for administrators and viewers.

Steps: a user sends `POST /v1/urgent` with `sent_cluster_time_s = -1e18`. A client that subtracts
    `time.time_ns()` by mistake sends such a value. A viewer then runs `urgent list`, also after a restart of
    the scheduler. The control sends `sent_cluster_time_s = -1`.
Promises: LIM-1 and SEC-2 (a viewer reads all allocations).
Expected: the request is rejected or refused, and `urgent list` has exit code 0.
Got (0.4.0): the request was stored, and `urgent list` failed with "[Errno 75] Value too large for defined
    data type". No command deletes the record before 2,000 later runs have ended.
Cause: protocol/resources.py:107 gives the field no bounds, and scheduler/owners/submissions.py:112 stores it
    as the time of submission. cli/display.py:16 cannot format that time.
"""

from _helpers import ANA, BEN, run_isolated_reproduction, start_site
from support import Result, get_last_line, require_control, run_cli


def check_listing(site, request_id, sent_cluster_time_s):
    secret, viewer_config_path = site.create_token(BEN, "urgent")[0], site.create_token(ANA, "viewer")[2]
    body = {"id": request_id, "nodes": 1, "deadline_s": 10, "walltime_s": 10, "command": {"argv": ["true"]}}
    status, _ = site.send_request(
        secret, "POST", "/v1/urgent", body | {"sent_cluster_time_s": sent_cluster_time_s}
    )
    site.processes["scheduler0"].terminate()
    site.processes["scheduler0"].wait()
    site.start_daemon("scheduler0")
    process = run_cli("urgent", "list", "--config", viewer_config_path)
    return Result(
        process.returncode == 0,
        f"after {sent_cluster_time_s=} ({status=}), another user's `urgent list` has exit code "
        f"{process.returncode} {get_last_line(process.stderr)}",
    )


def check_send_time():
    with start_site(2) as site:
        require_control(check_listing(site, "control", -1))
        return check_listing(site, "trigger", -1e18)


run_isolated_reproduction(check_send_time)
