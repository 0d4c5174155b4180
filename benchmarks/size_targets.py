"""The targets for 100,000 nodes on one machine of 32 cores, checked by the gate.

The store, the three replicas with their gateways, the service hosts and the pilots are real. The agents are
models without sockets of their own. The exit code is 0 only if the gate passes and every target is met.
"""

import argparse
import contextlib
import functools
import gc
import math
import os
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from command_line import create_parser, parse_count, run_main
from node_host import ProcessGroup
from scale_requests import SENDER_START_S, Request, create_calls, create_shift, create_storm, send_requests
from scale_run import wait_for_nodes
from scale_shift import LARGE_REQUEST_NODE_COUNT, PHASE_TIMEOUT_S
from scale_workload import POLL_INTERVAL_S, ScaleWorkload
from socketless_agents import read_lags, run_socketless_agents
from socketless_site.shared_links import MODEL_NAME_PREFIX

from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NotFoundError
from nodelease.verify.checker import check_gate
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import compute_percentile, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until

PHASES = ("storm", "tenth", "shift", "failover", "whole", "restart")
HEAD_CORE_COUNT = 8
MAX_HEAD_BUSY_FRACTION, MAX_HEAD_MEMORY_GB = 0.5, 8.0
MAX_GENERATOR_LAG_FRACTION = 0.25  # Of a target. With a larger p99, a miss may be the load generator's.
STORM_INTERVAL_S, TENTH_INTERVAL_S, TENTH_COUNT = 0.5, 10.0, 3
FAILOVER_RATE, FAILOVER_DURATION_S, FAILOVER_DELAY_S = 20.0, 8.0, 2.0
SETTLING_DURATION_S, RESTART_DELAY_S = 3.0, 0.5
REQUERIED_CALL_COUNT = 20  # The latest of each phase.


class Usage(NamedTuple):
    cpu_s: Counter[str]  # By role.
    memory_gb: Counter[str]
    time_s: float


class Phase(NamedTuple):
    title: str
    latencies_s: list[float]
    lag_s: float  # The larger p99 of the senders and of the agents' processes.
    lost_term_count: int
    cores: dict[str, float]  # By role.
    memory_gb: Counter[str]


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=100_000, help="of the whole cluster")
    parser.add_argument("--pilots", type=parse_count, default=300, help="pilots, of uneven size")
    parser.add_argument("--jobs", type=parse_count, default=10_000, help="waiting jobs")
    parser.add_argument("--slots", type=parse_count, default=7, help="tasks on each node")
    parser.add_argument("--task-duration", type=parse_count, default=400, help="mean seconds")
    parser.add_argument("--job-duration", type=parse_count, default=60, help="seconds of a long job")
    parser.add_argument("--rates", type=parse_count, nargs="+", default=[100, 200], help="of the shifts")
    parser.add_argument("--duration", type=parse_count, default=60, help="seconds of each shift")
    parser.add_argument("--count", type=parse_count, default=300, help="requests of the storm")
    parser.add_argument("--deadline", type=parse_count, default=60, help="seconds until an answer is due")
    parser.add_argument("--phases", choices=PHASES, nargs="+", default=PHASES, help="they run in this order")
    parser.add_argument("--agent-processes", type=parse_count, default=12, help="they share the agents")
    parser.add_argument("--logs", type=Path, help="a directory that gets the daemons' logs")
    return parser.parse_args()


def list_family(pid: int) -> list[int]:
    children = []
    with contextlib.suppress(OSError):
        children = [
            int(c) for p in Path(f"/proc/{pid}/task").glob("*/children") for c in p.read_text().split()
        ]
    return [pid, *(descendant for child in children for descendant in list_family(child))]


def read_usage(pids_by_role: dict[str, list[int]]) -> Usage:
    usage, tick_s = Usage(Counter(), Counter(), read_clock_s()), 1 / os.sysconf("SC_CLK_TCK")
    for role, pids in pids_by_role.items():
        for pid in pids:
            with contextlib.suppress(OSError):  # It has exited.
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                usage.cpu_s[role] += (int(fields[11]) + int(fields[12])) * tick_s
                usage.memory_gb[role] += int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e9
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    for fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if fields[0] in names:
            usage.cpu_s.update(idle=(int(fields[4]) + int(fields[5])) * tick_s, steal=int(fields[8]) * tick_s)
    return usage


class Benchmark:
    def __init__(
        self,
        options: argparse.Namespace,
        cluster: LocalCluster,
        workload: ScaleWorkload,
        agents: ProcessGroup,
    ) -> None:
        self.verdicts: list[tuple[bool, str]] = []
        self._options, self._cluster, self._workload, self._agents = options, cluster, workload, agents
        self._client = workload.client
        self._large_node_count = min(LARGE_REQUEST_NODE_COUNT, options.nodes // 10)

    def run_storm(self) -> None:
        requests = create_storm(self._options.count, self._large_node_count, "model", STORM_INTERVAL_S)
        self._check_latency(self._run_phase(f"{self._large_node_count} nodes", requests), 0.99, 0.2)

    def run_tenth(self) -> None:
        node_count = self._options.nodes // 10
        requests = create_storm(TENTH_COUNT, node_count, "model", TENTH_INTERVAL_S * node_count / 10_000 + 1)
        self._check_latency(self._run_phase(f"{node_count} nodes", requests), 1.0, 1.5)

    def run_shift(self) -> None:
        for rate in self._options.rates:
            requests = list(create_shift(rate, self._options.duration, self._large_node_count, 0.0))
            phase = self._run_phase(f"{rate} requests a second", requests)
            self._check_latency(phase, 0.99, 0.25)
            if rate == self._options.rates[0]:
                self._check_head_machine(phase)

    def run_failover(self) -> None:
        leader = next(p for p in self._cluster.list_processes() if p.role == "scheduler" and p.is_leader)
        requests = list(create_shift(FAILOVER_RATE, FAILOVER_DURATION_S, self._large_node_count, 0.0))
        phase = self._run_phase("failover", requests, functools.partial(os.kill, leader.pid, signal.SIGKILL))
        self._check_latency(phase, 1.0, 1.0, expected_lost_term_count=1)
        self._cluster.start_processes([leader.name])

    def run_whole(self) -> None:
        """No request can take the nodes of a job or a loan, so those end first."""
        self._workload.stop_jobs()

        def has_only_pilots() -> bool:
            time.sleep(POLL_INTERVAL_S)
            return not self._client.list_loans() and not self._client.get_status().job_counts.get("running")

        wait_until(has_only_pilots, PHASE_TIMEOUT_S, "the end of all loans")
        requests = [Request(0.0, self._options.nodes - 1, "model", 1.0)]
        self._check_latency(self._run_phase("every node", requests), 1.0, 30.0)

    def run_restart(self) -> None:
        """All replicas and store members are killed. The request is sent while they start again."""
        processes = [p for p in self._cluster.list_processes() if p.role in ("store", "scheduler")]
        names = [process.name for process in processes]

        def has_all_agents() -> bool:
            time.sleep(POLL_INTERVAL_S)
            return not self._client.get_status().node_counts.get("quarantined")

        def restart_processes() -> None:
            for process in processes:
                os.kill(process.pid, signal.SIGKILL)
            list_processes = functools.partial(self._cluster.list_processes, marks_leaders=False)
            wait_until(
                lambda: {p.name for p in list_processes()}.isdisjoint(names), PHASE_TIMEOUT_S, "the exits"
            )
            self._cluster.start_processes(names)

        requests = [Request(FAILOVER_DELAY_S + RESTART_DELAY_S, self._large_node_count, "model", 1.0)]
        phase = self._run_phase("restart", requests, restart_processes)
        self._check_latency(phase, 1.0, 60.0, expected_lost_term_count=1)
        wait_until(has_all_agents, PHASE_TIMEOUT_S, "all agents")

    def end_all_tasks(self) -> None:
        term = self._client.get_status().term
        self._workload.collect_results([], PHASE_TIMEOUT_S)
        is_kept = self._client.get_status().term == term
        self._add_verdict(is_kept, f"all tasks end at once: the term {'is kept' if is_kept else 'has ended'}")

    def run_rest(self) -> None:
        self._run_phase("at rest", [])

    def _list_pids_by_role(self) -> dict[str, list[int]]:
        pids: dict[str, list[int]] = {"agents": self._agents.list_pids()}
        for process in self._cluster.list_processes():
            if process.role == "scheduler" and process.is_leader:
                pids["leader"], pids["its children"] = [process.pid], list_family(process.pid)[1:]
            elif process.role != "agent":
                role = "followers" if process.role == "scheduler" else process.role
                pids.setdefault(role, []).extend(list_family(process.pid))
        return pids

    def _run_phase(
        self, title: str, requests: Sequence[Request], inject_fault: Callable[[], None] | None = None
    ) -> Phase:
        workload, client = self._workload, self._client
        arguments = create_calls(workload, requests, self._options.deadline)
        term, pids = client.get_status().term, self._list_pids_by_role()
        started_at_s, usages = read_clock_s() + SENDER_START_S, []
        timers = [threading.Timer(SENDER_START_S, lambda: usages.append(read_usage(pids)))]
        timers += [threading.Timer(SENDER_START_S + FAILOVER_DELAY_S, inject_fault)] if inject_fault else []
        for timer in timers:
            timer.start()
        print(f"{title}: starting; the leader has pid {pids['leader'][0]}", flush=True)
        calls, sender_lags_s = send_requests(self._cluster.client_config_path, arguments, started_at_s)
        for timer in timers:
            timer.join()
        time.sleep(0.0 if requests else SETTLING_DURATION_S)
        before, after = usages[0], read_usage(pids)
        workload.history.urgent_calls += calls
        time.sleep(SETTLING_DURATION_S)
        for call in calls[-REQUERIED_CALL_COUNT:]:  # Now, because ended jobs displace them from the history.
            with contextlib.suppress(NotFoundError):
                request = client.get_urgent(call.id)
                call.final_status, call.final_state = request.status, request.state
        lags_s = [
            s for at_s, s in read_lags(workload.evidence.directory) if started_at_s <= at_s < after.time_s
        ]
        lag_p99s_s = [compute_percentile(values or [0.0], 0.99) for values in (sender_lags_s, lags_s)]
        cores = {
            role: cpu_s / (after.time_s - before.time_s)
            for role, cpu_s in (after.cpu_s - before.cpu_s).items()
        }
        status = client.get_status()
        phase = Phase(
            title, self._measure_latencies(calls), max(lag_p99s_s), status.term - term, cores, after.memory_gb
        )
        print(
            f"{title}: {len(calls)} requests for {sum(call.node_count for call in calls)} nodes, "
            f"{sum(sum(call.reclaimed_node_counts.values()) for call in calls)} of them reclaimed; "
            f"{status.task_counts.get('running', 0)} running tasks, {status.job_counts.get('queued', 0)} "
            f"waiting jobs\n  cores: {', '.join(f'{role} {count:.2f}' for role, count in cores.items())}\n"
            f"  p99 of the lag: senders {lag_p99s_s[0]:.3f} s, agents {lag_p99s_s[1]:.3f} s",
            flush=True,
        )
        return phase

    def _measure_latencies(self, calls: list[UrgentCall]) -> list[float]:
        """The answer to a large request can precede its last start."""
        evidence, deadline_s = self._workload.evidence, max((c.deadline_at_s for c in calls), default=0.0)
        while True:
            evidence.read_new_records()
            latencies_s = [measure_start_latency(evidence, call) for call in calls]
            is_starting = any(
                s == math.inf and c.status == "granted" for s, c in zip(latencies_s, calls, strict=True)
            )
            if not is_starting or read_clock_s() > deadline_s:
                return latencies_s
            time.sleep(POLL_INTERVAL_S)

    def _check_latency(
        self, phase: Phase, fraction: float, target_s: float, expected_lost_term_count: int = 0
    ) -> None:
        p50_s, p99_s, max_s = (
            compute_percentile(phase.latencies_s or [math.inf], f) for f in (0.5, 0.99, 1.0)
        )
        is_fast = (p99_s if fraction < 1 else max_s) <= target_s
        has_failover = phase.lost_term_count > 0
        text = (
            f"{phase.title}: p50 {p50_s:.3f}, p99 {p99_s:.3f}, max {max_s:.3f} s of {len(phase.latencies_s)}"
        )
        text += (
            f"; leader {phase.cores.get('leader', 0.0):.0%}" if not has_failover else "; the term has ended"
        )
        text += f"; target {'p99' if fraction < 1 else 'max'} {target_s:g} s"
        if not is_fast and phase.lag_s > MAX_GENERATOR_LAG_FRACTION * target_s:
            text += f" (the load generator lagged by {phase.lag_s:.2f} s)"
        self._add_verdict(is_fast and has_failover <= expected_lost_term_count, text)

    def _check_head_machine(self, phase: Phase) -> None:
        """It has the leader, its child processes and one of the three store members."""
        core_count, memory_gb = (
            values.get("leader", 0.0) + values.get("its children", 0.0) + values.get("store", 0.0) / 3
            for values in (phase.cores, phase.memory_gb)
        )
        busy_fraction = core_count / HEAD_CORE_COUNT
        self._add_verdict(
            busy_fraction <= MAX_HEAD_BUSY_FRACTION and memory_gb <= MAX_HEAD_MEMORY_GB,
            f"the leader's machine without the agents' TLS: {busy_fraction:.0%} of {HEAD_CORE_COUNT} cores, "
            f"{memory_gb:.1f} GB; target {MAX_HEAD_BUSY_FRACTION:.0%}, {MAX_HEAD_MEMORY_GB:g} GB",
        )

    def _add_verdict(self, is_met: bool, text: str) -> None:
        self.verdicts.append((is_met, f"{'met' if is_met else 'MISSED'}: {text}"))
        print(f"  {self.verdicts[-1][1]}", flush=True)


def start_site(
    options: argparse.Namespace, stack: contextlib.ExitStack
) -> tuple[LocalCluster, ScaleWorkload, ProcessGroup]:
    os.environ["PYTHONPATH"] = str(Path(__file__).with_name("socketless_site"))
    cluster, directory = stack.enter_context(start_temporary_cluster(1, options.slots))
    if options.logs:
        stack.callback(shutil.copytree, cluster.state_directory / "logs", options.logs, dirs_exist_ok=True)
    names = [f"{MODEL_NAME_PREFIX}{index:06}" for index in range(options.nodes - 1)]
    real_names = [daemon.name for daemon in cluster.read_topology().list_daemons("node")]
    workload = stack.enter_context(
        ScaleWorkload(options, cluster.client_config_path, directory, real_names + names)
    )
    process_count = min(options.agent_processes, len(names))
    targets = {
        f"models{index}": functools.partial(
            run_socketless_agents,
            cluster.site_config_path,
            names[index::process_count],
            options.slots,
            directory,
            len(names),
        )
        for index in range(process_count)
    }
    return cluster, workload, stack.enter_context(contextlib.closing(ProcessGroup(targets, "spawn")))


def main() -> bool:
    options, started_at_s = parse_options(), read_clock_s()
    gc.disable()  # The history only grows.
    with contextlib.ExitStack() as stack:
        cluster, workload, agents = start_site(options, stack)
        wait_for_nodes(workload.client, options.nodes)
        print(f"{options.nodes} nodes are free after {read_clock_s() - started_at_s:.0f} s", flush=True)
        workload.start_load([], PHASE_TIMEOUT_S)
        print(f"{options.pilots} pilots are busy after {read_clock_s() - started_at_s:.0f} s", flush=True)
        benchmark = Benchmark(options, cluster, workload, agents)
        for name in ("rest", *(name for name in PHASES if name in options.phases)):
            getattr(benchmark, f"run_{name}")()
        print(f"the phases have ended after {read_clock_s() - started_at_s:.0f} s", flush=True)
        benchmark.end_all_tasks()
        workload.evidence.read_new_records()
        workload.add_loans_to_history()
        verdict = check_gate(workload.evidence, workload.history)
    print(*(text for _, text in benchmark.verdicts), f"gate: {verdict.format_summary()}", sep="\n")
    return verdict.is_passed and all(is_met for is_met, _ in benchmark.verdicts)


if __name__ == "__main__":
    run_main(main)
