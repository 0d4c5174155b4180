"""Tasks and urgent requests during a restart. As a script, it runs them until its standard input ends.

The release to upgrade from runs the script, so it may import only what that release has.
"""

import contextlib
import sys
import threading
from pathlib import Path

from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload

TIMEOUT_S = 120
READY_LINE = "ready\n"


@contextlib.contextmanager
def run_load(config_path, evidence_directory):
    """Keep all slots busy and send urgent requests. Each must be granted, and the gate must pass."""
    with Workload(config_path, evidence_directory, task_duration_s=1.0) as workload:
        workload.fill_cluster(3)
        is_ended = threading.Event()

        def send_requests():
            while not is_ended.wait(1.0):
                call = workload.request_urgent(3, deadline_s=60.0, duration_s=0.2)
                assert (call.status, call.secured_node_count) == ("granted", call.node_count), call

        requests = start_thread(send_requests)
        try:
            yield workload
        finally:
            is_ended.set()
        requests.result()
        workload.wait_until_busy(TIMEOUT_S, slot_fraction=0.5)
        verdict = workload.finish()
        assert verdict.is_passed, verdict.format_summary()
        print(verdict.format_summary())
        calls = workload.history.urgent_calls
        print(f"slowest answer: {max(call.answered_at_s - call.sent_at_s for call in calls):.2f} s")


if __name__ == "__main__":
    with run_load(*map(Path, sys.argv[1:])):
        print(READY_LINE, end="", flush=True)
        sys.stdin.read()
