"""Messages between a pilot and its publisher process. Each is one line of JSON."""

from msgspec import Struct

# (staging directory, task id, recorded attempt, `Task.original_id`)
StagedAttempt = tuple[str, int, int, int | None]


class PublicationRequest(Struct):
    attempts: list[StagedAttempt] = []  # To publish.
    listed_directories: list[str] = []  # Staging directories.
    checked_directory: str = ""  # A staging directory that the user must be able to create or write to.


class PublicationReply(Struct):
    staged_task_ids: dict[str, list[int]] = {}  # By listed directory.
    errors: list[str] = []
    settled_task_ids: set[int] = set()  # Of `attempts`: published, or the task has removed its directory.
