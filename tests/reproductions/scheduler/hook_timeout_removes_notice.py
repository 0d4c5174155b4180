"""A hook's `timeout_s` removes the whole notice of a reclaim before a later reservation.

Steps: a site has a hook that exits at once, with a `timeout_s` of 60. A pilot with the default notice of 2 s
    runs tasks that save their state 1 s after SIGTERM. Another user's reservation starts in 660 s. A request
    needs both nodes for 600 s, with a grace of 5 s. In the control run, `timeout_s` is 10.
Promise: TASK-18. docs/guarantees.md: tasks get the pilot's signal and notice before a reclaim.
Expected: both tasks save their state, because the notice needs 2 s of a gap of 60 s.
Got: they are killed at once. That protects nothing, as a hook of 60 s would not fit without a notice either.
Cause: `_create_selector` and `_find_shorter_delay` in scheduler/planning/urgent.py subtract the sum of all
    hooks' `timeout_s` from the gap, and keep no minimum for the notice.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import kill_daemon
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

HOOK = '\n[[hook]]\nname = "cleanup"\ncommand = ["/bin/true"]\ntimeout_s = {}\n'
SCRIPT = "trap 'sleep 1; echo saved >>checkpoints; exit' TERM; sleep 900 & wait"


def reclaim_nodes(hook_timeout_s):
    with start_cluster(2) as cluster:
        client = cluster.client
        names = [client.get_status().leader, *(node.name for node in client.list_nodes())]
        site_path = cluster.state_directory / "site.toml"
        site_path.write_text(site_path.read_text() + HOOK.format(hook_timeout_s))
        for name in names:
            kill_daemon(cluster, name)
        for name in names:
            cluster.run_local("start", name)
        wait_until(lambda: cluster.count_nodes("free") == 2, "both nodes were free")
        cluster.start_busy_pilot("tomo", 2, command=("sh", "-c", SCRIPT))
        start_time = time.time() + 660
        client.create_reservation("next", user="nobody", nodes=2, start_time=start_time, duration_s=3600)
        request = client.request_urgent(["true"], nodes=2, deadline_s=60, grace_s=5, walltime_s=600)
        saved_count = len(read_words("checkpoints"))
        return Result(
            request.status == "granted" and saved_count == 2,
            f"with {hook_timeout_s=}, the request is {request.status}, and {saved_count} of 2 tasks saved",
        )


def check_notice():
    require_control(reclaim_nodes(hook_timeout_s=10))
    return reclaim_nodes(hook_timeout_s=60)


run_reproduction(check_notice)
