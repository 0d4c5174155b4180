"""Messages between a replica and an `AgentTable`, on one ordered link.

Both ends run one release, so the format has no compatibility rule. A `serial_number` identifies an agent's
connection. The replica draws it, so it orders the connections of all its tables.
"""

from operator import attrgetter
from typing import Generic, TypeVar

from nodelease.protocol.message import Message
from nodelease.protocol.node import (
    AgentHello,
    NodeReport,
    ProbeUnacknowledged,
    ProgramAnswer,
    SchedulerToAgent,
)

AgentT = TypeVar("AgentT", str, int)  # The state machine has names, and a link has serial numbers.
AgentMessage = NodeReport | ProgramAnswer | ProbeUnacknowledged
GrantFields = tuple[str, bytes, int, float]  # `boot_id`, `credential`, `rank` and `valid_until_s`.

# The leader applies these fields of a `NodeReport` to a whole set, and the others to each node.
get_shared_fields = attrgetter(
    "term", "nonce", "epoch", "state", "exit_estimate_s", "is_stopping", "health_error", "leave_at_s"
)


class Authority(Message):
    """The table may act for the leader of `term` until `end_time_s`.

    It follows the terms of every earlier commit. So a table that has missed a fence stops renewing the lease
    as early as a deposed leader would.
    """

    term: int
    clock_offset_s: float  # Cluster time minus this machine's clock.
    end_time_s: float
    node_lease_s: float


class SetTerms(Message, Generic[AgentT]):
    """One message for each of `agents`. Its times are cluster times.

    A `RenewNode` lets the table renew the leases of its epoch until a `Revoke`, as a pilot's `Grant` does.
    """

    message: SchedulerToAgent
    agents: list[AgentT]
    grants: list[GrantFields] = []  # For a `Grant`, of each agent.
    launch_addresses: dict[int, str] = {}  # By rank. It has the peers of each of these ranks.
    output_suffix: str = ""  # A rank's log is `output_path`, the rank and this.

    def select_agents(self, serial_numbers: list[int], grants: list[GrantFields]) -> "SetTerms[int]":
        return SetTerms(self.message, serial_numbers, grants, self.launch_addresses, self.output_suffix)


class CloseAgent(Message):
    serial_number: int


class AgentOpened(Message):
    """The peer has presented the certificate of the agent `name`, and has sent `hello`."""

    serial_number: int
    name: str
    created_at_s: float
    hello: AgentHello


class SetReport(Message):
    """Each of the agents has sent `message`.

    A `NodeReport` has no lease. Its `clock_s` is 0, unless it has another time on the agent's clock.
    """

    message: AgentMessage
    serial_numbers: list[int]
    expired_epoch: int = 0  # The agents will ignore the Grant of this epoch that they were sent.
    # By serial number, the reports that equal `message` only in `get_shared_fields`.
    variants: dict[int, NodeReport] = {}


class Heartbeats(Message):
    """Each of the agents has repeated its latest report of `term`."""

    term: int
    serial_numbers: list[int]


class AgentClosed(Message):
    """It follows each connection once, also without `AgentOpened`."""

    serial_number: int


ToTable = Authority | SetTerms[int] | CloseAgent
FromTable = AgentOpened | SetReport | Heartbeats | AgentClosed
