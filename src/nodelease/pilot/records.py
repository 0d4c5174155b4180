"""The records of a queue's log. `TaskQueue` defines their meaning.

A change to a record or to its meaning needs a new `LOG_FORMAT_VERSION`.
"""

from msgspec import Struct

from nodelease.protocol.attempts import Outcome
from nodelease.protocol.tasks import Submission

LOG_FORMAT_VERSION = 1


class BaseRecord(Struct, array_like=True, frozen=True):
    pass


class Submitted(BaseRecord, frozen=True, tag=1):
    submission: Submission
    digest: bytes


class Admitted(BaseRecord, frozen=True, tag=2):
    """Once this is committed, the next attempt of the task may start in any open session."""

    task_id: int


class Placed(BaseRecord, frozen=True, tag=3):
    """The admitted attempt was sent to a node. This is logged after the launch."""

    task_id: int
    node: str
    epoch: int


class Withdrawn(BaseRecord, frozen=True, tag=4):
    """The admitted attempt is not running and never will be, so the task is queued again."""

    task_id: int
    may_have_started: bool = False  # Its attempt number is then not used again.
    is_counted: bool = False  # A node on which it may have started was lost, so it counts as an attempt.


class Ended(BaseRecord, frozen=True, tag=5):
    outcome: Outcome


class Cancelled(BaseRecord, frozen=True, tag=6):
    id_ranges: list[tuple[int, int]]  # Sorted, disjoint and inclusive.


class SessionOpened(BaseRecord, frozen=True, tag=7):
    """Once this is committed, attempts may start under this grant."""

    node: str
    epoch: int
    boot_id: str
    address: str
    credential: bytes


class SessionClosed(BaseRecord, frozen=True, tag=8):
    """Every attempt of the session is recorded, and no further attempt starts there."""

    node: str
    epoch: int


Record = Submitted | Admitted | Placed | Withdrawn | Ended | Cancelled | SessionOpened | SessionClosed
