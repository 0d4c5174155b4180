"""With `NodeleaseProvider`, a reclaim fails Parsl apps in two cases.

Steps: 4 apps without retries run on 2 nodes, and an urgent request takes one node. (a) The pilot has
    `--signal INT --notice 10s`. (b) The pilot has the defaults, and finished tasks are purged before
    `heartbeat_threshold` has passed. The control has the signal TERM with `--notice 10s`, and no purge.
Promise: INT-6 (a reclaim uses no retry, and the apps run again).
Expected: all apps succeed.
Got (0.4.0): the apps of the reclaimed node fail, with (a) `WorkerLost` and (b) `NotFoundError`.
Cause: integrations/parsl.py:160-166. (a) The manager's threads outlive its `KeyboardInterrupt`, and report
    its signalled processes as `WorkerLost`, but only `ManagerLost` is exempt. (b) `get_task` raises for the
    purged task of the manager, and Parsl fails an app whose retry handler raises.
Needs: the extra `parsl`.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from _helpers import get_outcome
from support import Result, require_setup, run_reproduction, start_cluster, wait_until

from nodelease.integrations.parsl import NodeleaseProvider

APP_COUNT = 4


@parsl.bash_app
def wait_for_file(index):
    return f"touch started-{index}; until test -e finish; do sleep 0.2; done"


def list_app_errors(purges_tasks=False, **pilot_options):
    with start_cluster(2, slots=2) as cluster:
        cluster.start_pilot("tomo", 2, **pilot_options)
        executor = parsl.HighThroughputExecutor(
            provider=NodeleaseProvider("tomo"),
            address="127.0.0.1",
            heartbeat_period=5,
            heartbeat_threshold=20,
        )
        kernel = parsl.load(parsl.Config(executors=[executor]))
        try:
            futures = list(map(wait_for_file, range(APP_COUNT)))
            wait_until(lambda: len(list(Path().glob("started-*"))) == APP_COUNT, "the apps ran", 60)
            answer = cluster.client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=5)
            require_setup(answer.status == "granted", f"the request is {answer.status}")
            time.sleep(2)
            if purges_tasks:
                cluster.client.purge_tasks("tomo", None)
            Path("finish").touch()
            return [type(outcome).__name__ for future in futures if (outcome := get_outcome(future, 45)) != 0]
        finally:
            kernel.cleanup()


def check_apps():
    os.environ["PATH"] = os.pathsep.join([os.path.dirname(sys.executable), os.environ["PATH"]])
    control_errors = list_app_errors(notice_s=10)
    require_setup(not control_errors, f"the control has {control_errors=}")
    signal_errors = list_app_errors(signal_number=int(signal.SIGINT), notice_s=10)
    purge_errors = list_app_errors(purges_tasks=True)
    return Result(
        not signal_errors and not purge_errors, f"of {APP_COUNT} apps each: {signal_errors=}, {purge_errors=}"
    )


if __name__ == "__main__":
    run_reproduction(check_apps)
