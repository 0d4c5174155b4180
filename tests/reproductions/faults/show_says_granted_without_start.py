"""After the answer `unavailable`, `urgent show` says `granted` for a request of which no rank has started.

Steps: the init of the only node is paused across the deadline of a request, as by a stalled machine. The
    client gets `unavailable`, and then reads the outcome. The control run has no pause.
Promise: URG-2 (`urgent show ID` later tells the outcome), URG-4 (`granted` means that the command is started
    by the deadline), URG-11.
Expected: the status is not `granted` unless the command has started, and a retry agrees with `urgent show`.
Got: `urgent show` and `urgent list` say `granted`, and every retry of the id says `unavailable`.
Cause: only `wait_for_answer` in scheduler/api/urgent_answer.py looks at the ranks. `LedgerView.build_run` in
    scheduler/views.py derives `granted` from the commit alone.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import block_supervisor
from support import Result, require_control, require_setup, run_reproduction, start_cluster


def check_status(is_paused):
    with start_cluster(1) as cluster:
        client = cluster.client
        agent_pid = cluster.get_pid(client.list_nodes()[0].name)
        options = {"id": "scan", "nodes": 1, "deadline_s": 3, "walltime_s": 60}
        with block_supervisor(agent_pid) if is_paused else contextlib.nullcontext():
            answer = client.request_urgent(["touch", "started"], **options)
            time.sleep(1)
            require_setup(not (is_paused and Path("started").exists()), "the command started in the pause")
        shown = client.wait_for_urgent("scan", timeout_s=30)
        retry, has_started = client.request_urgent(["touch", "started"], **options), Path("started").exists()
        return Result(
            (shown.status == "granted") == has_started,
            f"the answer is {answer.status}, the lookup says {shown.status}, and a retry says "
            f"{retry.status}, with {has_started=} and the ranks {[rank.state for rank in shown.ranks]}",
        )


def check_status_after_pause():
    require_control(check_status(is_paused=False))
    return check_status(is_paused=True)


run_reproduction(check_status_after_pause)
