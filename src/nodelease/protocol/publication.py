"""Messages between a pilot and its publisher process. Each is one line of JSON."""

from msgspec import Struct


class PublicationRequest(Struct):
    attempts: list[tuple[str, int, int]] = []  # (staging directory, task id, recorded attempt) to publish.
    listed_directories: list[str] = []  # Staging directories.
    checked_directory: str = ""  # A staging directory that the user must be able to create or write to.


class PublicationReply(Struct):
    staged_task_ids: dict[str, list[int]] = {}  # By listed directory.
    errors: list[str] = []
    settled_task_ids: set[int] = set()  # Of `attempts`: published, or the task has removed its directory.
