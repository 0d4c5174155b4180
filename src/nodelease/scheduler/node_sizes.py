"""The largest nodes that a leader has known, against which pilots check submissions."""

import math

from nodelease.protocol.node import NodeDescription, NodeSize


def add_node_size(sizes: list[NodeSize], description: NodeDescription) -> list[NodeSize]:
    """Return `sizes` and that of `description`, without those that another one covers."""
    size = (description.slots, description.memory_mb, description.gpus)
    if any(_covers_size(other, size) for other in sizes):
        return sizes
    return [*(other for other in sizes if not _covers_size(size, other)), size]


def _covers_size(larger: NodeSize, smaller: NodeSize) -> bool:
    """A node with `memory_mb=0` does not account for memory, so any request fits."""
    has_memory = (larger[1] or math.inf) >= (smaller[1] or math.inf)
    return larger[0] >= smaller[0] and has_memory and larger[2] >= smaller[2]
