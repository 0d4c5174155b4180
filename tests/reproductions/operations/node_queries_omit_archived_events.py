"""`events --node` and `node history` silently omit what has been archived, so a used node has no events.

Steps: three jobs run on node0001, which is then drained. Other nodes cause more events than
`history_event_count` (here 20; by default 10,000). Run `events --node node0001`, whose default is the newest
100, and `node history node0001`. The control run has the default `history_event_count`.

Promise: DASH-1, `node history` names every owner and the event log never changes.

Cause: `HistoryRoutes.list_events` reads the archive only if `after` is given, and `EventLog.get_node_history`
only if `at` is. Neither answer says that it is incomplete. `events --after 0` shows that the events exist.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
)

JOB_IDS = ("first", "second", "third")
SEAL_WAIT_S = 4


def check_queries(history_event_count):
    with start_cluster(2, settings=[NO_HEADROOM, f"policy.{history_event_count=}"]) as cluster:
        client = cluster.client
        client.drain_nodes("node0002")
        for job_id in JOB_IDS:
            options = ("--id", job_id, "--nodes", 1, "--walltime", 60, "--wait")
            run_cli("job", "submit", *options, "--", "true", check=True)
        client.drain_nodes("node0001", reason="disk errors")
        for _ in range(40):
            client.resume_nodes("node0002")
            client.drain_nodes("node0002")
        time.sleep(SEAL_WAIT_S)
        expected_count = len(client.list_events(after=0, node="node0001"))
        require_setup(expected_count, "the event log has no event of node0001")
        events = json.loads(run_cli("--json", "events", "--node", "node0001", check=True).stdout)
        history = json.loads(run_cli("--json", "node", "history", "node0001", check=True).stdout)
        owners = [ownership["owner"] for ownership in history["ownerships"]]
        return Result(
            len(events) == expected_count and len(owners) == len(JOB_IDS),
            f"`events --node` lists {len(events)} of {expected_count} events, and after {len(JOB_IDS)} jobs "
            f"`node history` has {owners=}",
        )


def check_behavior():
    require_control(check_queries(10_000))
    return check_queries(20)


run_reproduction(check_behavior)
