"""Messages between a pilot and its publisher process. Each is one line of JSON.

After an upgrade in place, a running pilot starts the new release's publisher, so new fields need defaults.
"""

from typing import NamedTuple

from msgspec import Struct


class StagedAttempt(NamedTuple):
    staging_directory: str
    task_id: int
    attempt: int
    original_id: int | None = None
    marker_suffix: str = ""  # Empty if the attempt may have no marker.
    task_digest: str = ""  # For the receipt.


class PublicationRequest(Struct):
    attempts: list[StagedAttempt] = []  # To publish.
    listed_directories: list[str] = []  # Staging directories.
    checked_directory: str = ""  # A staging directory that the user must be able to create or write to.
    deleted_markers: list[str] = []  # Paths.
    queue_id: str = ""  # Of `attempts`, for their receipts.


class PublicationReply(Struct):
    staged_task_ids: dict[str, list[int]] = {}  # By listed directory.
    absent_directories: list[str] = []  # Of those: deleted, or below a missing mount.
    errors: list[str] = []
    settled_task_ids: set[int] = set()  # Of `attempts`: published and synced.
    rename_errors: dict[int, str] = {}  # By task id. They are in `errors` too.
    missing_task_ids: set[int] = set()  # Of those: the staging directory exists, and lacks the attempt's.
    unmoved_task_ids: set[int] = set()  # Of the others: the attempt's directory is still there.
    refused_task_ids: set[int] = set()  # Of `unmoved_task_ids`: the error needs the user's action.
    check_error: str = ""  # Why `checked_directory` is not writable. It is in `errors` too.
