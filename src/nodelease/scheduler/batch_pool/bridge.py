"""What the leader knows of the bridge. It stores none of it, because each report is complete."""

import math
from dataclasses import dataclass, field

from nodelease.protocol.pool import NodeGroup


@dataclass(frozen=True, slots=True)
class Bridge:
    id: str | None = None
    report_time_s: float = -math.inf
    node_groups: list[NodeGroup] = field(default_factory=list)  # Empty while they are unknown.
    warnings: list[str] = field(default_factory=list)
