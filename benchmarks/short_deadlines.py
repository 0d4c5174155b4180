"""Requests for 30% of the nodes with a 5 s deadline, on separate machines, under faults that outlast it.

Two beamlines send the requests. The victims are the heavy storm's, and on a fifth of the nodes an exit takes
1.2 to 2.4 s more. One head machine and a tenth of the compute machines fail at once, for 7 s each. So every
request is feasible: the store has a quorum, and the two latest faults leave nodes for both beamlines.

Run `users` on the client's machine, and then `machine` on each head and each compute machine. `machine` needs
root, nftables and libfuse, and sets the wall clock, so run it only on machines that exist for it.
"""

import argparse
import contextlib
import functools
import gc
import itertools
import math
import random
import sys
import time
from collections import Counter
from pathlib import Path

from command_line import create_parser, parse_count, run_main
from evidence_stream import Forwarder, check_remote_attempts, run_collector, wait_for_last_records
from figures import format_distribution
from heavy_workload import HeavyWorkload
from node_host import ProcessGroup

from nodelease.daemon import run_daemon
from nodelease.local.leaders import read_scheduler_status
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.checker import check_gate
from nodelease.verify.evidence import Evidence, Variant
from nodelease.verify.history import Interruption, UrgentCall
from nodelease.verify.metrics import measure_start_latency
from nodelease.verify.waiting import start_thread, wait_until

sys.path.append(str(Path(__file__).absolute().parents[1]))  # The machines and faults are those of the tests.

from tests.fault_harness.machines.clocks import serve_time
from tests.fault_harness.machines.machine import Machine, set_partition
from tests.fault_harness.machines.schedule import PARTITIONS, PlannedFault
from tests.fault_harness.machines.site import Site, SiteFiles
from tests.slow_file_system import mount_slow_file_system

DEADLINE_S, FAULT_S, SLOW_EXIT_S = 5.0, 7.0, 1.2
REQUEST_FRACTION, FAULTY_FRACTION, REQUESTER_COUNT = 0.3, 0.1, 2
SLOW_NODE_PATTERN = "*[27]"
HEAD_PAUSE_RANGE_S = (3.0, 5.0)  # A store member restarts meanwhile.
REJOIN_S = 6.0  # More after a store member's partition, because TCP's retransmissions have backed off.
COMPUTE_PAUSE_RANGE_S = (1.0, 3.0)
MIN_REQUEST_PAUSE_S = 0.2
STARTUP_TIMEOUT_S, RECOVERY_S = 600.0, 10.0
COLLECTOR_PORT = 7030
MACHINE_FAULTS = ("kill", "stop", *PARTITIONS)
STORE_PARTITIONS = (*PARTITIONS, "cut_from_all", "cut_from_heads")
# A partition cuts the whole machine: its store member, its scheduler and its pilots.
HEAD_FAULTS = [
    *itertools.product(("scheduler_leader", "store_leader"), (*MACHINE_FAULTS, "cut_from_all")),
    *itertools.product(("scheduler_leader",), ("cut_from_nodes", "cut_from_heads", "cut_from_client")),
    *itertools.product(("service_host",), ("kill", "stop", "cut_from_nodes")),
    *itertools.product(("store_scheduler_service",), ("kill", "stop")),
]
COMPUTE_FAULTS = [("nodes", kind) for kind in MACHINE_FAULTS]


def plan_faults(site: Site, first_time: float) -> list[PlannedFault]:
    """Return two concurrent sequences, of the heads and of the compute machines, in Unix time."""
    generator, faults = random.Random(site.seed), []
    for choices, hosts, host_count, pause_range_s in (
        (HEAD_FAULTS, site.head_hosts, 1, HEAD_PAUSE_RANGE_S),
        (COMPUTE_FAULTS, site.compute_hosts, round(FAULTY_FRACTION * site.node_count), COMPUTE_PAUSE_RANGE_S),
    ):
        start_time, pending = first_time, []
        while start_time < first_time + site.fault_duration_s:
            pending = pending or generator.sample(choices, len(choices))
            target, kind = pending.pop()
            targets = hosts if target.endswith("leader") else generator.sample(hosts, host_count)
            faults.append(PlannedFault(target, kind, targets, start_time, start_time + FAULT_S))
            start_time += FAULT_S + generator.uniform(*pause_range_s)
            start_time += REJOIN_S if target != "nodes" and kind in STORE_PARTITIONS else 0
    return faults


class SlowNodeWorkload(HeavyWorkload):
    """On a slow node, a task's exit waits for the close of descriptor 9."""

    def _create_task_command(self, owner: str, duration_s: float, variant: Variant) -> tuple[str, ...]:
        script = f'case $NODELEASE_NODE in {SLOW_NODE_PATTERN}) exec 9>>"$0";; esac; exec "$@"'
        slow_path = self.evidence.directory.with_name("slow") / "file"
        return ("sh", "-c", script, str(slow_path), *super()._create_task_command(owner, duration_s, variant))


def run_machine(files: SiteFiles, options: argparse.Namespace) -> bool:
    site, directory = files.install_site(), options.local_directory
    with contextlib.ExitStack() as stack:
        if names := [daemon.name for daemon in site.list_daemons(options.host) if daemon.kind == "node"]:
            evidence, address = (
                Evidence(directory / "evidence", names),
                f"{site.client_host}:{COLLECTOR_PORT}",
            )
            targets = {"forwarder": lambda: run_daemon(Forwarder(evidence, names, address).run)}
            stack.callback(ProcessGroup(targets, "fork").close)
            stack.enter_context(mount_slow_file_system(directory / "slow", flush_delay_s=SLOW_EXIT_S))
        Machine(files, options.host, options.data_directory, plan_faults).run()
    return True


def send_requests(workload: HeavyWorkload, site: Site, count: int, start_s: float) -> None:
    """Spread `count` requests over the faults' duration, each at a random time in its share of it."""
    interval_s = site.fault_duration_s / count
    for index in range(count):
        send_at_s = start_s + (index + random.uniform(0, 0.5)) * interval_s
        time.sleep(max(send_at_s - read_clock_s(), MIN_REQUEST_PAUSE_S))
        node_count = round(REQUEST_FRACTION * site.node_count)
        call = workload.request_urgent(node_count, deadline_s=DEADLINE_S, grace_s=None, duration_s=0.05)
        if call.status != "granted":
            print(f"at {time.time():.2f}: {call}", flush=True)


def list_faults(call: UrgentCall, faults: list[PlannedFault]) -> list[PlannedFault]:
    return [f for f in faults if f.start_time <= call.answered_at_s and call.sent_at_s <= f.end_time]


def print_figures(workload: HeavyWorkload, faults: list[PlannedFault]) -> bool:
    """Return whether every request was granted, and no rank was lost to a fault from before its request."""
    evidence, history = workload.evidence, workload.history
    calls = history.urgent_calls
    granted_calls = [call for call in calls if call.status == "granted"]
    print(f"granted: {len(granted_calls)} of {len(calls)} requests for {calls[0].node_count} nodes")
    counts: Counter[str] = Counter()
    answers_s: dict[str, list[float]] = {}
    for call in calls:
        call_faults = list_faults(call, faults)
        names = [f"{f.target} {f.kind}" for f in call_faults if f.target != "nodes"] or ["no head fault"]
        answer_s = call.answered_at_s - call.sent_at_s if call.status == "granted" else math.inf
        for name in (*names, "all requests"):
            answers_s.setdefault(name, []).append(answer_s)
        counts["requests under a fault"] += bool(call_faults)
        counts["requests under both kinds"] += len({fault.target == "nodes" for fault in call_faults}) == 2
        counts["requests with a slow node"] += any(Path(node).match(SLOW_NODE_PATTERN) for node in call.nodes)
        started_nodes = {rank.node for rank in evidence.executions_by_owner.get(call.owner, [])}
        for node in set(call.nodes) - started_nodes if call.status == "granted" else ():
            is_earlier = any(
                node in each.nodes and each.start_at_s < call.sent_at_s < each.end_at_s
                for each in history.interruptions
            )
            counts[f"ranks lost to a fault from {'before' if is_earlier else 'after'} the send"] += 1
    killed_tasks = [each for each in evidence.executions if each.is_task and each.ended_at_s is None]
    counts["killed attempts"] = len(killed_tasks)
    counts["killed attempts that had touched all of their memory"] = sum(t.is_loaded for t in killed_tasks)
    print(*(f"{name}: {count}" for name, count in counts.items()), sep="\n")
    for name, values_s in sorted(answers_s.items()):
        print(f"answer, {name}: {format_distribution(values_s)}")
    print(f"start latency: {format_distribution([measure_start_latency(evidence, call) for call in calls])}")
    return len(granted_calls) == len(calls) and not counts["ranks lost to a fault from before the send"]


def run_users(files: SiteFiles, options: argparse.Namespace) -> bool:
    gc.disable()  # The history only grows, and a collection would count as a request's latency.
    hosts, directory, first_time = options.compute_hosts, options.local_directory / "evidence", 0.0
    duration_s = options.count * options.interval
    site = Site(options.host, options.heads, hosts, "short_deadlines", options.seed, duration_s, len(hosts))
    files.create_site(site, policy={"history_record_count": 100_000})
    set_partition()
    start_thread(lambda: serve_time(site.client_host, lambda: first_time))

    def is_ready() -> bool:
        status = read_scheduler_status(files.state.client_config_path)
        return bool(
            status and status.node_counts.get("free") == len(hosts) and status.service_host_count == 3
        )

    wait_until(is_ready, STARTUP_TIMEOUT_S, "every node and service host")
    with contextlib.ExitStack() as stack:
        workload = SlowNodeWorkload(files.state.client_config_path, directory, options.node_memory_mb)
        stack.enter_context(workload)
        collector = functools.partial(run_collector, f"{site.client_host}:{COLLECTOR_PORT}", directory)
        stack.callback(ProcessGroup({"collector": collector}, "spawn").close)
        workload.fill_cluster(pilot_count=3)
        first_time, start_s = time.time() + 3, read_clock_s() + 3
        print(f"{site}\nthe faults begin at {first_time:.2f}, which is {start_s:.2f} here", flush=True)
        faults = plan_faults(site, start_s)
        for fault in (fault for fault in faults if fault.target == "nodes"):
            names = frozenset(daemon.name for host in fault.hosts for daemon in site.list_daemons(host))
            workload.history.interruptions.append(Interruption(names, fault.start_time, fault.end_time))
        send = functools.partial(send_requests, workload, site, options.count // REQUESTER_COUNT, start_s)
        for thread in [start_thread(send) for _ in range(REQUESTER_COUNT)]:
            thread.result()
        time.sleep(max(max(fault.end_time for fault in faults) + RECOVERY_S - read_clock_s(), 0))
        workload.finish(STARTUP_TIMEOUT_S)
        wait_for_last_records(directory)
        verdict = check_gate(workload.evidence, workload.history)
        verdict.violations.extend(check_remote_attempts(workload.evidence))
    if not verdict.is_passed:
        print(*verdict.violations[:50], sep="\n")
        raise NodeleaseError(f"gate: {verdict.format_summary()}")
    print(f"gate: {verdict.format_summary()}")
    return print_figures(workload, faults)


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--host", required=True, help="this machine's IPv4 address")
    parser.add_argument("--shared-directory", type=Path, required=True, help="new, on a shared file system")
    parser.add_argument("--local-directory", type=Path, required=True, help="new; the same path everywhere")
    commands = parser.add_subparsers(required=True)
    users = commands.add_parser("users", help="create the site, send the requests and check the gate")
    users.add_argument("--heads", nargs=3, required=True, help="IPv4 addresses")
    users.add_argument("--compute-hosts", nargs="+", required=True, help="at least 10 IPv4 addresses")
    users.add_argument("--node-memory-mb", type=parse_count, required=True, help="tasks touch 3/4 of it")
    users.add_argument("--count", type=parse_count, default=1000, help="requests")
    users.add_argument("--interval", type=float, default=1.3, help="mean seconds between two requests")
    users.add_argument("--seed", type=int, default=random.randrange(2**32), help="of the faults")
    users.set_defaults(run=run_users)
    machine = commands.add_parser("machine", help="run this machine's daemons and faults")
    machine.add_argument("--data-directory", type=Path, required=True, help="for the daemons' disks")
    machine.set_defaults(run=run_machine)
    options = parser.parse_args()
    if options.run is run_users and (len(options.compute_hosts) < 10 or options.count < REQUESTER_COUNT):
        parser.error(f"--compute-hosts needs at least 10 addresses, and --count at least {REQUESTER_COUNT}")
    return options


if __name__ == "__main__":
    options = parse_options()
    run_main(lambda: options.run(SiteFiles(options.shared_directory, options.local_directory), options))
