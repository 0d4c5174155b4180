"""The end of one task kills a detached process of another, running task that has raised its soft limits.

Steps: two tasks share a node. The first raises its soft limit on file locks to the hard one, as a script does
    that raises all limits, starts a server that detaches, and uses it 4 s later. The second is `sleep 1`. The
    control runs the first task alone.
Promises: NODE-6 (processes are killed when their own command ends) and TASK-3.
Expected: the first task succeeds.
Got (0.4.0): its server was killed when the second task ended, and the failure was recorded as its result.
Cause: agent/containment/supervisor.py:197 kills each adopted process whose soft RLIMIT_LOCKS is not
    the tag of a running attempt.
"""

from _helpers import ANA, run_isolated_reproduction, run_tasks, start_site
from support import Result, require_control

SCRIPT = "ulimit -Sx hard; pid=$(sleep 100 > /dev/null 2>&1 & echo $!); sleep 4; kill -0 $pid"


def check_task(client, other_tasks):
    state = client.get_task("tomo", run_tasks(client, "tomo", [["bash", "-c", SCRIPT], *other_tasks])).state
    return Result(state == "succeeded", f"beside {other_tasks}, the task has {state=}")


def check_detached_process():
    with start_site(1, slots=2) as site:
        ana = site.create_client(ANA)
        require_control(check_task(ana, []))
        return check_task(ana, [["sleep", "1"]])


run_isolated_reproduction(check_detached_process)
