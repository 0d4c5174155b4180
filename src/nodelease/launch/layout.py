"""Which ranks a step has, and which cores and GPUs each of them gets. The agent imports this module."""

import hmac
import itertools
import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from nodelease.gpus import CUDA_VARIABLE
from nodelease.protocol.message import Command

COMMAND_STEP_ID = "command"  # The run's own command. The supervisor starts its ranks.

_HOST_PATTERN = re.compile(r"(?:[^,\[]+|\[[^\]]*\])+")
_Item = TypeVar("_Item")


class Step(Struct, frozen=True):
    """One node's view of a step. Its indices count the step's nodes, which may be fewer than the run's."""

    id: str
    node_index: int
    node_count: int
    node_list: str
    ranks_per_node: int
    addresses: dict[int, str]  # By node index. It has at least this node's neighbors in the tree.
    # If the nodes differ in `ranks_per_node`: (node count, ranks on each) of consecutive nodes.
    uneven_blocks: tuple[tuple[int, int], ...] = ()

    @property
    def blocks(self) -> tuple[tuple[int, int], ...]:
        return self.uneven_blocks or ((self.node_count, self.ranks_per_node),)

    @property
    def rank_count(self) -> int:
        return self.get_first_rank(self.node_count)

    def get_rank(self, local_rank: int) -> int:
        return self.get_first_rank(self.node_index) + local_rank

    def get_first_rank(self, node_index: int) -> int:
        rank = 0
        for node_count, ranks_per_node in self.blocks:
            rank += min(node_index, node_count) * ranks_per_node
            node_index = max(0, node_index - node_count)
        return rank


class RunContext(Struct, frozen=True):
    """One node's view of a run."""

    node_name: str
    secret: bytes
    command_step: Step
    command: Command  # As it was submitted.
    node_variables: dict[str, str]  # What every process of the run gets on this node.
    is_once: bool
    pmi_port: int
    cores: list[list[int]]  # The CPUs of each physical core.
    gpus: list[str]  # As `gpu_variable` names them.
    gpu_variable: str = CUDA_VARIABLE
    pmi_host: str = "127.0.0.1"  # On the loopback interface.


def derive_key(secret: bytes, purpose: bytes) -> bytes:
    return hmac.digest(secret, purpose, "sha256")


def expand_node_list(node_list: str) -> list[str]:
    """Invert `format_ordered_host_list`. ClusterShell would sort the names, and is too slow for a handoff."""
    names: list[str] = []
    for pattern in _HOST_PATTERN.findall(node_list):
        prefix, *parts = pattern.replace("]", "[").split("[")
        prefixes = [prefix]
        for ranges, text in zip(parts[::2], parts[1::2], strict=True):
            numbers = _expand_ranges(ranges)
            prefixes = [f"{prefix}{number}{text}" for prefix in prefixes for number in numbers]
        names += prefixes
    return names


def _expand_ranges(ranges: str) -> list[str]:
    numbers: list[str] = []
    for item in ranges.split(","):
        if "-" in item:
            first, last = item.split("-")
            numbers += map(f"%0{len(first)}d".__mod__, range(int(first), int(last) + 1))
        else:
            numbers.append(item)
    return numbers


def read_cores() -> list[list[int]]:
    """Group the CPUs of this process by physical core, in the order of their packages."""
    cores: dict[tuple[int, int], list[int]] = {}
    for cpu_index in sorted(os.sched_getaffinity(0)):
        topology = Path(f"/sys/devices/system/cpu/cpu{cpu_index}/topology")
        try:
            package_id = int((topology / "physical_package_id").read_text())
            first_sibling = int(re.split("[,-]", (topology / "thread_siblings_list").read_text())[0])
        except OSError:  # A container may hide the topology.
            package_id, first_sibling = 0, cpu_index
        cores.setdefault((package_id, first_sibling), []).append(cpu_index)
    return [cores[key] for key in sorted(cores)]


def select_share(items: Sequence[_Item], local_rank: int, ranks_per_node: int) -> Sequence[_Item]:
    """Return a contiguous block of `items`. With more ranks than items, adjacent ranks share one."""
    start = local_rank * len(items) // ranks_per_node
    return items[start : max(start + 1, (local_rank + 1) * len(items) // ranks_per_node)]


def select_cpus(cores: list[list[int]], local_rank: int, ranks_per_node: int) -> tuple[int, ...]:
    """Return the rank's affinity, or nothing if it has the whole node."""
    if ranks_per_node == 1:
        return ()
    if ranks_per_node > len(cores):
        cores = [[cpu_index] for core in cores for cpu_index in core]
    return tuple(itertools.chain.from_iterable(select_share(cores, local_rank, ranks_per_node)))


def describe_rank(rank: int, node_name: str) -> str:
    return f"rank {rank} on {node_name}"


def describe_exit(exit_code: int) -> str:
    return f"exit code {exit_code}" if exit_code >= 0 else f"killed by signal {-exit_code}"
