"""After the loss of one head machine, `pilot delete` without `--force` deletes accepted, unfinished tasks.

Steps: a pilot has ended. A user submits 100 tasks to it, which stay queued for its next start. Five seconds
    later, the machine with the leading scheduler and the pilot's service host is lost. An administrator then
    deletes the ended pilot without force, and the machine returns. In the control run, no machine is lost.
Promise: TASK-1, TASK-11. `pilot delete --help` says that only `--force` includes unfinished tasks.
Expected: the deletion is refused, as it is in the control run.
Got (0.4.0): `pilot show` counts no queued task. `pilot delete` ends with `unavailable` while the machine is
    down, but it has taken effect: the pilot is deleted with its 100 tasks.
Cause: scheduler/owners/pilot_deletion.py:31 decides by `task_counts`, which are "for display" and are not
    stored when they change (scheduler/owners/pilots.py:270). The new leader has the counts from the pilot's
    end, until the next process has recovered the queue.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, create_array, get_last_line, require_control, run_cli, run_reproduction

TASK_COUNT = 100


def check_deletion(loses_machine):
    with start_site(1, scheduler_count=3, service_count=2) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.stop_pilot("tomo")
        client.wait_for_pilot_end("tomo", timeout_s=30)
        client.submit_tasks("tomo", create_array(TASK_COUNT, "true"))
        time.sleep(5)
        lost_names = []
        if loses_machine:
            endpoint = client.get_pilot("tomo").endpoint
            [service_name] = [name for name in site.services if f"/{site.get_host(name)}:" in endpoint]
            lost_names = [client.get_status().leader, service_name]
            site.stop_daemons(lost_names, signal.SIGKILL)
        shown_count = client.get_pilot("tomo").task_counts.get("queued", 0)
        process = run_cli("pilot", "delete", "tomo")
        site.start_daemons(lost_names)
        time.sleep(10)
        exists = any(pilot.name == "tomo" for pilot in client.list_pilots())
        queued_count = client.get_task_summary("tomo").counts["queued"] if exists else 0
        return Result(
            queued_count == TASK_COUNT,
            f"{shown_count=}; `pilot delete` has exit code "
            f"{process.returncode} ({get_last_line(process.stderr)}); "
            f"the pilot {exists=}, and {queued_count} of {TASK_COUNT} queued tasks remain",
        )


def check_unforced_deletion():
    require_control(check_deletion(loses_machine=False))
    return check_deletion(loses_machine=True)


run_reproduction(check_unforced_deletion)
