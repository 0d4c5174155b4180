"""Bursts of urgent requests from one user, and a rate above the leader's capacity, beside a quiet user.

burst:    --size requests for 1 to 8 nodes at the same moment, from one new client. A quiet user sends two
          requests a second for 1 to --request-nodes nodes all the while.
failover: the same, and the leader's replica, its child processes and its store member stop within the burst.
overload: --size callers in a closed loop measure the peak rate. Then requests arrive at --factor times that
          rate, whether or not the earlier ones are answered. Use it with --model-agents.
"""

import argparse
import asyncio
import collections
import contextlib
import gc
import itertools
import math
import multiprocessing
import os
import random
import signal
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from busy_cluster import COMMAND_DURATION_S, create_cluster_parser, print_verdict, run_benchmark
from c_programs import use_static_probe
from command_line import parse_count
from figures import Samples, format_distribution, publish_samples
from node_host import ProcessGroup, create_model_targets
from scale import assign_addresses
from scale_run import wait_for_nodes

from nodelease import AsyncClient, Client
from nodelease.client.config import load_client_config
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.checker import check_gate
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import count_needless_reclaims, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.workload import Workload

SCENARIOS = ("burst", "failover", "overload")
QUIET_USER = "nobody"
QUIET_INTERVAL_S = 0.5
QUIET_COUNT = 4  # Of each burst. The first follows the start of the burst by `QUIET_DELAY_S`.
QUIET_DELAY_S = 0.05
MAX_BURST_REQUEST_NODES = 8
FAULT_DELAYS_S = (0.02, 0.2)  # From the start of the burst.
RECOVERY_TIME_S = 5.0
SENDER_START_S = 0.5
OVERLOAD_SENDER_COUNT = 6
WARM_UP_FRACTION = 0.2  # Of a phase of the overload, which its rate leaves out.
AGENTS_PER_PROCESS = 250
TASK_DURATION_S = 120.0
REQUERIED_CALL_COUNT = 1000  # The history of the leader is bounded.
TIMEOUT_S = 300.0

Request = tuple[UrgentCall, tuple[str, ...]]  # With its command.


class CpuTimes(NamedTuple):
    leader_s: float
    children_s: float  # Of the leader.
    stolen_s: float  # By the host, of all cores.


def send_requests(
    config_path: Path, requests: list[Request], caller_count: int = 0, end_s: float = math.inf
) -> list[UrgentCall]:
    """Send each at its `sent_at_s`, or in a closed loop of `caller_count` callers until `end_s`."""

    async def send_request(client: AsyncClient, call: UrgentCall, command: tuple[str, ...]) -> None:
        call.sent_at_s = read_clock_s()
        answer = await client.request_urgent(
            command,
            id=call.id,
            nodes=call.node_count,
            deadline_s=call.deadline_s,
            walltime_s=60,
            grace_s=0,
            working_directory="/",
        )
        call.answered_at_s, call.status, call.reason = read_clock_s(), answer.status, answer.reason
        call.nodes, call.secured_node_count = answer.nodes, answer.secured_node_count
        call.reclaimed_node_counts = answer.reclaimed_node_counts

    async def run_caller(client: AsyncClient, remaining_requests: Iterator[Request]) -> None:
        while read_clock_s() < end_s and (request := next(remaining_requests, None)):
            await send_request(client, *request)

    async def send_all_requests() -> None:
        async with AsyncClient(config_path) as client, asyncio.TaskGroup() as group:
            await client.get_status()
            remaining_requests = iter(requests)
            for _ in range(caller_count):
                group.create_task(run_caller(client, remaining_requests))
            for call, command in () if caller_count else requests:
                if (delay_s := call.sent_at_s - read_clock_s()) > 0:
                    await asyncio.sleep(delay_s)
                group.create_task(send_request(client, call, command))

    gc.freeze()
    asyncio.run(send_all_requests())
    return [call for call, _ in requests if call.status != "pending"]


def list_children(pid: int) -> list[int]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for path in paths for child in path.read_text().split()]


def read_cpu_times(leader_pid: int) -> CpuTimes:
    def read_process_ticks(pid: int) -> int:
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
    children_ticks = sum(map(read_process_ticks, list_children(leader_pid)))
    ticks = (read_process_ticks(leader_pid), children_ticks, stolen_ticks)
    return CpuTimes(*(count / os.sysconf("SC_CLK_TCK") for count in ticks))


class BurstRun:
    def __init__(
        self,
        cluster: LocalCluster,
        workload: Workload,
        senders: ProcessPoolExecutor,
        options: argparse.Namespace,
    ) -> None:
        self.calls: dict[str, list[UrgentCall]] = collections.defaultdict(list)  # By figure.
        self.lines: list[str] = []  # They count only if the gate passes.
        self.is_overload_handled = True
        self._cluster, self._workload, self._senders, self._options = cluster, workload, senders, options
        self._numbers = itertools.count(1)
        secret, _ = workload.client.create_token(QUIET_USER, "urgent")
        admin_path = cluster.client_config_path
        self._quiet_path = admin_path.with_name("quiet.toml")
        self._quiet_path.write_text(
            admin_path.read_text().replace(load_client_config(admin_path).token, secret)
        )

    def _create_requests(self, times_s: list[float], max_node_count: int) -> list[Request]:
        """The node counts are log-uniform."""
        calls = [
            UrgentCall(
                f"scan{next(self._numbers)}",
                round(max_node_count ** random.random()),
                self._options.deadline,
                time_s,
            )
            for time_s in times_s
        ]
        return [(c, self._workload.evidence.create_command(c.owner, COMMAND_DURATION_S)) for c in calls]

    def _start_quiet_user(self, start_s: float, count: int) -> Future[list[UrgentCall]]:
        times_s = [start_s + QUIET_DELAY_S + index * QUIET_INTERVAL_S for index in range(count)]
        requests = self._create_requests(times_s, self._options.request_nodes)
        return self._senders.submit(send_requests, self._quiet_path, requests)

    def _collect_calls(self, name: str, *senders: Future[list[UrgentCall]]) -> list[UrgentCall]:
        calls = [call for sender in senders for call in sender.result()]
        self.calls[name] += calls
        self._workload.history.urgent_calls += calls
        return calls

    def _find_leader_pid(self, role: str = "scheduler") -> int:
        name = self._workload.client.get_status().leader.replace("scheduler", role)
        return next(each.pid for each in self._cluster.list_processes() if each.name == name and each.pid)

    @contextlib.contextmanager
    def _measure_cpu_times(self, name: str) -> Iterator[None]:
        term, pid = self._workload.client.get_status().term, self._find_leader_pid()
        before, started_at_s = read_cpu_times(pid), read_clock_s()
        yield
        if self._workload.client.get_status().term != term:
            self.lines.append(f"{name}: the leader lost its term")
            return
        used = CpuTimes(*(after - start for after, start in zip(read_cpu_times(pid), before, strict=True)))
        count, elapsed_s = len(self.calls[name]), read_clock_s() - started_at_s
        self.lines.append(
            f"{name}: CPU for each request: leader {1000 * used.leader_s / count:.2f} ms, its children "
            f"{1000 * used.children_s / count:.2f} ms; leader {used.leader_s / elapsed_s:.0%} busy; "
            f"{used.stolen_s / elapsed_s:.2f} cores stolen"
        )

    def run_bursts(self, name: str) -> None:
        options, path = self._options, self._cluster.client_config_path
        has_fault = name == "failover"
        with contextlib.nullcontext() if has_fault else self._measure_cpu_times(name):
            for _ in range(options.count):
                self._workload.wait_until_busy(TIMEOUT_S)
                pid = self._find_leader_pid()
                stopped_pids = [pid, *list_children(pid), self._find_leader_pid("store")] if has_fault else []
                start_s = read_clock_s() + SENDER_START_S
                max_node_count = min(MAX_BURST_REQUEST_NODES, options.request_nodes)
                requests = self._create_requests([start_s] * options.size, max_node_count)
                burst = self._senders.submit(send_requests, path, requests)
                quiet = self._start_quiet_user(start_s, QUIET_COUNT)
                time.sleep(max(0.0, start_s + random.uniform(*FAULT_DELAYS_S) - read_clock_s()))
                with contextlib.ExitStack() as stack:
                    for pid in stopped_pids:
                        os.kill(pid, signal.SIGSTOP)
                        stack.callback(os.kill, pid, signal.SIGCONT)
                    self._collect_calls(name, burst)
                    self._collect_calls(f"{name}, quiet user", quiet)
                time.sleep(RECOVERY_TIME_S if has_fault else 0.0)
        self._describe_steps(name)

    def _describe_steps(self, name: str) -> None:
        """From the scheduler's timelines of the granted requests."""
        calls = [call for call in self.calls[name] if call.status == "granted"][-REQUERIED_CALL_COUNT:]
        times_s = collections.defaultdict(list)
        for call in calls:
            for step, time_s in self._workload.client.get_urgent(call.id).timeline.items():
                times_s[step].append(time_s)
        steps = (f"{step} {statistics.median(each):.2f}/{max(each):.2f}" for step, each in times_s.items())
        self.lines.append(f"{name}, p50/max s until: {', '.join(steps)}")

    def run_overload(self) -> None:
        peak_rate = self._run_phase("peak", 0.0)
        granted_rate = self._run_phase("overload", self._options.factor * peak_rate)
        calls = self.calls["overload"]
        refusals = [call for call in calls if call.status == "refused"]
        killing_count = sum(bool(c.reclaimed_node_counts) for c in calls if c.status != "granted")
        self.lines.append(
            f"overload: {granted_rate / peak_rate:.0%} of the peak rate is granted; {killing_count} other "
            "requests took nodes from pilots"
        )
        if refusals:
            delays_s = [call.answered_at_s - call.sent_at_s for call in refusals]
            self.lines.append(f"overload, until a refusal: {format_distribution(delays_s)}")
        self.is_overload_handled = not killing_count and all(c.status != "unavailable" for c in calls)

    def _run_phase(self, name: str, rate: float) -> float:
        """Return the granted requests a second. A `rate` of 0 selects the closed loop."""
        options, path = self._options, self._cluster.client_config_path
        self._workload.wait_until_busy(TIMEOUT_S)
        sender_count, duration_s = OVERLOAD_SENDER_COUNT if rate else 1, options.duration
        count = math.ceil(duration_s * (rate or 10 * options.size))
        requests = self._create_requests(
            sorted(random.uniform(0, duration_s) for _ in range(count)), options.request_nodes
        )
        start_s = read_clock_s() + SENDER_START_S
        for call, _ in requests:
            call.sent_at_s += start_s
        loop = () if rate else (options.size, start_s + duration_s)
        with self._measure_cpu_times(name):
            senders = [
                self._senders.submit(send_requests, path, requests[index::sender_count], *loop)
                for index in range(sender_count)
            ]
            quiet = self._start_quiet_user(start_s, math.ceil(duration_s / QUIET_INTERVAL_S))
            calls = self._collect_calls(name, *senders) + self._collect_calls(f"{name}, quiet user", quiet)
        first_s, last_s = start_s + WARM_UP_FRACTION * duration_s, start_s + duration_s
        sent_rate = sum(first_s <= call.sent_at_s < last_s for call in calls) / (last_s - first_s)
        granted_count = sum(c.status == "granted" and first_s <= c.answered_at_s < last_s for c in calls)
        granted_rate = max(granted_count, 1) / (last_s - first_s)
        self.lines.append(f"{name}: {sent_rate:.0f} sent and {granted_rate:.0f} granted a second")
        return granted_rate


@contextlib.contextmanager
def start_site(options: argparse.Namespace) -> Iterator[tuple[LocalCluster, Workload]]:
    names = [f"model{index:05}" for index in range(1, options.nodes)] if options.model_agents else []
    with contextlib.ExitStack() as stack:
        cluster, directory = stack.enter_context(
            start_temporary_cluster(options.nodes - len(names), options.slots, external_agent_names=names)
        )
        path = cluster.client_config_path
        if names:
            addresses = assign_addresses(cluster, names)
            targets = create_model_targets(
                cluster.site_config_path, addresses, options.slots, directory, AGENTS_PER_PROCESS
            )
            stack.callback(ProcessGroup(targets, "spawn").close)
            wait_for_nodes(stack.enter_context(Client(path)), options.nodes)
        workload = stack.enter_context(
            Workload(path, directory, task_duration_s=TASK_DURATION_S, estimate_s=TASK_DURATION_S)
        )
        if options.static:
            use_static_probe(workload.evidence)
        for each in (directory.parent, *directory.parent.rglob("*")):  # The quiet user's probes write there.
            each.chmod(0o777)
        path.parents[1].chmod(0o755)
        workload.fill_cluster(options.pilots, TIMEOUT_S)
        yield cluster, workload


def measure_bursts(options: argparse.Namespace) -> bool:
    """Print the figures. Return whether all requests were granted, but those that the overload refused."""
    gc.disable()  # The history only grows.
    sender_count = OVERLOAD_SENDER_COUNT + 1
    with (
        ProcessPoolExecutor(sender_count, multiprocessing.get_context("spawn")) as senders,
        start_site(options) as (cluster, workload),
    ):
        list(senders.map(time.sleep, [SENDER_START_S] * sender_count))  # Starts them.
        run = BurstRun(cluster, workload, senders, options)
        for scenario in options.scenario or SCENARIOS[:2]:
            if scenario == "overload":
                run.run_overload()
            else:
                run.run_bursts(scenario)
        calls = [call for name, each in run.calls.items() if "quiet" not in name for call in each]
        calls.sort(key=lambda call: call.answered_at_s)
        workload.collect_results(calls[-REQUERIED_CALL_COUNT:], TIMEOUT_S)
        verdict = check_gate(workload.evidence, workload.history)
    print_verdict(options, verdict)
    print(f"{options.nodes - 1 if options.model_agents else 0} of the agents are models")
    samples: Samples = {}
    for name, calls in run.calls.items():
        statuses = collections.Counter(call.status for call in calls)
        if statuses.keys() != {"granted"}:
            last_reason = next(call.reason for call in reversed(calls) if call.status != "granted")
            print(f"{name}: {dict(statuses)}; the last reason: {last_reason}")
        if measured_calls := [call for call in calls if name != "overload" or call.status == "granted"]:
            samples[name] = [measure_start_latency(workload.evidence, call) for call in measured_calls]
    publish_samples(samples, options.samples)
    print(*run.lines, sep="\n")
    print(f"nodes emptied for nobody: {count_needless_reclaims(workload.evidence, workload.history)}")
    return run.is_overload_handled and all(map(math.isfinite, itertools.chain(*samples.values())))


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.set_defaults(request_nodes=56)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: burst and failover")
    parser.add_argument("--size", type=parse_count, default=100, help="requests of a burst")
    parser.add_argument("--count", type=parse_count, default=5, help="bursts of each scenario")
    parser.add_argument("--deadline", type=parse_count, default=5, help="seconds")
    parser.add_argument("--factor", type=parse_count, default=10, help="the overload's rate over the peak")
    parser.add_argument("--duration", type=parse_count, default=15, help="seconds of each overload phase")
    parser.add_argument("--model-agents", action="store_true", help="all agents but one")
    parser.add_argument("--static", action="store_true", help="as in storm.py; only for real agents")
    run_benchmark(measure_bursts, parser)
