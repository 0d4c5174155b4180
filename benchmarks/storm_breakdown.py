"""Prints where the time of a storm goes. README.md defines the figures."""

import math
import os
from collections import Counter
from operator import attrgetter
from statistics import fmean, median
from typing import NamedTuple

from figures import format_distribution
from storm_observer import MEASURED_FRACTION, Observation

from nodelease.verify.evidence import Evidence, Execution
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import compute_percentile

NODE_KINDS = ("agent", "supervisor", "helpers")
PHASES = {
    "planned": "planned_s",
    "victims dead": "dead_s",
    "committed": "committed_s",
    "command started": "started_s",
    "regrowth": "regrowth_s",
}


class TakenNode(NamedTuple):
    name: str
    planned_s: float  # From the first send, as are the next three.
    dead_s: float
    committed_s: float
    started_s: float
    regrowth_s: float  # From the command's last end.
    order: float  # Its index in the answer's list, from 0 to 1.
    victim_count: int
    cpu_s: float = math.nan  # On one machine only, as is the next.
    queue_s: float = math.nan


def list_taken_nodes(
    evidence: Evidence, call: UrgentCall, timeline: dict[str, float], observation: Observation
) -> list[TakenNode]:
    ranks = evidence.executions_by_owner[call.owner]
    ended_at_s = max(rank.ended_at_s or math.inf for rank in ranks)

    def create_node(rank: Execution) -> TakenNode:
        tasks = [each for each in evidence.executions_by_node[rank.node] if each.is_task]
        former_epoch = max((task.epoch for task in tasks if task.epoch < rank.epoch), default=None)
        regrown_at_s = min((task.started_at_s for task in tasks if task.epoch > rank.epoch), default=math.inf)
        return TakenNode(
            rank.node,
            timeline["planned"],
            observation.dead_at_s.get(rank.node, call.sent_at_s) - call.sent_at_s,
            timeline["committed"],
            rank.started_at_s - call.sent_at_s,
            max(regrown_at_s - ended_at_s, 0.0),
            call.nodes.index(rank.node) / len(call.nodes),
            sum(task.epoch == former_epoch and task.ended_at_s is None for task in tasks),
            observation.node_cpu_s[rank.node],
            observation.node_queue_s[rank.node],
        )

    return list(map(create_node, ranks))


def compute_phase_ms(requests: list[list[TakenNode]], field: str, fraction: float) -> float:
    """Return the median over `requests` of the time when `fraction` of the nodes had reached `field`."""
    times_s = [compute_percentile(list(map(attrgetter(field), nodes)), fraction) for nodes in requests]
    return 1000 * compute_percentile(times_s, 0.5)


def sum_counters(observations: list[Observation], field: str) -> Counter[str]:
    total: Counter[str] = Counter()
    for observation in observations:
        total.update(getattr(observation, field))
    return total


def print_shares(observations: list[Observation], node_count: int) -> None:
    machine, cpu_s, queue_s = (sum_counters(observations, name) for name in ("machine", "cpu_s", "queue_s"))
    core_count, count = len(os.sched_getaffinity(0)), len(observations)
    core_s, node_s = core_count * machine["time_s"], node_count * machine["time_s"]
    busy_s = core_s - machine["idle"] - machine["iowait"] - machine["steal"]
    print(
        f"Until {MEASURED_FRACTION:.0%} had started, mean {1000 * machine['time_s'] / count:.0f} ms; "
        f"{core_count} cores: computing {busy_s / core_s:.0%} (softirq {machine['softirq'] / core_s:.1%}), "
        f"idle {machine['idle'] / core_s:.0%}, iowait {machine['iowait'] / core_s:.1%}, "
        f"steal {machine['steal'] / core_s:.1%}"
    )
    print(
        f"A request: {1000 * busy_s / count:.0f} CPU ms, {machine['sent_bytes'] / count / 1e3:.0f} kB sent, "
        f"{machine['written_bytes'] / count / 1e3:.0f} kB written, "
        f"disk waits {1000 * machine['disk_wait_s'] / count:.1f} ms"
    )
    costs = (
        f"{kind} {1000 * time_s / count:.0f}/{1000 * queue_s[kind] / count:.0f}"
        for kind, time_s in cpu_s.most_common()
    )
    print(
        f"Its CPU/run-queue ms: {', '.join(costs)}; "
        f"all others (tasks, exited or new processes) {1000 * (busy_s - cpu_s.total()) / count:.0f}"
    )
    computing, queued = (sum(times_s[kind] for kind in NODE_KINDS) / node_s for times_s in (cpu_s, queue_s))
    print(f"A taken node's daemons, summed: computing {computing:.0%}, waiting for a core {queued:.0%}")


def print_last_nodes(requests: list[list[TakenNode]]) -> None:
    node_count = len(requests[0])
    last_count = max(node_count - math.ceil(MEASURED_FRACTION * node_count), 1)
    print(f"Means of the last {last_count} nodes: dead ms, order, victims, CPU ms, run-queue ms, again")
    for title, field, first_index in (
        ("all nodes", "name", 0),
        ("last dead", "dead_s", -last_count),
        ("last to start", "started_s", -last_count),
    ):
        groups = [sorted(nodes, key=attrgetter(field))[first_index:] for nodes in requests]
        nodes, names = [node for group in groups for node in group], [{n.name for n in g} for g in groups]
        repeat_count = sum(len(names[index] & names[index - 1]) for index in range(1, len(names)))
        dead_s, order, victim_count, cpu_s, queue_s = (
            fmean(map(attrgetter(name), nodes))
            for name in ("dead_s", "order", "victim_count", "cpu_s", "queue_s")
        )
        print(
            f"  {title:15} {1000 * dead_s:5.0f} {order:5.2f} {victim_count:4.1f} {1000 * cpu_s:5.1f} "
            f"{1000 * queue_s:5.1f} {repeat_count / max(len(nodes) - len(groups[0]), 1):4.0%}"
        )


def print_phases(requests: list[list[TakenNode]]) -> list[int]:
    """Return the indexes of the slowest 1% of `requests`."""
    latencies_s = [max(node.started_s for node in nodes) for nodes in requests]
    print(
        f"Breakdown of {len(requests)} requests for {len(requests[0])} nodes: "
        f"{format_distribution(latencies_s)}"
    )
    order = sorted(range(len(requests)), key=latencies_s.__getitem__)
    slowest = order[-math.ceil(len(requests) / 100) :]
    print("Median ms until 50%, 90% and the last of the nodes | the same in the slowest 1% of the requests")
    for title, field in PHASES.items():
        cells = (
            " ".join(f"{compute_phase_ms(group, field, fraction):5.0f}" for fraction in (0.5, 0.9, 1.0))
            for group in (requests, [requests[index] for index in slowest])
        )
        print(f"  {title:15} {' | '.join(cells)}")
    return slowest


def print_breakdown(
    requests: list[list[TakenNode]], observations: list[Observation], floors_s: list[float] | None
) -> None:
    """`requests` and `observations` have one item for each request."""
    node_count, slowest = len(requests[0]), print_phases(requests)
    print(f"floor: {format_distribution(floors_s) if floors_s else 'none in --samples'}")
    print_shares(observations, node_count)
    machine = sum_counters([observations[index] for index in slowest], "machine")
    core_s = len(os.sched_getaffinity(0)) * machine["time_s"]
    print(
        f"The slowest 1%: idle {machine['idle'] / core_s:.0%}, steal {machine['steal'] / core_s:.1%}, "
        f"disk waits {1000 * machine['disk_wait_s'] / len(slowest):.1f} ms"
    )
    print_last_nodes(requests)
    print(
        f"The observer read the threads' counters in {1000 * median(o.read_s for o in observations):.1f} ms, "
        f"{'with' if observations[0].is_real_time else 'WITHOUT'} real-time priority"
    )
