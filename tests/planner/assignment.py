"""Whether distinct nodes can be found for several demands at once."""

import itertools
from collections import Counter
from typing import NamedTuple


class Demand(NamedTuple):
    node_count: int
    groups: list[list]  # All of its nodes come from one group.


def can_assign(demands, limits):
    """`limits` maps a pilot's owner to the most nodes that all demands together may take from it."""
    counts = [demand.node_count for demand in demands]
    choices = [[group for group in demand.groups if len(group) >= demand.node_count] for demand in demands]
    return any(_can_assign_groups(counts, groups, limits) for groups in itertools.product(*choices))


def _can_assign_groups(counts, groups, limits):
    """Rado's theorem: one exists if every subset of the demands has enough nodes within `limits`."""
    for size in range(1, len(counts) + 1):
        for indices in itertools.combinations(range(len(counts)), size):
            nodes = set().union(*(groups[index] for index in indices))
            if count_within_limits(nodes, limits) < sum(counts[index] for index in indices):
                return False
    return True


def count_within_limits(nodes, limits):
    if not limits:
        return len(nodes)
    counts = Counter(None if node.is_firmly_held or node.fault else node.agent.owner for node in nodes)
    return sum(min(count, max(0, limits.get(owner, count))) for owner, count in counts.items())
