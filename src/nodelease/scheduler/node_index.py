"""The stored nodes with their indexes. A follower keeps one current, so that a term starts without a load."""

from collections import defaultdict
from collections.abc import Mapping

from nodelease.protocol.node import AgentHello
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ownership.node_records import load_node
from nodelease.scheduler.ownership.states import DISCONNECTED, Granted
from nodelease.scheduler.planning.availability import Availability
from nodelease.scheduler.records import NodeRecord


class NodeIndex:
    """A `Ledger` takes over its collections, after which the index must not be used.

    A node whose agent is connected to this replica starts the term without a quarantine, so that a plan can
    choose it before its first report. Only a report can prove it clean.
    """

    def __init__(self, hellos: Mapping[str, AgentHello] = {}) -> None:
        """`hellos` has the connected agents. The caller passes each later change to `update_connection`."""
        self.nodes: dict[str, Node] = {}
        # Those whose first report can change a plan: all but the connected nodes that are only owned.
        self.awaited_names: set[str] = set()
        self.availability = Availability()
        self.nodes_by_owner: dict[str, dict[str, Node]] = defaultdict(dict)
        self.disconnected_nodes: dict[Node, None] = {}
        self.linked_nodes: dict[
            Node, None
        ] = {}  # Those with a handoff, a preferred pilot, a loan, a request or a stored silence.
        self._hellos = hellos

    def put_record(self, record: NodeRecord) -> None:
        if previous := self.nodes.get(record.name):
            self._remove_from_indexes(previous)
        node = self.nodes[record.name] = load_node(record)
        if record.owner is not None:
            self.nodes_by_owner[record.owner][node.name] = node
        has_link = node.demand_id or node.preferred_pilot or record.loan_id is not None or record.request
        if has_link or node.silent_since_s is not None:
            self.linked_nodes[node] = None
        self.update_connection(node.name)

    def remove_node(self, name: str) -> None:
        if node := self.nodes.pop(name, None):
            self.awaited_names.discard(name)
            self._remove_from_indexes(node)

    def update_connection(self, name: str) -> None:
        if (node := self.nodes.get(name)) is None:
            return
        if _is_hello_consistent(node, self._hellos.get(name)):
            node.quarantine, node.may_rejoin = None, False
            self.disconnected_nodes.pop(node, None)
        else:
            node.quarantine, node.may_rejoin = DISCONNECTED, node.silent_since_s is None
            self.disconnected_nodes[node] = None
        if node.quarantine is None and node.owner is not None and node.demand_id is None:
            self.awaited_names.discard(name)
        else:
            self.awaited_names.add(name)
        self.availability.mark_node_dirty(node)

    def _remove_from_indexes(self, node: Node) -> None:
        self.availability.remove_node(node)
        self.disconnected_nodes.pop(node, None)
        self.linked_nodes.pop(node, None)
        if (owner := node.owner) is not None:
            del self.nodes_by_owner[owner][node.name]
            if not self.nodes_by_owner[owner]:
                del self.nodes_by_owner[owner]


def _is_hello_consistent(node: Node, hello: AgentHello | None) -> bool:
    """Return whether a plan needs no report of `node`. Only a report states when a holder job ends."""
    return (
        hello is not None
        and hello.description == node.description
        and node.description.holder is None
        and (not isinstance(node.state, Granted) or node.granted_boot_id == hello.boot_id)
    )
