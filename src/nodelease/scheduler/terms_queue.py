"""Bounds how many agents one step sends their terms, so that a large job or drain delays no small request.

Each message is built from the state of the step that sends it. The agents' answers then arrive in parts too.
"""

import math
from collections import OrderedDict

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.runs import get_unsent_node_list

MAX_STEP_NODE_COUNT = 500
# Each Grant of a run has its node list. A burst of them loses packets, and TCP then waits for seconds.
MAX_STEP_LIST_BYTES = 2**20
LIST_BYTES_PER_S = 80e6


class TermsQueue:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._nodes: OrderedDict[Node, None] = OrderedDict()
        self._next_time_s = -math.inf

    def get_next_time(self) -> float:
        return max(self._next_time_s, self._ledger.now_s) if self._nodes else math.inf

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
        return nodes + self._pop_oldest_nodes() if ledger.now_s >= self._next_time_s else nodes

    def _pop_oldest_nodes(self) -> list[Node]:
        ledger, list_bytes = self._ledger, 0
        nodes: list[Node] = []
        while self._nodes and len(nodes) < MAX_STEP_NODE_COUNT and list_bytes < MAX_STEP_LIST_BYTES:
            node = self._nodes.popitem(last=False)[0]
            if ledger.nodes.get(node.name) is node:
                nodes.append(node)
                if run := ledger.runs.get(node.owner or ""):
                    list_bytes += len(get_unsent_node_list(run, node))
        if list_bytes >= MAX_STEP_LIST_BYTES:
            self._next_time_s = ledger.now_s + list_bytes / LIST_BYTES_PER_S
        return nodes

    def _is_in_small_set(self, node: Node) -> bool:
        """Return whether `node` belongs to a handoff or a command of at most `MAX_STEP_NODE_COUNT` nodes."""
        ledger = self._ledger
        holder = ledger.handoffs[node.demand_id] if node.demand_id else ledger.runs.get(node.owner or "")
        return holder is not None and len(holder.nodes) <= MAX_STEP_NODE_COUNT
