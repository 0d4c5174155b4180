"""What one step has changed, until `Scheduler.run_step` turns it into records and messages."""

from dataclasses import dataclass, field
from typing import Literal

from nodelease.protocol.message import Message
from nodelease.protocol.service_host import PilotProcess
from nodelease.scheduler.agents.messages import SetTerms
from nodelease.scheduler.audit import AuditedCall
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.records import Record

PeerRole = Literal["agent", "pilot", "service"]


@dataclass(slots=True)
class Outbox:
    records: dict[Record, None] = field(default_factory=dict)
    deleted_keys: list[str] = field(default_factory=list)
    stored_nodes: dict[Node, None] = field(default_factory=dict)
    # Each of the next three is sent its present terms, if it lacks them.
    nodes: dict[Node, None] = field(default_factory=dict)
    pilots: dict[Pilot, None] = field(default_factory=dict)
    service_hosts: dict[str, None] = field(default_factory=dict)
    messages: list[tuple[PeerRole, str, Message]] = field(default_factory=list)
    terms: list[SetTerms[str]] = field(default_factory=list)  # The messages for agents.
    fenced_pilots: list[PilotProcess] = field(default_factory=list)
    calls: dict[AuditedCall, None] = field(default_factory=dict)  # Those that have changed a record.
    topics: dict[str, None] = field(default_factory=dict)
    revoked_nodes: dict[str, str] = field(default_factory=dict)  # Former owners that no event names yet.
    overdue_s: dict[str, float] = field(default_factory=dict)  # Of those nodes, as in `Event`.
    restarted_runs: list[Run] = field(default_factory=list)  # Urgent ones, whose command is checked again.
    fence_epoch: int | None = None  # The latest epoch that this step has issued for a fence.
    has_handoff_report: bool = False
    has_complete_handoff: bool = False  # An urgent request has all its proofs, or all its first answers.
