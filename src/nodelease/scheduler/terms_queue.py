"""Bounds how many agents one step sends their terms, so that a large job or drain delays no small request.

Each message is built from the state of the step that sends it. The agents' answers then arrive in parts too.
"""

import itertools
from collections import OrderedDict

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger

MAX_STEP_NODE_COUNT = 500


class TermsQueue:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._nodes: OrderedDict[Node, None] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._nodes)

    def take_nodes(self) -> list[Node]:
        """Return the nodes of this step: those of the outbox that cannot wait, and the oldest others."""
        ledger, nodes = self._ledger, list(self._ledger.outbox.nodes)
        if len(nodes) > MAX_STEP_NODE_COUNT:
            nodes = []
            for node in ledger.outbox.nodes:
                if self._is_in_small_set(node):
                    nodes.append(node)
                else:
                    self._nodes[node] = None
        if not self._nodes:
            return nodes
        for handoff in ledger.handoffs.values():
            if len(handoff.nodes) > MAX_STEP_NODE_COUNT:  # A node that has not been asked is not silent.
                handoff.report_request_step = ledger.step
        for node in list(itertools.islice(self._nodes, MAX_STEP_NODE_COUNT)):
            del self._nodes[node]
            if ledger.nodes.get(node.name) is node:
                nodes.append(node)
        return nodes

    def _is_in_small_set(self, node: Node) -> bool:
        """Return whether `node` belongs to a handoff or a command of at most `MAX_STEP_NODE_COUNT` nodes."""
        ledger = self._ledger
        holder = ledger.handoffs[node.demand_id] if node.demand_id else ledger.runs.get(node.owner or "")
        return holder is not None and len(holder.nodes) <= MAX_STEP_NODE_COUNT
