"""`usage` and `node history` omit the time in which a stopped pilot's tasks still hold their node.

Steps: a pilot with a notice of 20 s runs a task that ignores the signal. The user stops the pilot, and the
    task computes until its SIGKILL, while nobody else can get the node. In the control run, the pilot has no
    notice, and a drain with a grace of 20 s ends the task.
Promise: DASH-5 (node time is exact), DASH-1 (`node history` names every owner).
Expected: the node time covers the task's run time, and the history names the pilot while the task runs.
Got: the notice is not charged, and `node history --at` answers that the node had no owner.
Cause: `apply_event` in scheduler/events/history.py ends an ownership at the event of the fence, and ignores
    that the fence has a later `kill_time_s`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

NOTICE_S = 20
SCRIPT = "trap '' TERM; while :; do date +%s.%N >> times; sleep 0.2; done"


def check_usage(is_stopped):
    with start_cluster(1, settings=["policy.urgent_headroom_nodes=0"]) as cluster:
        client = cluster.client
        cluster.start_busy_pilot("tomo", 1, ("sh", "-c", SCRIPT), notice_s=NOTICE_S if is_stopped else 0)
        node = client.list_nodes()[0].name
        if is_stopped:
            client.stop_pilot("tomo")
        else:
            client.drain_nodes(node, grace_s=NOTICE_S)
        wait_until(lambda: client.get_node(node).state in ("free", "drained"), "the node was clean", 60)
        times = list(map(float, read_words("times")))
        run_s, node_s = times[-1] - times[0], sum(usage.node_s for usage in client.get_usage().users)
        owner = client.get_node_history(node, at=times[-1] - NOTICE_S / 2).owner
        return Result(
            node_s > run_s - 1 and owner == "pilot:tomo",
            f"with {is_stopped=}, the task had {run_s=:.1f}, the usage has {node_s=:.1f}, "
            f"and the history has {owner=} in the middle of the notice",
        )


def check_notice():
    require_control(check_usage(is_stopped=False))
    return check_usage(is_stopped=True)


run_reproduction(check_notice)
