"""Sizes, assertions and process faults that the cluster tests share."""

import contextlib
import os
import signal

from nodelease.linux import open_pidfd, signal_pidfd
from nodelease.protocol.coroutines import run_synchronously
from nodelease.verify.waiting import wait_until

CORE_COUNT = len(os.sched_getaffinity(0))
# For tests with no fault in the store or the schedulers. Three idle replicas use up to half a core.
REPLICA_COUNT = 3 if CORE_COUNT >= 8 else 1
LONG_TASK_DURATION_S = 100_000.0  # Such tasks run until they are killed or the workload finishes.


def count_unsealed_events(client):
    query = {"limit": 1000, "with_archive": "false"}
    return len(run_synchronously(client._methods._session.request("GET", "/v1/events", list, query=query)))


def assert_gate_passes(workload):
    verdict = workload.finish()
    assert verdict.is_passed, verdict.format_summary()
    return verdict


def assert_granted(call):
    assert (call.status, call.secured_node_count) == ("granted", call.node_count), call


def list_repeated_tasks(workload):
    workload.evidence.read_new_records()
    return [attempts for attempts in workload.evidence.group_attempts().values() if len(attempts) > 1]


def wait_for_ranks(workload, call):
    """Return the probes of a granted request once all have started."""

    def get_ranks():
        workload.evidence.read_new_records()
        ranks = workload.evidence.executions_by_owner.get(call.owner, [])
        return ranks if len(ranks) >= call.node_count else None

    return wait_until(get_ranks, 30, f"the ranks of {call.id}")


@contextlib.contextmanager
def inject_fault(cluster, processes, signal_number):
    """Send SIGKILL or SIGSTOP; afterwards resume `processes`, or restart all of them but pilots."""
    pidfds = []
    for process in processes:
        # The listing can include a pilot that is being replaced, which exits by itself.
        with contextlib.suppress(*[ProcessLookupError] * (process.role == "pilot")):
            pidfds.append(open_pidfd(process.pid))
    assert pidfds
    try:
        for pidfd in pidfds:
            signal_pidfd(pidfd, signal_number)
        yield
    finally:
        for pidfd in pidfds:
            with contextlib.suppress(ProcessLookupError):
                signal_pidfd(pidfd, signal.SIGCONT)
            os.close(pidfd)
    if signal_number == signal.SIGKILL:
        cluster.start_processes([process.name for process in processes if process.role != "pilot"])
