"""`usage --since --until` charges a whole notice period to the instant of its end.

Steps: a pilot with a notice of 15 s runs a task that ignores the signal, on the only node. The user stops the
    pilot. Afterwards, `usage` is read for 4 s inside the notice and for the 4 s around the kill. In the
    control run, the pilot has no notice, and a drain with a grace of 15 s ends the task.
Promise: DASH-5 (node time is exact).
Expected: 4 node-seconds in the first interval, and about 2 in the second.
Got: 0 in the first, and 15 node-seconds in the second, which is more than one node has in 4 s.
Cause: `_extend_ownerships` in scheduler/events/history.py adds the notice at the `emptied` event, and
    `_replay_events` in scheduler/events/log.py ignores such an event after the interval's bound.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    read_words,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

NOTICE_S, INTERVAL_S = 15, 4
SCRIPT = "trap '' TERM; while :; do date +%s.%N >> times; sleep 0.2; done"


def check_usage(is_stopped):
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client

        def read_node_s(middle_time):
            report = client.get_usage(since=middle_time - INTERVAL_S / 2, until=middle_time + INTERVAL_S / 2)
            return sum(usage.node_s for usage in report.users)

        cluster.start_busy_pilot("tomo", 1, ("sh", "-c", SCRIPT), notice_s=NOTICE_S if is_stopped else 0)
        node = client.list_nodes()[0].name
        if is_stopped:
            client.stop_pilot("tomo")
        else:
            client.drain_nodes(node, grace_s=NOTICE_S)
        wait_until(lambda: client.get_node(node).state in ("free", "drained"), "the node was clean", 60)
        time.sleep(INTERVAL_S)
        kill_time = float(read_words("times")[-1])
        notice_node_s, end_node_s = read_node_s(kill_time - NOTICE_S / 2), read_node_s(kill_time)
        return Result(
            notice_node_s > INTERVAL_S - 0.1 and end_node_s < INTERVAL_S + 0.1,
            f"with {is_stopped=} and {INTERVAL_S=}, the usage has {notice_node_s=:.1f} and {end_node_s=:.1f}",
        )


def check_notice():
    require_control(check_usage(is_stopped=False))
    return check_usage(is_stopped=True)


run_reproduction(check_notice)
