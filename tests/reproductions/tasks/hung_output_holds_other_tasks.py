"""After an agent's restart, one task's hung output keeps the node's other, dead tasks `running`.

Steps: a node runs three tasks that print nothing, and one that prints 100,000 bytes and ends while
    `output_directory` hangs. The agent is killed and started again, which kills the three. The pilot has
    other free nodes. In the control run the fourth task prints nothing.
Promise: TASK-14, TASK-8.
Expected: the three tasks are queued again and finish. Only the fourth waits for its output.
Got (0.4.0): all four stay `running` for as long as the directory hangs, although no process runs.
Cause: the new agent answers `Attach` with "draining" while an outcome is unsaved (agent/fence.py:353), and
    pilot/dispatch/dispatcher.py:360-362 then restarts the session's timeout and resolves no attempt.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import (
    Result,
    create_array,
    poll_until,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

TIMEOUT_S = 90  # More than twice `node_lease_s` plus `lease_margin_s`.
SILENT_SCRIPT = '[ "$NODELEASE_ATTEMPT" != 1 ] || exec sleep 900'


def restart_agent(byte_count):
    with start_cluster(2, slots=4) as cluster:  # noqa: SIM117
        with mount_slow_filesystem(cluster, cluster.get_output_directory()) as filesystem:

            def list_states():
                return [task.state for task in cluster.client.list_tasks("tomo")[:3]]

            cluster.start_pilot("tomo", 1)
            script = f"until [ -e released ]; do sleep 0.05; done; head -c {byte_count} /dev/zero"
            cluster.start_tasks(
                "tomo", [*create_array(3, "sh", "-c", SILENT_SCRIPT), ["sh", "-c", script]], 4
            )
            node = cluster.client.get_task("tomo", 1).node
            filesystem.pause_server()
            Path("released").touch()
            time.sleep(2)
            os.kill(cluster.get_pid(node), signal.SIGKILL)
            wait_until(lambda: all(p["name"] != node for p in cluster.list_processes()), f"{node} exited")
            cluster.run_local("start", node)
            is_finished = poll_until(lambda: list_states() == ["succeeded"] * 3, TIMEOUT_S)
            node_count = cluster.client.get_pilot("tomo").node_count
            return Result(is_finished, f"within {TIMEOUT_S} s of the restart: {list_states()}, {node_count=}")


def check_tasks():
    require_control(restart_agent(byte_count=0))
    return restart_agent(byte_count=100_000)


run_reproduction(check_tasks)
