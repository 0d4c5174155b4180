"""The records of restores, which keep a generation from being used twice.

Each restore has one file in `output_directory`, which contains its generation. A restored member notes that
file's path in its data directory, and the one that completes a majority renames it before its first start.
"""

import contextlib
import os
import tempfile
from pathlib import Path

from nodelease.files import replace_synced_file, sync_path
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import GENERATION_SHIFT

MAX_GENERATION = (1 << 53 - GENERATION_SHIFT) - 1
RECORD_DIRECTORY_NAME = ".store-generations-v1"
PENDING_FILE_NAME = "unstarted-restore"

_STARTED_SUFFIX = ".started"


def get_record_path(output_directory: str, generation: int, digest: str) -> Path:
    """The members of one restore have the same `digest`."""
    return Path(output_directory, RECORD_DIRECTORY_NAME, f".{generation}-{digest}").absolute()


def require_unused_generation(record_path: Path, generation: int, source_generation: int) -> None:
    """Raise unless `generation` exceeds those of the source, of other restores, and of all that started."""
    directory = record_path.parent
    try:
        paths = [path for path in directory.iterdir() if path.is_file()] if directory.exists() else []
        generations = [int(path.read_text()) for path in paths if path != record_path]
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read the generations in {directory}: {error}") from None
    min_generation = max([source_generation, *generations]) + 1
    if _get_started_path(record_path) in paths and generation + 1 == min_generation:
        raise InvalidInputError(
            f"{generation=} has already started; start this member with an empty data directory, so that it "
            f"copies the others' data, or restore every member with --generation {min_generation}"
        )
    if not min_generation <= generation <= MAX_GENERATION:
        raise InvalidInputError(
            f"{generation=} is not between {min_generation}, the first unused one, and {MAX_GENERATION}"
        )


def record_restore(record_path: Path, generation: int, data_directory: Path) -> None:
    """Members may call this concurrently, so each writes its temporary file in a directory of its own."""
    try:
        record_path.parent.mkdir(exist_ok=True)
        sync_path(record_path.parent.parent)
        with tempfile.TemporaryDirectory(dir=record_path.parent) as temporary:
            replace_synced_file(partial_path := Path(temporary, "partial"), f"{generation}\n".encode())
            partial_path.replace(record_path)
        sync_path(record_path.parent)
        replace_synced_file(data_directory / PENDING_FILE_NAME, bytes(record_path))
    except OSError as error:
        raise InvalidInputError(f"cannot record {generation=}: {error}") from None


def record_member_start(data_directory: Path, name: str, member_count: int) -> None:
    """Raise unless a later restore will see that this generation has started, once it can have a quorum.

    Until then it has issued no epoch, and the other members must still be restored.
    """
    if not (pending_path := data_directory / PENDING_FILE_NAME).exists():
        return
    record_path = Path(pending_path.read_text())
    try:
        if record_path.exists() and _join_minority(record_path, name, member_count):
            sync_path(record_path.parent)
        else:
            with contextlib.suppress(FileNotFoundError):  # Another member has completed the majority.
                record_path.rename(_get_started_path(record_path))
            sync_path(record_path.parent)
            _get_started_path(record_path).stat()
    except OSError as error:
        raise InvalidInputError(
            f"cannot record the first start after a restore in output_directory: {error}; mount it, or, "
            "if it is lost, restore every member with a higher --generation"
        ) from None
    pending_path.unlink()
    sync_path(data_directory)


def _join_minority(record_path: Path, name: str, member_count: int) -> bool:
    """Return whether `name` is among the first members to start. No client's cache can answer a creation."""
    for index in range(member_count // 2):
        link_path = record_path.with_name(f"{record_path.name}.member{index}")
        with contextlib.suppress(FileExistsError):
            link_path.symlink_to(name)  # It dangles, so it is no record.
        if os.readlink(link_path) == name:
            return True
    return False


def _get_started_path(record_path: Path) -> Path:
    return record_path.with_name(record_path.name + _STARTED_SUFFIX)
