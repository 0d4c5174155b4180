import itertools
import random
from collections import Counter
from types import SimpleNamespace

from tests.planner.assignment import Demand, can_assign


class Node:
    is_firmly_held, fault = False, None

    def __init__(self, owner):
        self.agent = SimpleNamespace(owner=owner)


def try_every_assignment(demands, limits):
    choices = [
        [nodes for group in demand.groups for nodes in itertools.combinations(group, demand.node_count)]
        for demand in demands
    ]
    for assignment in itertools.product(*choices):
        nodes = list(itertools.chain(*assignment))
        counts = Counter(node.agent.owner for node in nodes)
        if len(set(nodes)) == len(nodes) and all(counts[owner] <= limit for owner, limit in limits.items()):
            return True
    return False


def test_subset_condition_agrees_with_brute_force():
    generator, answers = random.Random(1), Counter()
    for _ in range(1000):
        nodes = [Node(generator.choice((None, "a", "b"))) for _ in range(6)]
        demands = [
            Demand(
                generator.randint(1, 2), [generator.sample(nodes, generator.randint(1, 4)) for _ in range(2)]
            )
            for _ in range(generator.randint(1, 3))
        ]
        limits = {"a": generator.randint(0, 2), "b": generator.randint(0, 3)}
        answer = can_assign(demands, limits)
        assert answer == try_every_assignment(demands, limits)
        answers[answer] += 1
    assert min(answers[True], answers[False]) > 200
