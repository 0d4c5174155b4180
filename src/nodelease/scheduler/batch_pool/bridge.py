"""What the leader knows of the bridge. It stores none of it, because each report is complete."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from nodelease.protocol.pool import AcquisitionReport, GuaranteeTerms, NodeGroup
from nodelease.scheduler.records import ReservationRecord

BRIDGE_TIMEOUT_S = 60.0  # Three times the timeout of one of its calls to the batch system.


class Application(NamedTuple):
    """A reservation that waits for the batch system. It exists while its caller repeats the call."""

    record: ReservationRecord
    key: str  # Of its acquisition.
    deadline_time_s: float
    expiry_time_s: float


@dataclass(slots=True)
class Bridge:
    id: str | None = None
    report_time_s: float = -math.inf
    node_groups: list[NodeGroup] = field(default_factory=list)  # Empty while they are unknown.
    warnings: list[str] = field(default_factory=list)
    has_terms: bool = False  # A report of this term has stated the next four.
    guarantee: GuaranteeTerms | None = None
    guarantee_defect: str | None = None
    max_lifetime_s: float = math.inf  # Of a new ordinary holder, before a maintenance.
    maintenance_times_s: dict[str, float] = field(default_factory=dict)  # By node.
    answers: dict[str, AcquisitionReport] = field(default_factory=dict)  # By the key of an acquisition.
    applications: dict[str, Application] = field(default_factory=dict)  # By name.
    missing_counts: dict[str, int] = field(default_factory=dict)  # By reservation, as in its latest event.

    def get_refusal(self, key: str) -> str | None:
        return self.answers[key].refusal if key in self.answers else self.guarantee_defect

    def may_acquire_nodes(self, key: str, now_s: float, elected_time_s: float) -> bool:
        """A new leader expects a guaranteed part until the bridge has stated its terms."""
        if now_s > max(self.report_time_s, elected_time_s) + BRIDGE_TIMEOUT_S:
            return False
        return (not self.has_terms or self.guarantee is not None) and self.get_refusal(key) is None
