"""The node sizes that tasks need, and the refusal of a task that fits no node of the cluster."""

from collections.abc import Collection, Mapping, Sequence

from nodelease.pilot.queue.entries import Capacity, Shape
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.node import NodeSize

_REMEDY = "request less, or first start the agent of a larger node"
MAX_REQUIRED_SIZE_COUNT = 16


def list_minimal_sizes(sizes: Collection[NodeSize]) -> list[NodeSize]:
    """Return `Renew.required_sizes` for waiting tasks of `sizes`."""
    minimal: list[NodeSize] = []
    for size in sorted(sizes):
        if not any(other[1] <= size[1] and other[2] <= size[2] for other in minimal):
            minimal.append(size)
        if len(minimal) > MAX_REQUIRED_SIZE_COUNT:  # One lower bound stands for all.
            slots, memory_mb, gpus = map(min, zip(*sizes, strict=True))
            minimal = [(slots, memory_mb, gpus)]
            break
    return [] if minimal == [(1, 0, 0)] else minimal


def find_oversized_task(
    shapes: Mapping[Shape, int], node_sizes: Sequence[NodeSize], *, is_entry: bool = True
) -> InvalidInputError | None:
    """Return the error for the first entry that fits no node. Without `node_sizes`, all fit.

    `shapes` has the index of the first entry of each. Without `is_entry`, the error names no index.
    """
    capacities = [Capacity(*size) for size in node_sizes]
    for shape, index in shapes.items():
        if capacities and not any(capacity.count_tasks(shape) for capacity in capacities):
            return _create_error(f"tasks[{index}]." if is_entry else "", shape, capacities)
    return None


def _create_error(prefix: str, shape: Shape, capacities: list[Capacity]) -> InvalidInputError:
    requested = {name: value for name in Capacity._fields if (value := getattr(shape, name))}
    for name, value in requested.items():
        limits = [getattr(capacity, name) for capacity in capacities]
        if value > max(limits) and (name != "memory_mb" or all(limits)):
            template = f"${prefix}{name} fits no node: the largest has {max(limits)}; {_REMEDY}"
            return InvalidInputError(template, **{prefix + name: value})
    nodes = " or ".join(f"({c.slots} slots, {c.memory_mb} MB, {c.gpus} GPUs)" for c in capacities)
    parameters = {prefix + name: value for name, value in requested.items()}
    names = " and ".join(f"${name}" for name in parameters)
    return InvalidInputError(
        f"{names} together fit no node: the largest have {nodes}; {_REMEDY}", **parameters
    )
