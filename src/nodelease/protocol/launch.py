"""How the nodes of one run find each other. They form a tree by node index, with node 0 as its root."""

from collections.abc import Sequence

from msgspec import Struct

TREE_FANOUT = 16


class RunAccess(Struct, frozen=True):
    """What a client needs to start steps in a run. It is valid until the run ends or restarts."""

    secret: bytes
    nodes: list[str]
    addresses: list[str]  # The "host:launch_port" of each node; empty if the node can start no step.
    ranks_per_node: int = 1
    is_once: bool = False  # The run's command is on its first node only.
    lost_nodes: tuple[str, ...] = ()  # Unlike a finished or a released node, these fail a step on all.


class StepResult(Struct):
    exit_code: int  # 0 if every rank succeeded, and otherwise that of the first failure; -N for signal N.
    failure: str | None = None  # The first cause, such as "rank 5 on n3: exit code 3".
    stdout: bytes = b""  # Of all ranks, as is the next.
    stderr: bytes = b""
    reason: str | None = None  # Names the leftover processes of a rank that were killed.


def get_parent_index(node_index: int) -> int | None:
    return (node_index - 1) // TREE_FANOUT if node_index else None


def list_child_indices(node_index: int, node_count: int) -> range:
    return range(node_index * TREE_FANOUT + 1, min((node_index + 1) * TREE_FANOUT + 1, node_count))


def list_neighbor_indices(node_index: int, node_count: int) -> list[int]:
    parent_index = get_parent_index(node_index)
    return [*(() if parent_index is None else (parent_index,)), *list_child_indices(node_index, node_count)]


def list_peer_indices(node_index: int, node_count: int) -> Sequence[int]:
    """Return the nodes whose addresses a Grant carries. Their total is linear in `node_count`."""
    if node_index == 0:
        return range(node_count)
    neighbor_indices = list_neighbor_indices(node_index, node_count)  # Ascending, from the parent.
    return [0, *neighbor_indices] if neighbor_indices[0] else neighbor_indices
