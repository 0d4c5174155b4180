"""The phases of the scale benchmark, on a cluster that is already running. It uses only the HTTP API."""

import argparse
import contextlib
import random
import ssl
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from prometheus_client.parser import text_string_to_metric_families

from nodelease import Client, WaitTimeoutError
from nodelease.client.config import load_client_config
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.verify.history import UrgentCall
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import Workload, compute_pilot_sizes

PHASE_TIMEOUT_S = 300.0
HOLD_S = 0.2  # The duration of the urgent command.
FAULT_REQUEST_INTERVAL_S = 1.0
FAULT_END_TIMEOUT_S = 3.0  # A request with a rank that is cut off stays open until its walltime.
STATUS_INTERVAL_S = 0.5


class Usage(NamedTuple):
    core_fraction: float
    resident_mib: float
    cpu_s: float


def read_leader_metrics(config_path: Path) -> dict[str, float]:
    config = load_client_config(config_path)
    context = ssl.create_default_context(cafile=config.ca_file)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    opener.addheaders = [("Authorization", f"Bearer {config.token}")]
    for endpoint in config.endpoints:
        with opener.open(f"{endpoint}/metrics", timeout=PHASE_TIMEOUT_S) as response:
            families = text_string_to_metric_families(response.read().decode())
        metrics = {sample.name: sample.value for family in families for sample in family.samples}
        if metrics["nodelease_is_leader"]:
            return metrics
    raise UnavailableError(f"none of {config.endpoints} is the leader")


def wait_for_nodes(client: Client, node_count: int) -> float:
    """Return the seconds from the registration of the first nodes until `node_count` are free."""

    def count_free_nodes() -> int:
        time.sleep(STATUS_INTERVAL_S)
        return client.get_status().node_counts.get("free", 0)

    wait_until(lambda: count_free_nodes() > 1, PHASE_TIMEOUT_S, "the first nodes")
    started_at_s = read_clock_s() - STATUS_INTERVAL_S
    wait_until(lambda: count_free_nodes() >= node_count, PHASE_TIMEOUT_S, f"{node_count} free nodes")
    return read_clock_s() - started_at_s


class ScaleRun:
    def __init__(self, config_path: Path, workload: Workload, options: argparse.Namespace) -> None:
        self.usages: dict[str, Usage] = {}  # Of the leader, by phase.
        self.workload = workload
        self._config_path, self._client, self._options = config_path, workload.client, options

    @contextlib.contextmanager
    def measure_phase(self, title: str) -> Iterator[None]:
        term = self._client.get_status().term
        before, started_at_s = read_leader_metrics(self._config_path), read_clock_s()
        yield
        after, elapsed_s = read_leader_metrics(self._config_path), read_clock_s() - started_at_s
        if self._client.get_status().term != term:
            raise NodeleaseError(f"the leader of {term=} was deposed without a fault, in phase {title!r}")
        cpu_s = after["process_cpu_seconds_total"] - before["process_cpu_seconds_total"]
        resident_mib = after["process_resident_memory_bytes"] / 2**20
        usage = self.usages[title] = Usage(cpu_s / elapsed_s, resident_mib, cpu_s)
        print(
            f"{title}: {elapsed_s:.1f} s; leader {usage.core_fraction:.1%} of a core, "
            f"{usage.resident_mib:.0f} MiB",
            flush=True,
        )

    def fill_cluster(self) -> None:
        """Give each pilot a random sample of the nodes, so that each has real and model agents."""
        names = list(self.workload.evidence.executions_by_node)
        random.shuffle(names)
        self._client.drain_nodes(names)
        for index, size in enumerate(compute_pilot_sizes(len(names), self._options.pilots)):
            self._client.resume_nodes([names.pop() for _ in range(size)])
            self.workload.start_pilot(f"pilot{index + 1:03d}", size)
        self.workload.wait_until_busy(PHASE_TIMEOUT_S)

    def send_requests(self) -> list[UrgentCall]:
        """Send each request when the pilots have their nodes again."""
        calls = []
        for _ in range(self._options.count):
            calls.append(call := self._send_request())
            if call.status == "granted":
                self._client.wait_for_urgent(call.id, timeout_s=PHASE_TIMEOUT_S)
            self.workload.wait_until_busy(PHASE_TIMEOUT_S, slot_fraction=self._get_busy_fraction())
        return calls

    def send_requests_under_faults(self, duration_s: float) -> list[UrgentCall]:
        """Also print each change of the leader, of the quarantined nodes and of the pilots' processes."""
        started_at_s, is_ended, calls = read_clock_s(), threading.Event(), []
        print(f"faults: requests for {duration_s:g} s from now", flush=True)
        observer = start_thread(lambda: self._print_changes(started_at_s, is_ended))
        while read_clock_s() < started_at_s + duration_s:
            calls.append(call := self._send_request())
            if call.status != "granted" or call.answered_at_s > call.sent_at_s + 1:
                print(
                    f"  {call.sent_at_s - started_at_s:6.1f} s: {call.id} is {call.status} after "
                    f"{call.answered_at_s - call.sent_at_s:.2f} s {call.reason or ''}",
                    flush=True,
                )
            if call.status == "granted":
                with contextlib.suppress(WaitTimeoutError, UnavailableError):
                    self._client.wait_for_urgent(call.id, timeout_s=FAULT_END_TIMEOUT_S)
            time.sleep(FAULT_REQUEST_INTERVAL_S)
        is_ended.set()
        observer.result()
        return calls

    def _get_busy_fraction(self) -> float:
        """All but 2% of the slots of one request's nodes."""
        return 1 - 0.02 * self._options.request_nodes / self._options.nodes

    def _send_request(self) -> UrgentCall:
        options = self._options
        return self.workload.request_urgent(
            options.request_nodes,
            deadline_s=options.deadline,
            duration_s=HOLD_S,
            labels={"agent": options.request_agents},
        )

    def _print_changes(self, started_at_s: float, is_ended: threading.Event) -> None:
        previous = None
        with Client(self._config_path, timeout_s=PHASE_TIMEOUT_S) as client:
            while not is_ended.wait(STATUS_INTERVAL_S):
                status, pilots = client.get_status(), client.list_pilots()
                state = (
                    f"{status.leader} leads term {status.term}; "
                    f"{status.node_counts.get('quarantined', 0)} nodes are quarantined; "
                    f"{sum(pilot.endpoint is not None for pilot in pilots)} pilots are connected, "
                    f"{sum(pilot.incarnation - 1 for pilot in pilots)} were restarted"
                )
                if state != previous:
                    print(f"  {read_clock_s() - started_at_s:6.1f} s: {state}\n", end="", flush=True)
                previous = state
