"""Prints where the time of a storm on separate machines goes. README.md defines the figures."""

import argparse
import gzip
import json
import math
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Sequence
from operator import attrgetter
from pathlib import Path
from statistics import fmean, median
from typing import Any

from command_line import create_parser, run_main
from storm_breakdown import TakenNode, print_phases
from storm_observer import MEASURED_FRACTION

from nodelease.verify.evidence import Execution
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.workload import Workload

STEP_NAMES = (
    "planned",
    *(f"victims dead, {part}" for part in ("first node", "90%", "last node")),
    "committed",
    *(f"command started, {part}" for part in ("first node", "90%", "last node")),
)

Window = tuple[float, float]  # On the collector's clock.


def write_requests(workload: Workload, calls: list[UrgentCall], path: Path) -> None:
    """Write each call's timeline, and the start, regrowth and victim count of each of its nodes."""
    evidence, get_epoch = workload.evidence, attrgetter("epoch")
    evidence.read_new_records()

    def describe_node(call: UrgentCall, rank: Execution, ended_at_s: float) -> dict[str, float]:
        executions = evidence.executions_by_node[rank.node]
        index = bisect_left(executions, rank.epoch, key=get_epoch)
        first_index = bisect_left(executions, executions[index - 1].epoch, key=get_epoch)
        later = executions[bisect_right(executions, rank.epoch, key=get_epoch) :]
        regrown_at_s = next((task.started_at_s for task in later if task.is_task), math.inf)
        return {
            "started_s": round(rank.started_at_s - call.sent_at_s, 5),
            "regrowth_s": round(max(regrown_at_s - ended_at_s, 0.0), 5),
            "order": round(call.nodes.index(rank.node) / len(call.nodes), 3),
            "victim_count": sum(task.ended_at_s is None for task in executions[first_index:index]),
        }

    requests = []
    for call in calls:
        ranks = evidence.executions_by_owner.get(call.owner, [])
        ended_at_s = max((rank.ended_at_s or 0.0 for rank in ranks), default=0.0)
        requests.append(
            {
                "owner": call.owner,
                "sent_at_s": call.sent_at_s,
                "timeline": workload.client.get_urgent(call.id).timeline,
                "nodes": {rank.node: describe_node(call, rank, ended_at_s) for rank in ranks},
            }
        )
    path.write_text(json.dumps(requests))


class Recording:
    """The output of storm_recorder.py."""

    def __init__(self, path: str) -> None:
        content = json.loads(gzip.decompress(Path(path).read_bytes()))
        self.path, self.core_count, self.columns = path, content["core_count"], content["columns"]
        self.round_trips_s, self.dead_at_s = content["round_trips_s"], content["dead_at_s"]

    def read_counter(self, name: str, time_s: float) -> float:
        """Interpolate between the two samples around `time_s`."""
        times_s, values = self.columns["time_s"], self.columns[name]
        index = min(max(bisect_left(times_s, time_s), 1), len(times_s) - 1)
        fraction = (time_s - times_s[index - 1]) / (times_s[index] - times_s[index - 1])
        return values[index - 1] + fraction * (values[index] - values[index - 1])

    def compute_increase(self, name: str, windows: Sequence[Window]) -> float:
        """Return the mean over `windows`."""
        return fmean(self.read_counter(name, end) - self.read_counter(name, start) for start, end in windows)


def list_taken_nodes(request: dict[str, Any], dead_at_s: dict[str, float]) -> list[TakenNode]:
    sent_at_s, timeline = request["sent_at_s"], request["timeline"]
    return [
        TakenNode(
            name,
            planned_s=timeline["planned"],
            dead_s=dead_at_s.get(f"{name} {request['owner']}", sent_at_s) - sent_at_s,
            committed_s=timeline["committed"],
            **fields,
        )
        for name, fields in request["nodes"].items()
    ]


def list_step_limits(sent_at_s: float, nodes: list[TakenNode]) -> list[float]:
    """Return the beginning of the first of `STEP_NAMES`, and the end of each."""
    dead_s, started_s = (
        [compute_percentile(list(map(attrgetter(field), nodes)), part) for part in (0, MEASURED_FRACTION, 1)]
        for field in ("dead_s", "started_s")
    )
    limits_s = [0.0, nodes[0].planned_s, *dead_s, nodes[0].committed_s, *started_s]
    return [sent_at_s + limit_s for limit_s in limits_s]


def format_shares(machines: list[Recording], windows: list[Window]) -> str:
    totals = {
        name: sum(machine.compute_increase(name, windows) for machine in machines)
        for name in machines[0].columns
    }
    core_s = fmean(end - start for start, end in windows) * sum(machine.core_count for machine in machines)
    busy_s = core_s - totals["idle"] - totals["iowait"] - totals["steal"]
    shares = ", ".join(
        f"{name} {totals[name] / core_s:.1%}" for name in ("softirq", "iowait", "idle", "steal")
    )
    daemons = ", ".join(
        f"{name} {1000 * value:.0f}"
        for name, value in totals.items()
        if name.endswith(("cpu", "queue")) and value
    )
    return (
        f"busy {busy_s / core_s:.1%}, {shares}; a thread waited for a core "
        f"{totals['pressure'] / totals['time_s']:.0%}; {totals['sent_bytes'] / 1e3:.0f} kB sent, "
        f"{totals['written_bytes'] / 1e3:.0f} kB written; ms: disk waits {1000 * totals['disk_wait_s']:.1f}, "
        f"busy {1000 * busy_s:.0f}, {daemons}"
    )


def print_steps(leader: Recording, computes: list[Recording], limits: list[list[float]]) -> None:
    print(
        "Means of the step until: ms, the leader's CPU ms and run-queue ms, the compute machines' idle share"
    )
    for index, title in enumerate(STEP_NAMES):
        windows = [(row[index], row[index + 1]) for row in limits]
        cells = (
            leader.compute_increase(name, windows) for name in ("time_s", "scheduler cpu", "scheduler queue")
        )
        idle_s = sum(machine.compute_increase("idle", windows) for machine in computes)
        core_s = sum(machine.compute_increase("time_s", windows) * machine.core_count for machine in computes)
        idle_share = idle_s / core_s if core_s else math.nan
        print(f"  {title:30} {' '.join(f'{1000 * cell:6.1f}' for cell in cells)} {idle_share:5.0%}")


def print_last_nodes(requests: list[list[TakenNode]], computes: list[Recording]) -> None:
    machines = {key.split()[0]: machine.path for machine in computes for key in machine.dead_at_s}
    last_count = max(len(requests[0]) - math.ceil(MEASURED_FRACTION * len(requests[0])), 1)
    taken_counts = [Counter(machines.get(node.name) for node in nodes) for nodes in requests]
    print("Means: order, victims, taken nodes on the same machine; the three most frequent machines")
    for title, field, count in (
        ("all nodes", "name", len(requests[0])),
        ("last tenth dead", "dead_s", last_count),
        ("last dead", "dead_s", 1),
        ("last tenth to start", "started_s", last_count),
        ("last to start", "started_s", 1),
    ):
        rows = [
            (node.order, node.victim_count, counts[machines.get(node.name)], machines.get(node.name))
            for nodes, counts in zip(requests, taken_counts, strict=True)
            for node in sorted(nodes, key=attrgetter(field))[-count:]
        ]
        *columns, paths = zip(*rows, strict=True)
        frequent = ", ".join(
            f"{path} {number / len(rows):.0%}" for path, number in Counter(paths).most_common(3)
        )
        print(f"  {title:20} {' '.join(f'{fmean(column):5.2f}' for column in columns)}; {frequent}")


def print_site_breakdown(options: argparse.Namespace) -> bool:
    entries = json.loads(options.requests.read_text())
    dead_at_s = {key: time_s for machine in options.compute for key, time_s in machine.dead_at_s.items()}
    requests = [list_taken_nodes(entry, dead_at_s) for entry in entries]
    limits = [
        list_step_limits(entry["sent_at_s"], nodes) for entry, nodes in zip(entries, requests, strict=True)
    ]
    slowest = print_phases(requests)
    *followers, leader = sorted(options.heads, key=lambda head: head.columns["scheduler cpu"][-1])
    roles = {"leader": [leader], "followers": followers, "others": options.others, "compute": options.compute}
    for title, rows in (("All requests", limits), ("The slowest 1%", [limits[index] for index in slowest])):
        print(f"{title}, until {MEASURED_FRACTION:.0%} had started:")
        for role, machines in roles.items():
            if machines:
                print(f"  {role}: {format_shares(machines, [(row[0], row[-2]) for row in rows])}")
        print_steps(leader, options.compute, rows)
    print_last_nodes(requests, options.compute)
    print("Each machine: steal during the requests; least and median round trip to the collector in ms")
    windows = [(row[0], row[-1]) for row in limits]
    for machine in (*options.heads, *options.others, *options.compute):
        core_s = machine.core_count * machine.compute_increase("time_s", windows)
        print(
            f"  {machine.path} {machine.compute_increase('steal', windows) / core_s:.1%}; "
            f"{1000 * min(machine.round_trips_s):.1f} {1000 * median(machine.round_trips_s):.1f}"
        )
    return True


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("requests", type=Path, help="the file of scale.py's --requests")
    files = parser.add_argument_group("the files of storm_recorder.py")
    files.add_argument("--heads", type=Recording, nargs="+", required=True, help="the schedulers' machines")
    files.add_argument("--compute", type=Recording, nargs="+", required=True, help="those of node_host.py")
    files.add_argument("--others", type=Recording, nargs="*", default=[], help="such as the service hosts")
    run_main(lambda: print_site_breakdown(parser.parse_args()))
