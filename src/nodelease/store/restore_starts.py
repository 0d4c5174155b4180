"""Whether a restored member has started. A generation in which none has started has issued no epoch.

A restore creates a file `.unstarted-GENERATION-NAME` among the records of generations, and notes its path
in the data directory. The member renames that file before its first start.
"""

from pathlib import Path

from nodelease.files import sync_path
from nodelease.protocol.errors import InvalidInputError

PENDING_FILE_NAME = "unstarted-restore"


def get_unstarted_path(record_directory: Path, generation: int, name: str) -> Path:
    return record_directory / f".unstarted-{generation}-{name}"


def has_started_member(record_directory: Path, generation: int) -> bool:
    return any(record_directory.glob(f".started-{generation}-*"))


def record_member_start(data_directory: Path) -> None:
    """Raise unless a later restore will see that this member has started."""
    if not (pending_path := data_directory / PENDING_FILE_NAME).exists():
        return
    unstarted_path = Path(pending_path.read_text())
    started_path = unstarted_path.with_name(unstarted_path.name.replace("unstarted", "started", 1))
    try:
        if not started_path.exists():
            unstarted_path.rename(started_path)
        sync_path(started_path.parent)
    except OSError as error:
        raise InvalidInputError(
            f"cannot record the first start after a restore in output_directory: {error}; mount it, or, "
            "if it is lost, restore every member with the same --generation N, higher than any before"
        ) from None
    pending_path.unlink()
    sync_path(data_directory)
