"""A reservation, priorities and `min_nodes` under each fault, with slow victims and hung output.

Each round follows the same steps. A filler request takes every node that it can, and keeps them. The user
of the reservation then asks for its nodes. Two more requests wait for the filler's nodes, which suffice for
only one of them, and the later one has the higher priority.
"""

import contextlib
import itertools
import os
import random
import subprocess
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NotFoundError
from nodelease.verify.history import UrgentCall
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import CLIENT_TIMEOUT_S, Workload, compute_pilot_sizes
from tests.cluster.support import LONG_TASK_DURATION_S, assert_gate_passes, assert_granted
from tests.cluster.test_faults import wait_for_store_members
from tests.fault_harness.faults import (
    FAULTS,
    FAULTY_NODE_COUNT,
    RECOVERY_TIMEOUT_S,
    create_fault,
    save_old_disks,
    select_processes,
)
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

RESERVED_USER, RESERVED_NODE_COUNT = "nobody", 3
# A rival fits beside the nodes of the latest two faults, and two rivals never fit together.
RIVAL_NODE_COUNT = 2 * FAULTY_NODE_COUNT + 1
UNRESERVED_NODE_COUNT = 2 * RIVAL_NODE_COUNT - 1
NODE_COUNT = UNRESERVED_NODE_COUNT + RESERVED_NODE_COUNT
DEADLINE_S, RIVAL_DEADLINE_S = 40.0, 120.0
SLOW_EXIT_S = 1.2  # Above `substitution_timeout_s`.
# The task's exit waits for the close of descriptor 9, and its output exceeds what an outcome holds inline.
SLOW_TASK_SCRIPT = 'exec 9>>"$0"; seq 2000 >&2; exec "$@"'
SLOW_TASK_PROBABILITY = 0.3
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))


class ContendedWorkload(Workload):
    def __init__(self, config_path, evidence_directory, slow_path):
        super().__init__(config_path, evidence_directory, task_duration_s=2.0, duration_sigma=0.5)
        self._slow_path = slow_path
        self.counts = Counter()
        subprocess.run(["chmod", "-R", "a+rwX", evidence_directory], check=True)  # For `RESERVED_USER`.

    def _create_task_command(self, owner, duration_s, variant):
        command = super()._create_task_command(owner, duration_s, variant)
        if random.random() < SLOW_TASK_PROBABILITY:
            return ("sh", "-c", SLOW_TASK_SCRIPT, str(self._slow_path), *command)
        return command

    def send_request(self, client, request_id, node_count, deadline_s, duration_s, **options):
        """Require a grant, and record it for the gate with the node count that it states."""
        call = UrgentCall(request_id, node_count, deadline_s, read_clock_s())
        self.history.urgent_calls.append(call)
        answer = client.request_urgent(
            self.evidence.create_command(call.owner, duration_s),
            id=request_id,
            nodes=node_count,
            deadline_s=deadline_s,
            walltime_s=min(duration_s + 20, 600),
            grace_s=0,
            working_directory="/",
            **options,
        )
        call.answered_at_s = read_clock_s()
        call.status, call.nodes, call.reason = answer.status, answer.nodes, answer.reason
        call.secured_node_count = answer.secured_node_count
        if "min_nodes" in options:
            assert options["min_nodes"] <= call.secured_node_count <= node_count, call
            call.node_count = call.secured_node_count
        assert_granted(call)
        return call

    def wait_for_start(self, call):
        """Wait for a probe on each node of `call` that has had no fault since its send."""

        def has_started():
            self.evidence.read_new_records()
            nodes = {rank.node for rank in self.evidence.executions_by_owner.get(call.owner, [])}
            faults = (fault for fault in self.history.interruptions if fault.end_at_s >= call.sent_at_s)
            return nodes.union(*(fault.nodes for fault in faults)) >= set(call.nodes)

        wait_until(has_started, RECOVERY_TIMEOUT_S, f"the ranks of {call.id}")

    def wait_for_regrowth(self):
        def is_regrown():
            return all(node.state == "owned" for node in self.client.list_nodes())

        wait_until(is_regrown, RECOVERY_TIMEOUT_S, "the pilots to own every node")
        self.wait_until_busy(RECOVERY_TIMEOUT_S, slot_fraction=0.5)  # The others open or close a slow file.

    def get_status(self, request_id):
        with contextlib.suppress(NotFoundError):
            return self.client.get_urgent(request_id).status
        return None

    def start_rival(self, request_id, priority):
        """Return its thread once the scheduler has the request."""

        def run_request():
            arguments = (self.client, request_id, RIVAL_NODE_COUNT, RIVAL_DEADLINE_S, 0.5)
            call = self.send_request(*arguments, priority=priority)
            self.client.wait_for_urgent(call.id, timeout_s=RECOVERY_TIMEOUT_S)
            return call

        thread = start_thread(run_request)
        wait_until(lambda: thread.done() or self.get_status(request_id), RECOVERY_TIMEOUT_S, request_id)
        return thread

    def run_round(self, index, reserved_client):
        """Return how many nodes the filler got."""
        filler = self.send_request(
            self.client, f"filler{index}", NODE_COUNT, DEADLINE_S, LONG_TASK_DURATION_S, min_nodes=1
        )
        assert filler.node_count <= UNRESERVED_NODE_COUNT, f"{filler} has reserved nodes"
        reserved = self.send_request(
            reserved_client, f"reserved{index}", RESERVED_NODE_COUNT, DEADLINE_S, 0.5
        )
        self.client.wait_for_urgent(reserved.id, timeout_s=RECOVERY_TIMEOUT_S)
        self.wait_for_start(filler)

        low_thread, high_thread = self.start_rival(f"low{index}", 1), self.start_rival(f"high{index}", 2)
        were_both_pending = self.get_status(f"low{index}") == "pending"
        self.client.release_urgent(filler.id)
        low, high = low_thread.result(), high_thread.result()
        if were_both_pending:
            self.counts["rounds_with_pending_rivals"] += 1
            self.evidence.read_new_records()
            low_epoch, high_epoch = (self.evidence.executions_by_owner[c.owner][0].epoch for c in (low, high))
            assert high_epoch < low_epoch, f"{low} was granted before {high}"
        self.client.wait_for_urgent(filler.id, timeout_s=RECOVERY_TIMEOUT_S)
        self.counts["rounds"] += 1
        return filler.node_count

    def run_rounds(self, reserved_client, is_finished):
        for index in itertools.count(1):
            if is_finished.wait(3.0):  # The pilots regrow and start tasks.
                return
            self.run_round(index, reserved_client)


def create_reserved_client(cluster, client):
    secret, _ = client.create_token(RESERVED_USER, "urgent")
    client.create_reservation(
        "beamtime", user=RESERVED_USER, nodes=RESERVED_NODE_COUNT, start_time=time.time(), duration_s="2h"
    )
    lines = cluster.client_config_path.read_text().splitlines()
    config_path = cluster.client_config_path.with_name("reserved.toml")
    config_path.write_text(
        "\n".join([f'token = "{secret}"', *(s for s in lines if not s.startswith("token"))])
    )
    return Client(config_path, timeout_s=CLIENT_TIMEOUT_S)


def inject_faults(cluster, workload, output_file_system, rounds):
    """Inject each fault once. Around every second one, `output_directory` hangs."""
    generator = random.Random(SEED)
    for index, (target, kind) in enumerate(generator.sample(FAULTS, len(FAULTS))):
        if rounds.done():
            return
        wait_for_store_members(cluster)
        processes = select_processes(cluster, target, generator)
        names = [process.name for process in processes]
        print(f"{read_clock_s():.2f} {target} {kind} {names} {dict(workload.counts)}")
        # A node's fault loses the attempts whose output is still staged, so its period includes the hang.
        with workload.record_interruption(names if target == "nodes" else []):
            if index % 2:
                output_file_system.pause_server()
            try:
                time.sleep(generator.uniform(1.0, 2.5))
                with create_fault(cluster, processes, kind):
                    time.sleep(generator.uniform(0.2, 4.0))
            finally:
                output_file_system.resume_server()


@pytest.fixture
def file_systems(tmp_path):
    """The daemons see only the mounts that exist at their start."""
    with (
        mount_slow_file_system(tmp_path / "shared") as output_file_system,
        mount_slow_file_system(tmp_path / "slow", flush_delay_s=SLOW_EXIT_S) as slow_file_system,
    ):
        yield output_file_system, slow_file_system


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
@pytest.mark.timeout(1800)
@pytest.mark.cores(8)
def test_reservation_and_priorities_hold_under_each_fault(file_systems, start_routed_cluster):
    print(f"FAULT_SEED={SEED}")
    output_file_system, slow_file_system = file_systems
    cluster = start_routed_cluster(NODE_COUNT, 2)
    output_file_system.replace_directory(cluster.state_directory / "output")
    save_old_disks(cluster)
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,  # Probes outlive a failure.
        ContendedWorkload(
            cluster.client_config_path, Path(directory), slow_file_system.mount_point / "file"
        ) as workload,
        create_reserved_client(cluster, workload.client) as reserved_client,
    ):
        for index, size in enumerate(compute_pilot_sizes(NODE_COUNT, 3)):
            workload.start_pilot(f"pilot{index}", size)
        workload.wait_for_regrowth()
        assert workload.run_round("first", reserved_client) == UNRESERVED_NODE_COUNT

        is_finished = threading.Event()
        rounds = start_thread(lambda: workload.run_rounds(reserved_client, is_finished))
        try:
            inject_faults(cluster, workload, output_file_system, rounds)
        finally:
            is_finished.set()
        rounds.result()

        workload.wait_for_regrowth()
        assert workload.run_round("last", reserved_client) == UNRESERVED_NODE_COUNT
        verdict = assert_gate_passes(workload)
    print(verdict.format_summary(), dict(workload.counts))
    assert verdict.requeued_task_count > 0
    assert workload.counts["rounds_with_pending_rivals"] > 2  # One was under faults.
