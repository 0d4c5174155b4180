"""Requests for 30% of the nodes with a short deadline, under overlapping faults that outlast it."""

import os
import random
import threading
import time

import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.history import PilotOutage
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload, compute_pilot_sizes
from tests.cluster.support import assert_gate_passes
from tests.cluster.test_faults import wait_for_store_members
from tests.fault_harness.faults import (
    FAULTS,
    RECOVERY_TIMEOUT_S,
    create_fault,
    save_old_disks,
    select_processes,
)
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

MIN_REQUEST_COUNT = 1000
# Every request is feasible: each requester has one open at a time, and the nodes of the latest two faults
# and the slow ones leave enough for both.
NODE_COUNT, REQUESTER_COUNT, REQUEST_NODE_COUNT = 30, 2, 9
SLOW_NODES = "node00[012]5"
DEADLINE_S, FAULT_S, SLOW_EXIT_S = 5.0, 7.0, 1.2
# On a slow node, the task's exit waits for the close of descriptor 9.
TASK_SCRIPT = f'case $NODELEASE_NODE in {SLOW_NODES}) exec 9>>"$0";; esac; exec "$@"'
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))


class SlowNodeWorkload(Workload):
    def __init__(self, config_path, evidence_directory, slow_path):
        super().__init__(config_path, evidence_directory, task_duration_s=4.0, duration_sigma=0.5)
        self._slow_path = slow_path

    def _create_task_command(self, owner, duration_s, variant):
        command = super()._create_task_command(owner, duration_s, variant)
        return ("sh", "-c", TASK_SCRIPT, str(self._slow_path), *command)


def send_requests(workload, is_finished, generator):
    """A rank on a silent node keeps only that node, so the next request need not wait for it."""
    while not is_finished.wait(generator.uniform(0.2, 0.6)):  # The pilots regrow meanwhile.
        workload.request_urgent(REQUEST_NODE_COUNT, deadline_s=DEADLINE_S, grace_s=None, duration_s=0.05)


def list_affected_pilots(cluster, target, kind, processes):
    """A pilot's process has the directory of its service host, and outlives only a stop of that daemon."""
    is_affected = target == "pilots" or (target == "service_host" and kind != "stop")
    directories = {process.data_directory for process in processes if is_affected}
    pilots = [process for process in cluster.list_processes() if process.role == "pilot"]
    return frozenset(f"pilot:{pilot.name}" for pilot in pilots if pilot.data_directory in directories)


def inject_faults(cluster, workload, faults, generator, is_finished):
    """Return (fault, start_s, end_s) of each fault. Every one of `faults` occurs at least once."""
    periods, pending_faults, history = [], [], workload.history
    while len(periods) < len(faults) or not is_finished():
        pending_faults = pending_faults or generator.sample(faults, len(faults))
        target, kind = pending_faults.pop(0)
        if target != "nodes":
            wait_for_store_members(cluster)
        processes = select_processes(cluster, target, generator)
        names, start_s = [process.name for process in processes], read_clock_s()
        outage = PilotOutage(list_affected_pilots(cluster, target, kind, processes), start_s)
        history.pilot_outages.append(outage)
        if target == "nodes" and kind in ("empty_disk", "swap_disks"):
            history.disk_losses += [(name, start_s) for name in names]
        print(
            f"{start_s:.2f} {target} {kind} {names} {sorted(outage.owners)} {len(history.urgent_calls)} calls"
        )
        with (
            workload.record_interruption(names if target == "nodes" else []),
            create_fault(cluster, processes, kind),
        ):
            time.sleep(FAULT_S)
        outage.end_at_s = read_clock_s()
        periods.append(((target, kind), start_s, outage.end_at_s))
        time.sleep(generator.uniform(1.0, 3.0))
    return periods


def list_overlapping_faults(call, periods):
    return [f for f, start_s, end_s in periods if start_s <= call.answered_at_s and call.sent_at_s <= end_s]


@pytest.fixture
def slow_file_system(tmp_path):
    with mount_slow_file_system(tmp_path / "slow", flush_delay_s=SLOW_EXIT_S) as file_system:
        yield file_system


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
@pytest.mark.timeout(3600)
@pytest.mark.cores(8)
def test_short_deadlines_are_met_under_overlapping_faults(slow_file_system, start_routed_cluster, tmp_path):
    print(f"FAULT_SEED={SEED}")
    cluster = start_routed_cluster(NODE_COUNT, 2, policy={"history_record_count": 100_000})
    save_old_disks(cluster)
    slow_path, seeds = slow_file_system.mount_point / "file", random.Random(SEED)
    with SlowNodeWorkload(cluster.client_config_path, tmp_path / "evidence", slow_path) as workload:
        for index, size in enumerate(compute_pilot_sizes(NODE_COUNT, 4)):
            workload.start_pilot(f"pilot{index}", size)
        workload.wait_until_busy(RECOVERY_TIMEOUT_S, slot_fraction=0.8)
        calls, is_finished = workload.history.urgent_calls, threading.Event()

        def start(function, *arguments):
            return start_thread(lambda: function(*arguments))

        control_faults = [fault for fault in FAULTS if fault[0] != "nodes"]
        node_faults = [fault for fault in FAULTS if fault[0] == "nodes"]
        generators = [random.Random(seeds.random()) for _ in range(REQUESTER_COUNT + 2)]
        threads = [start(send_requests, workload, is_finished, each) for each in generators[2:]]
        threads.append(
            start(inject_faults, cluster, workload, node_faults, generators[1], is_finished.is_set)
        )
        try:
            periods = inject_faults(
                cluster,
                workload,
                control_faults,
                generators[0],
                lambda: len(calls) >= MIN_REQUEST_COUNT or any(thread.done() for thread in threads),
            )
        finally:
            is_finished.set()
            for thread in threads:
                thread.result()

        failed_calls = [call for call in calls if call.status != "granted"]
        for call in failed_calls:
            print(f"during {list_overlapping_faults(call, periods)}: {call}")
        latencies_s = [call.answered_at_s - call.sent_at_s for call in calls if call.status == "granted"]
        percentiles = {p: round(compute_percentile(latencies_s, p), 3) for p in (0.5, 0.99, 1)}
        print(f"{len(latencies_s)} of {len(calls)} granted; their latency in seconds: {percentiles}")
        print(assert_gate_passes(workload).format_summary())
    assert len(calls) >= MIN_REQUEST_COUNT
    assert failed_calls == []
