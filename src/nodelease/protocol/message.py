"""The base types of the wire protocol."""

from typing import Literal

from msgspec import Struct

from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.limits import FiniteFloat

# Peers with different versions refuse each other. Appending a field with a default keeps the version.
PROTOCOL_VERSION = 1

# Which processes of an attempt get the signal of a notice; see agent/supervisor/recipients.py.
SignalTarget = Literal["auto", "main", "all", "handlers"]
POOL_VARIABLE = "NODELEASE_WORKER_POOL"  # Its value is the pool's id. It marks a task as a worker.
KEEP_WARM_VARIABLE = "NODELEASE_KEEP_WARM"  # With it, an idle function worker stays beside other tasks.


class Message(Struct, array_like=True, tag=True):
    """A top-level message. Its class name is its tag on the wire."""


class Part(Struct, array_like=True, frozen=True):
    """A value inside a message."""


class LeaderAnnouncement(Message):
    """Leader to any peer: send all further messages here, starting with your complete state."""

    term: int
    cluster_time_s: float | None = None  # When it was sent. It is repeated, to keep `ClockWitness` accurate.
    peer_clock_s: float | None = None  # The receiver's clock had reached this at `cluster_time_s`.


class ClockWitness(Part, frozen=True):
    """In a hello: bounds of cluster time, from the announcements of `term` and the sender's clock."""

    term: int
    cluster_time_s: FiniteFloat  # The lower bound.
    max_cluster_time_s: FiniteFloat | None = None  # None until an announcement has had a `peer_clock_s`.


class LeaseTimeouts(Part, frozen=True):
    """The timeouts from which a pilot concludes that an attempt on a silent node is dead."""

    node_lease_s: float
    lease_margin_s: float
    outage_limit_s: float


class Command(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """An argument vector and its context. It never passes through a shell."""

    argv: tuple[str, ...]
    working_directory: str = "/"
    environment: dict[str, str] = {}
    worker_request: bytes | None = None  # See `TaskSpec`. Only a task has one.
    inheritance: Inheritance | None = None  # `environment` takes precedence over its variables.
