"""What each replica measures and publishes."""

from typing import NamedTuple

from msgspec import Struct


class PeerCounts(NamedTuple):
    """The connected peers whose machines acknowledge TCP segments. A slow or stopped process counts."""

    agent_count: int
    service_host_count: int


class CallFailure(Struct, frozen=True):
    """A full-size call to a replica's `http_address` has not completed."""

    cause: str
    is_stall: bool = False  # Its machine has received the call, so the replica may only be busy.
    delays_client: bool = False  # A client has told the caller that it waits for that replica.


LOSSY_CALL = CallFailure("the transfer stalls")  # It was accepted, and then needed retransmissions.


class ReplicaReport(Struct, frozen=True, array_like=True):
    """A release may append a field with a default."""

    time_s: float  # On the writer's clock.
    agent_count: int = 0
    service_host_count: int = 0
    min_commit_s: float = 0.0  # Of its latest commits, as is the next.
    max_commit_s: float = 0.0
    calls: dict[str, CallFailure | None] = {}  # Its latest call to each other replica. None is a success.
    is_busy: bool = False  # It is short of CPU time, which explains its delays.
    can_lead: bool = False
    has_resigned: bool = False  # Recently.
    needs_answers: bool = False  # The others measure at once.
    has_stalled_request: bool = False  # The others measure by sending data, which is faster.
    has_sent_data: bool = False  # For these counts.
    # The `time_s` of the others' reports that it had read before it measured these counts.
    answered_times_s: dict[str, float] = {}
    format_version: int = 1  # The highest of the ledger that it reads.
    relay_target: str = ""  # The leader that one of its clients has recently failed to reach.
