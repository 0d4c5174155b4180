"""What Slurm knows of a node: its features, CPUs, GPUs and memory."""

import os
import re
from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from nodelease.config import Pool
from nodelease.integrations.slurm.command_line import parse_records, show_records
from nodelease.protocol.pool import NodeType

FEATURE_VALUE = "yes"  # Of the label of a feature that has no `=`.


class MemoryRequest(NamedTuple):
    """The memory of a holder. 0 stands for all of its node's."""

    size_mb: int = 0
    is_per_cpu: bool = False

    @property
    def option(self) -> str:
        return f"--mem{'-per-cpu' if self.is_per_cpu else ''}={self.size_mb}"

    def limit_node_type(self, node_type: NodeType) -> NodeType:
        limit_mb = self.size_mb * (node_type.slots if self.is_per_cpu else 1)
        return replace(node_type, memory_mb=min(node_type.memory_mb, limit_mb or node_type.memory_mb))


def read_memory_request(settings: Mapping[str, str], partition: Mapping[str, str]) -> MemoryRequest:
    """With `--mem=0`, a job on a node that exceeds MaxMemPerNode or MaxMemPerCPU never starts."""
    for fields in (partition, settings):
        for key in ("MaxMemPerNode", "MaxMemPerCPU"):
            if fields.get(key, "").isdecimal() and int(fields[key]):
                node_types = read_node_types(partition=partition["PartitionName"]).values()
                return _fit_memory_request(MemoryRequest(int(fields[key]), key == "MaxMemPerCPU"), node_types)
    return MemoryRequest()


def _fit_memory_request(limit: MemoryRequest, node_types: Collection[NodeType]) -> MemoryRequest:
    """One request must fit on every node."""
    sizes_mb = [t.memory_mb / (t.slots if limit.is_per_cpu else 1) for t in node_types if t.memory_mb]
    if max(sizes_mb, default=0) <= limit.size_mb:
        return MemoryRequest()
    return limit._replace(size_mb=int(min(limit.size_mb, *sizes_mb)))


def get_allocated_memory() -> MemoryRequest:
    """Return what the calling job has on this node."""
    size_mb = int(os.environ.get("SLURM_MEM_PER_CPU", 0))
    return MemoryRequest(size_mb or int(os.environ.get("SLURM_MEM_PER_NODE", 0)), bool(size_mb))


def read_node_types(*names: str, partition: str | None = None) -> dict[str, NodeType]:
    """Return the type of each node by its name. The default is all nodes."""
    return parse_node_types(show_records("nodes", *names), partition)


def count_allocated_gpus() -> int:
    """Return the GPUs of this node that belong to the calling job or step."""
    return int(os.environ.get("SLURM_GPUS_ON_NODE", 0))


def parse_node_types(output: str, partition: str | None) -> dict[str, NodeType]:
    return {
        fields["NodeName"]: _create_node_type(fields)
        for fields in parse_records(output, "NodeName")
        if partition in (None, *fields.get("Partitions", "").split(","))
    }


def count_cpus(fields: Mapping[str, str]) -> int:
    return int(fields.get("CPUEfctv") or fields["CPUTot"])


def _create_node_type(fields: Mapping[str, str]) -> NodeType:
    features = [
        name.partition("=") for name in fields["ActiveFeatures"].split(",") if name not in ("", "(null)")
    ]
    gres = re.sub(r"\([^)]*\)", "", fields["Gres"])  # Without the sockets, as in "gpu:a100:4(S:0,1)".
    memory_mb = int(fields["RealMemory"]) - int(fields.get("MemSpecLimit", 0))
    return NodeType(
        slots=count_cpus(fields),
        labels={key: value or FEATURE_VALUE for key, _, value in features},
        gpus=sum(int(count) for count in re.findall(r"(?:^|,)gpu:(?:[^,]*:)?(\d+)(?=,|$)", gres)),
        memory_mb=memory_mb if memory_mb > 1 else 0,  # 1 is Slurm's default for a node without RealMemory.
    )


def apply_pool_settings(node_type: NodeType, pool: Pool) -> NodeType:
    return replace(
        node_type,
        slots=pool.slots or node_type.slots,
        gpus=node_type.gpus if pool.gpus is None else pool.gpus,
        memory_mb=node_type.memory_mb if pool.memory_mb is None else pool.memory_mb,
    )
