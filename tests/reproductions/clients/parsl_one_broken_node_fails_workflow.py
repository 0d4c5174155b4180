"""One node on which Parsl's manager cannot start fails every app, if the other managers need a few seconds to
start.

Steps: a pilot has 3 nodes. The `launch_cmd` exits with 1 on one node, as with a missing mount. On the others
    it starts the manager after 12 s, as slow imports from a shared file system do. The control has the delay
    and no broken node.
Promise: INT-6 (each node runs one manager), TASK-12 (a node's fault is not the task's), OWN-14.
Expected: the apps run on the 2 healthy nodes.
Got (0.4.0): every app fails with `BadStateException`, and the healthy nodes' managers are killed.
Cause: integrations/parsl.py:174 fails the only block after 3 failures of any workers before the first manager
    has connected. One node reaches that count alone in about 3 s.
Needs: the extra `parsl`.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from _helpers import get_outcome
from parsl.executors.high_throughput.executor import DEFAULT_LAUNCH_CMD
from support import Result, require_control, run_reproduction, start_cluster

from nodelease.integrations.parsl import NodeleaseProvider


@parsl.python_app
def return_zero():
    return 0


def check_apps(broken_node):
    with start_cluster(3) as cluster:
        cluster.start_pilot("tomo", 3)
        executor = parsl.HighThroughputExecutor(
            provider=NodeleaseProvider("tomo"),
            address="127.0.0.1",
            launch_cmd=f"test $NODELEASE_NODE != {broken_node} || exit 1; sleep 12; {DEFAULT_LAUNCH_CMD}",
        )
        kernel = parsl.load(parsl.Config(executors=[executor]))
        try:
            outcomes = [get_outcome(future, 60) for future in [return_zero() for _ in range(3)]]
        finally:
            kernel.cleanup()
        errors = [type(outcome).__name__ for outcome in outcomes if outcome != 0]
        return Result(not errors, f"3 apps have {errors=}")


def check_workflow():
    os.environ["PATH"] = os.pathsep.join([os.path.dirname(sys.executable), os.environ["PATH"]])
    require_control(check_apps(broken_node="none"))
    return check_apps(broken_node="node0001")


if __name__ == "__main__":
    run_reproduction(check_workflow)
