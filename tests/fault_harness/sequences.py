"""Requests on a busy cluster under concurrent sequences of faults."""

import math
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.history import Interruption, PilotOutage
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import compute_pilot_sizes
from tests.cluster.test_faults import wait_for_store_members
from tests.fault_harness.faults import RECOVERY_TIMEOUT_S, create_fault, select_processes

NODE_OUTAGE_KINDS = ("kill", "stop", "isolate", "drop_inbound", "drop_outbound", "reset_connections")


@dataclass
class FaultSequence:
    """One of `faults` after another, in a random order. Each occurs at least once."""

    faults: list[tuple[str, str]]
    duration_range_s: tuple[float, float]
    rest_range_s: tuple[float, float]
    waits_for_store: bool  # Before each fault, until all members serve.
    create_fault: Callable = create_fault


@dataclass
class FaultPeriod:
    target: str
    kind: str
    names: list[str]
    start_s: float
    applied_s: float = math.inf  # The fault has begun between `start_s` and this time.
    end_s: float = math.inf


def run_load(cluster, workload, sequences, requesters, seed, has_enough_requests):
    """Call each of `requesters` repeatedly with a random generator, and return the faults' periods."""
    for index, size in enumerate(compute_pilot_sizes(len(cluster.list_hosts("node")), 4)):
        workload.start_pilot(f"pilot{index}", size)
    workload.wait_until_busy(RECOVERY_TIMEOUT_S, slot_fraction=0.8)
    periods, is_finished, seeds = [], threading.Event(), random.Random(seed)
    expected_faults = {fault for sequence in sequences for fault in sequence.faults}

    def send_requests(send_request, generator):
        """A rank on a silent node keeps only that node, so the next request need not wait for it."""
        while not is_finished.wait(generator.uniform(0.2, 0.6)):  # The pilots regrow meanwhile.
            send_request(generator)

    def inject_faults(sequence, generator):
        while True:
            for fault in generator.sample(sequence.faults, len(sequence.faults)):
                if is_finished.is_set():
                    return
                _inject_fault(cluster, workload, sequence, fault, generator, periods)
                time.sleep(generator.uniform(*sequence.rest_range_s))

    def is_complete():
        ended_faults = {(period.target, period.kind) for period in periods if period.end_s < math.inf}
        return ended_faults == expected_faults and has_enough_requests()

    functions = [partial(inject_faults, sequence) for sequence in sequences]
    functions += [partial(send_requests, requester) for requester in requesters]
    threads = [start_thread(partial(function, random.Random(seeds.random()))) for function in functions]
    try:
        while not (is_complete() or any(thread.done() for thread in threads)):
            time.sleep(0.1)
    finally:
        is_finished.set()
        for thread in threads:
            thread.result()
    return periods


def _inject_fault(cluster, workload, sequence, fault, generator, periods):
    (target, kind), history = fault, workload.history
    duration_s = generator.uniform(*sequence.duration_range_s)
    if sequence.waits_for_store:
        wait_for_store_members(cluster)
    processes = select_processes(cluster, target, random.Random(generator.random()))
    names, start_s = [process.name for process in processes], read_clock_s()
    outage = PilotOutage(list_affected_pilots(cluster, target, kind, processes), start_s)
    history.pilot_outages.append(outage)
    node_outage = Interruption(frozenset(names), start_s)
    if target == "nodes" and kind in NODE_OUTAGE_KINDS:
        history.node_outages.append(node_outage)
    if target == "nodes" and kind in ("empty_disk", "swap_disks"):
        history.disk_losses += [(name, start_s) for name in names]
    print(f"{start_s:.2f} {target} {kind} {names} {duration_s=:.1f} {len(history.urgent_calls)} calls")
    periods.append(period := FaultPeriod(target, kind, names, start_s))
    with (
        workload.record_interruption(names if target == "nodes" else []),
        sequence.create_fault(cluster, processes, kind),
    ):
        period.applied_s = read_clock_s()
        time.sleep(duration_s)
    outage.end_at_s = node_outage.end_at_s = period.end_s = read_clock_s()


def list_affected_pilots(cluster, target, kind, processes):
    """A pilot's process has the directory of its service host, and outlives only a stop of that daemon."""
    is_affected = target == "pilots" or (target == "service_host" and kind != "stop")
    directories = {process.data_directory for process in processes if is_affected}
    pilots = [process for process in cluster.list_processes(marks_leaders=False) if process.role == "pilot"]
    return frozenset(f"pilot:{pilot.name}" for pilot in pilots if pilot.data_directory in directories)


def format_overlapping_faults(call, periods):
    """Include the faults of the last 2 s. The times are seconds from the call's first send."""
    return "; ".join(
        f"{p.target} {p.kind} {','.join(p.names)} "
        f"{p.start_s - call.sent_at_s:+.2f}..{p.end_s - call.sent_at_s:+.2f}"
        for p in periods
        if p.start_s <= call.answered_at_s and call.sent_at_s - 2.0 <= p.end_s
    )


def format_grants(calls):
    latencies_s = [call.answered_at_s - call.sent_at_s for call in calls if call.status == "granted"]
    percentiles = {p: round(compute_percentile(latencies_s or [math.nan], p), 3) for p in (0.5, 0.99, 1)}
    return f"{len(latencies_s)} of {len(calls)} granted; their latency in seconds: {percentiles}"
