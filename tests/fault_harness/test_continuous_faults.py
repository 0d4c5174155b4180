"""Requests for 30% of the nodes, and bursts, under crashes, partitions and gray faults that never rest.

REQUEST_COUNT large requests are divided among CLUSTER_COUNT tests, which can run in parallel.
"""

import math
import os
import random
import shutil
from collections import Counter
from functools import partial

import pytest

from nodelease.config import Timeouts
from nodelease.protocol.errors import NotFoundError
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload
from tests.cluster.test_api_processes import force_api_process  # noqa: F401
from tests.fault_harness.faults import FAULTS, RECOVERY_TIMEOUT_S, save_old_disks
from tests.fault_harness.gray_faults import GRAY_FAULTS, create_gray_fault
from tests.fault_harness.sequences import FaultSequence, format_grants, format_overlapping_faults, run_load
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

REQUEST_COUNT = int(os.environ.get("REQUEST_COUNT") or 3000)
CLUSTER_COUNT = int(os.environ.get("CLUSTER_COUNT") or 4)
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))
# Every request is feasible. Each of two requesters has one large request or one burst open at a time, which
# need at most 12 and 18 nodes. The latest three faults of nodes take 9. At most one store member and one
# scheduler are faulty at a time, so another scheduler reaches a majority and all other nodes.
NODE_COUNT, REQUEST_NODE_COUNT = 40, 12
BURST_NODE_COUNTS, BURST_PROBABILITY = (1,) * 11 + (2, 2, 3), 0.1
DEADLINE_S, FAULT_DURATION_RANGE_S = 5.0, (2.0, 10.0)
TARGET_PREFIXES = [("store",), ("scheduler",), ("service_host", "pilots"), ("nodes",)]  # Of each sequence.
TIMEOUTS = {"store_election_timeout_s": Timeouts().store_election_timeout_s}  # As on a site.


class SharedProgramWorkload(Workload):
    """Urgent probes use a copy of perl at `program_path`, so only they need its file system."""

    def __init__(self, config_path, evidence_directory, program_path):
        super().__init__(config_path, evidence_directory, task_duration_s=4.0, duration_sigma=0.5)
        self._program_path = program_path
        shutil.copy(self.evidence.command_prefix[0], program_path)

    def _create_urgent_command(self, owner, duration_s):
        return [str(self._program_path), *super()._create_urgent_command(owner, duration_s)[1:]]

    def send_request(self, node_count):
        self.request_urgent(node_count, deadline_s=DEADLINE_S, grace_s=None, duration_s=0.05)

    def send_large_request(self, _):
        self.send_request(REQUEST_NODE_COUNT)

    def send_request_or_burst(self, generator):
        node_counts = BURST_NODE_COUNTS if generator.random() < BURST_PROBABILITY else [REQUEST_NODE_COUNT]
        for thread in [start_thread(partial(self.send_request, count)) for count in node_counts]:
            thread.result()

    def list_large_calls(self):
        return [call for call in self.history.urgent_calls if call.node_count == REQUEST_NODE_COUNT]


def classify_call(call, executions, periods):
    """A client cannot see the commit, so a node counts apart if its fault began while the call was open."""
    if call.status != "granted":
        return call.status
    missing_nodes = set(call.nodes) - {execution.node for execution in executions}
    failed_nodes = {
        name
        for period in periods
        if period.start_s <= call.answered_at_s and call.sent_at_s <= period.applied_s
        for name in period.names
    }
    return (
        "started" if not missing_nodes else "node_failed" if missing_nodes <= failed_nodes else "not_started"
    )


def list_false_ranks(client, call, executions):
    """Compare the final states with the probes' records. `lost` claims nothing, and `killed` no start."""
    try:
        request = client.wait_for_urgent(call.id, timeout_s=2 * RECOVERY_TIMEOUT_S)
    except NotFoundError:
        return []
    exit_codes = {execution.node: execution.exit_code for execution in executions}
    return [
        (call.id, rank)
        for rank in request.ranks
        if (rank.state == "not_started" and rank.node in exit_codes)
        or (rank.state == "timed_out" and exit_codes.get(rank.node, 0) is not None)
        or (rank.state == "exited" and rank.exit_code == 0 and exit_codes.get(rank.node) != 0)
        or rank.state in ("starting", "running")
    ]


def report_calls(workload, periods):
    """Print the figures and each call that was slow or lacked a rank. Return the misses and false ranks."""
    outcomes, false_ranks = {}, []
    for call in workload.history.urgent_calls:
        executions = workload.evidence.executions_by_owner.get(call.owner, [])
        outcomes[call.id] = outcome = classify_call(call, executions, periods)
        false_ranks += list_false_ranks(workload.client, call, executions)
        if outcome != "started" or call.answered_at_s - call.sent_at_s > DEADLINE_S / 2:
            missing_nodes = sorted(set(call.nodes) - {execution.node for execution in executions})
            print(
                f"{outcome}: {call.id} sent at {call.sent_at_s:.2f}, {len(executions)} of {call.node_count} "
                f"started, {missing_nodes=}, answered after {call.answered_at_s - call.sent_at_s:.2f} s, "
                f"finally {call.final_status}, reason={call.reason!r}\n"
                f"    during {format_overlapping_faults(call, periods)}"
            )
    burst_calls = [call for call in workload.history.urgent_calls if call.node_count < REQUEST_NODE_COUNT]
    for name, calls in (("large", workload.list_large_calls()), ("burst", burst_calls)):
        print(f"RESULT {name}: {dict(Counter(outcomes[call.id] for call in calls))}; {format_grants(calls)}")
    duration_s = max(period.end_s for period in periods) - periods[0].start_s
    mean_count = sum(period.end_s - period.applied_s for period in periods) / duration_s
    print(f"RESULT faults: {len(periods)} in {duration_s:.0f} s, {mean_count:.1f} at a time; {false_ranks=}")
    return [id for id, outcome in outcomes.items() if outcome not in ("started", "node_failed")], false_ranks


@pytest.fixture
def file_systems(tmp_path):
    with (
        mount_slow_file_system(tmp_path / "store") as store,
        mount_slow_file_system(tmp_path / "program") as program,
    ):
        yield {"store_file_system": store, "program_file_system": program}


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
@pytest.mark.timeout(3600)
@pytest.mark.cores(8)
@pytest.mark.parametrize("cluster_index", range(CLUSTER_COUNT))
def test_requests_start_under_faults_without_rest(
    file_systems, start_routed_cluster, tmp_path, cluster_index
):
    print(f"FAULT_SEED={SEED}")
    cluster = start_routed_cluster(NODE_COUNT, 2, timeouts=TIMEOUTS, policy={"history_record_count": 100_000})
    save_old_disks(cluster)
    sequences = [
        FaultSequence(
            [fault for fault in FAULTS + GRAY_FAULTS if fault[0].startswith(prefixes)],
            FAULT_DURATION_RANGE_S,
            rest_range_s=(0.0, 0.0),
            waits_for_store="store" in prefixes,
            create_fault=partial(create_gray_fault, **file_systems),
        )
        for prefixes in TARGET_PREFIXES
    ]
    program_path = file_systems["program_file_system"].backing_directory / "perl"
    with SharedProgramWorkload(cluster.client_config_path, tmp_path / "evidence", program_path) as workload:
        periods = run_load(
            cluster,
            workload,
            sequences,
            [workload.send_large_request, workload.send_request_or_burst],
            SEED + cluster_index,
            lambda: len(workload.list_large_calls()) >= math.ceil(REQUEST_COUNT / CLUSTER_COUNT),
        )
        verdict = workload.finish()
        missed_ids, false_ranks = report_calls(workload, periods)
    print(f"RESULT gate: {verdict.format_summary()}")
    assert verdict.is_passed, verdict.format_summary()
    assert false_ranks == []
    assert missed_ids == []
