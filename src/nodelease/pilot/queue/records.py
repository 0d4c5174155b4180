"""The records of a queue's log. `TaskQueue` defines their meaning.

A change to a record or to its meaning needs a new `LOG_FORMAT_VERSION`, unless it appends a field that an
earlier release may ignore.
"""

from msgspec import Struct

from nodelease.pilot.queue.blocks import PackedBlock
from nodelease.pilot.queue.entries import IdRange
from nodelease.protocol.attempts import Outcome
from nodelease.protocol.tasks import Submission

LOG_FORMAT_VERSION = 4


class BaseRecord(Struct, array_like=True, frozen=True):
    pass


class Submitted(BaseRecord, frozen=True, tag=1):
    """Only in format version 1, in which it has the role of `Accepted`."""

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
    start_time: float | None = None  # Unix time.


class Withdrawn(BaseRecord, frozen=True, tag=4):
    """The admitted attempt is not running and never will be, so the task is queued again."""

    task_id: int
    may_have_started: bool = False  # Its attempt number is then not used again.
    is_counted: bool = False  # A node on which it may have started was lost, so it counts as an attempt.


class Ended(BaseRecord, frozen=True, tag=5):
    outcome: Outcome
    # The attempt reported no checkpoint, and ran for the longest lifetime of any holder job.
    has_outlasted_holder: bool = False


class Cancelled(BaseRecord, frozen=True, tag=6):
    id_ranges: list[IdRange]  # Sorted, disjoint and inclusive.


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
    unlocated_task_ids: list[int] = []  # Admitted tasks that may have started there, if the node was lost.


class StoredReceipt(Struct, array_like=True, frozen=True, gc=False):
    key: str
    digest: bytes
    runs: list[tuple[int, int, int]]  # (first id, tasks in each entry, entry count), in the entries' order.
    earlier_id_ranges: list[IdRange] = []  # Of a resubmission's `Receipt`, as is the next.
    skipped_id_ranges: list[IdRange] = []

    def get_ids(self) -> range:
        """Return the smallest range that contains the submission's tasks."""
        return range(min(self.runs)[0], max(first + size * count for first, size, count in self.runs))


class Accepted(BaseRecord, frozen=True, tag=9):
    """A submission. The blocks take the next ids, and omit the entries whose keys were known."""

    receipt: StoredReceipt
    blocks: list[tuple[PackedBlock, bytes]]  # With the `KeyBatch.items` of each.
    call_id: str = ""

    def count_bytes(self) -> int:
        return sum(len(packed.specs) for packed, _ in self.blocks)


class Abandoned(BaseRecord, frozen=True, tag=10):
    """Cancels the pending tasks in `id_ranges`, because `after[dependency_index]` will never succeed."""

    id_ranges: list[IdRange]
    dependency_index: int


class Purged(BaseRecord, frozen=True, tag=11):
    """Deletes the finished tasks in `id_ranges`. Only whether each succeeded remains."""

    id_ranges: list[IdRange]


class Restored(BaseRecord, frozen=True, tag=12):
    """The store was restored from a backup, so each task so far may have published a result since."""

    generation_base: int


class Staged(BaseRecord, frozen=True, tag=20):
    """The attempt has exited with 0 and has left its node. Its `Ended` follows the publication."""

    outcome: Outcome


class Skipped(BaseRecord, frozen=True, tag=27):
    """The next `id_count` ids are never issued: tasks that a restore has lost may have had them."""

    id_count: int


class CallLimited(BaseRecord, frozen=True, tag=31):
    """A retry of this call affects only the tasks below `stop_id`. With 0, it changes nothing."""

    call_id: str
    stop_id: int


Record = (
    Submitted
    | Admitted
    | Placed
    | Withdrawn
    | Ended
    | Cancelled
    | SessionOpened
    | SessionClosed
    | Accepted
    | Abandoned
    | Purged
    | Restored
    | Skipped
    | Staged
    | CallLimited
)
