"""The waste of urgent requests and its three references, from the periods in which attempts ran.

Real clusters and the simulation share these definitions. Every attempt occupies one slot.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import astuple, dataclass
from typing import NamedTuple


class AttemptPeriod(NamedTuple):
    node: str
    owner: str
    started_at_s: float
    stopped_at_s: float
    is_completed: bool


class Handoff(NamedTuple):
    sent_at_s: float
    node_count: int
    start_times_s: dict[str, float]  # Of the urgent command, by node.


@dataclass
class Waste:
    """Each reference is the work that a kill at the request's first send would lose."""

    killed_task_count: float = 0
    killed_slot_s: float = 0.0
    idle_slot_s: float = 0.0  # On the taken nodes, from the first send to the command's start.
    random_slot_s: float = 0.0  # The expected loss on as many random nodes.
    least_slot_s: float = 0.0  # The best possible choice of as many nodes.
    whole_pilots_slot_s: float = 0.0  # Whole pilots, those with the least loss a node first.

    @property
    def wasted_slot_s(self) -> float:
        return self.killed_slot_s + self.idle_slot_s


def compute_wastes(
    periods: Iterable[AttemptPeriod], handoffs: Sequence[Handoff], nodes: Collection[str], slots: int
) -> list[Waste]:
    """Return the waste of each of the sequential `handoffs`. A kill counts for the latest one before it."""
    sent_times_s = [handoff.sent_at_s for handoff in handoffs]
    wastes = [
        Waste(idle_slot_s=slots * sum(start_s - sent_at_s for start_s in start_times_s.values()))
        for sent_at_s, _, start_times_s in handoffs
    ]
    losses_s: list[dict[tuple[str, str], float]] = [defaultdict(float) for _ in handoffs]  # By (owner, node).
    for node, owner, started_at_s, stopped_at_s, is_completed in periods:
        last_index = bisect_right(sent_times_s, stopped_at_s) - 1
        if last_index < 0:
            continue
        for index in range(bisect_right(sent_times_s, started_at_s), last_index + 1):
            losses_s[index][owner, node] += sent_times_s[index] - started_at_s
        waste, (sent_at_s, _, start_times_s) = wastes[last_index], handoffs[last_index]
        if node in start_times_s and stopped_at_s <= start_times_s[node]:
            waste.idle_slot_s -= stopped_at_s - max(started_at_s, sent_at_s)
        if not is_completed:
            waste.killed_task_count += 1
            waste.killed_slot_s += stopped_at_s - started_at_s
    for waste, handoff, handoff_losses_s in zip(wastes, handoffs, losses_s, strict=True):
        _add_references(waste, handoff_losses_s, handoff.node_count, nodes)
    return wastes


def _add_references(
    waste: Waste, losses_s: dict[tuple[str, str], float], node_count: int, nodes: Collection[str]
) -> None:
    node_losses_s = dict.fromkeys(nodes, 0.0)
    pilot_losses_s: dict[str, float] = defaultdict(float)
    pilot_sizes = Counter(owner for owner, _ in losses_s)
    for (owner, node), loss_s in losses_s.items():
        node_losses_s[node] += loss_s
        pilot_losses_s[owner] += loss_s
    waste.random_slot_s = sum(node_losses_s.values()) * node_count / len(nodes)
    waste.least_slot_s = sum(sorted(node_losses_s.values())[:node_count])
    missing_count = node_count - (len(nodes) - len(losses_s))  # Nodes without attempts go first.
    for owner in sorted(pilot_sizes, key=lambda owner: pilot_losses_s[owner] / pilot_sizes[owner]):
        if missing_count > 0:
            missing_count -= pilot_sizes[owner]
            waste.whole_pilots_slot_s += pilot_losses_s[owner]


def compute_mean_waste(wastes: Sequence[Waste]) -> Waste:
    return Waste(*(sum(values) / len(wastes) for values in zip(*map(astuple, wastes), strict=True)))


def format_waste(wastes: Sequence[Waste]) -> str:
    mean = compute_mean_waste(wastes)
    random_slot_s = mean.random_slot_s
    return (
        f"{mean.wasted_slot_s / random_slot_s:.2f} of random nodes "
        f"(killed {mean.killed_slot_s / random_slot_s:.2f}, idle {mean.idle_slot_s / random_slot_s:.2f}), "
        f"best choice {mean.least_slot_s / random_slot_s:.2f}, "
        f"whole pilots {mean.whole_pilots_slot_s / random_slot_s:.2f}; "
        f"{mean.wasted_slot_s:.0f} slot-s and {mean.killed_task_count:.0f} killed tasks a request"
    )
