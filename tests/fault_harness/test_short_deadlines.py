"""Requests for 30% of the nodes with a short deadline, under overlapping faults that outlast it."""

import os
import random

import pytest

from nodelease.verify.workload import Workload
from tests.cluster.support import assert_gate_passes
from tests.fault_harness.faults import (
    FAULTS,
    save_old_disks,
)
from tests.fault_harness.sequences import FaultSequence, format_grants, format_overlapping_faults, run_load
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

MIN_REQUEST_COUNT = 1000
# Every request is feasible: each requester has one open at a time, and the nodes of the latest two faults
# and the slow ones leave enough for both.
NODE_COUNT, REQUESTER_COUNT, REQUEST_NODE_COUNT = 30, 2, 9
SLOW_NODES = "node00[012]5"
DEADLINE_S, FAULT_S, SLOW_EXIT_S = 5.0, 7.0, 1.2
# On a slow node, the task's exit waits for the close of descriptor 9.
TASK_SCRIPT = f'case $NODELEASE_NODE in {SLOW_NODES}) exec 9>>"$0";; esac; exec "$@"'
CONTROL_FAULTS = [fault for fault in FAULTS if fault[0] != "nodes"]
NODE_FAULTS = [fault for fault in FAULTS if fault[0] == "nodes"]
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))


class SlowNodeWorkload(Workload):
    def __init__(self, config_path, evidence_directory, slow_path):
        super().__init__(config_path, evidence_directory, task_duration_s=4.0, duration_sigma=0.5)
        self._slow_path = slow_path

    def _create_task_command(self, owner, duration_s, variant):
        command = super()._create_task_command(owner, duration_s, variant)
        return ("sh", "-c", TASK_SCRIPT, str(self._slow_path), *command)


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
    slow_path = slow_file_system.mount_point / "file"
    sequences = [
        FaultSequence(faults, (FAULT_S, FAULT_S), (1.0, 3.0), waits_for_store=faults is not NODE_FAULTS)
        for faults in (CONTROL_FAULTS, NODE_FAULTS)
    ]
    with SlowNodeWorkload(cluster.client_config_path, tmp_path / "evidence", slow_path) as workload:

        def send_request(_):
            workload.request_urgent(REQUEST_NODE_COUNT, deadline_s=DEADLINE_S, grace_s=None, duration_s=0.05)

        calls, requesters = workload.history.urgent_calls, [send_request] * REQUESTER_COUNT
        periods = run_load(
            cluster, workload, sequences, requesters, SEED, lambda: len(calls) >= MIN_REQUEST_COUNT
        )
        failed_calls = [call for call in calls if call.status != "granted"]
        for call in failed_calls:
            print(f"during {format_overlapping_faults(call, periods)}: {call}")
        print(format_grants(calls))
        print(assert_gate_passes(workload).format_summary())
    assert len(calls) >= MIN_REQUEST_COUNT
    assert failed_calls == []
