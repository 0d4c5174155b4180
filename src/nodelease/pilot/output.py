"""Reading and deleting the recorded output of an attempt."""

import asyncio
import contextlib
import logging
import os
import stat
from collections.abc import Iterator
from pathlib import Path

from nodelease.protocol.attempts import Output
from nodelease.protocol.errors import NodeleaseError

MAX_CHUNK_BYTES = 4 * 2**20

_OPEN_FLAGS = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
_logger = logging.getLogger(__name__)


async def read_output(output: Output | None, offset: int, output_directory: str) -> bytes:
    """Return the next chunk of `output` from `offset`, or no bytes at its end."""
    if output is None:
        return b""
    if not output.path:
        return output.inline[offset:]
    try:
        return await asyncio.to_thread(_read_chunk, output.path, offset, output_directory)
    except OSError as error:
        raise NodeleaseError(f"cannot read the output file {output.path}: {error.strerror}") from None


async def delete_outputs(paths: list[str], output_directory: str) -> None:
    """Delete output files. Those that this account may not delete are left, with a warning."""

    def delete_files() -> None:
        errors = []
        for path in paths:
            try:
                with _open_directory(path, output_directory) as (directory_descriptor, file_name):
                    os.unlink(file_name, dir_fd=directory_descriptor)
            except FileNotFoundError:
                continue
            except (OSError, NodeleaseError) as error:
                errors.append(f"{path}: {error}")
        if errors:
            _logger.warning("cannot delete %d output files, such as %s", len(errors), errors[0])

    await asyncio.to_thread(delete_files)


@contextlib.contextmanager
def _open_directory(path: str, output_directory: str) -> Iterator[tuple[int, str]]:
    """Yield a descriptor of the directory of an output file, and the file's name."""
    # Only QUEUE/FILE counts: output_directory may have moved, or have another mount point on the node.
    # The user owns both, and the pilot may be more privileged, so neither may be a link.
    *_, queue_name, file_name = Path("/", path).parts
    if queue_name in ("/", ".."):
        raise NodeleaseError(f"the output file {path} is outside {output_directory=}")
    descriptor = os.open(Path(output_directory, "tasks", queue_name), _OPEN_FLAGS | os.O_DIRECTORY)
    try:
        yield descriptor, file_name
    finally:
        os.close(descriptor)


def _read_chunk(path: str, offset: int, output_directory: str) -> bytes:
    with _open_directory(path, output_directory) as (directory_descriptor, file_name):
        descriptor = os.open(file_name, _OPEN_FLAGS, dir_fd=directory_descriptor)
    try:
        file_status = os.fstat(descriptor)
        if not stat.S_ISREG(file_status.st_mode):
            raise NodeleaseError(f"the output file {path} is not a regular file")
        return os.pread(descriptor, MAX_CHUNK_BYTES, min(offset, file_status.st_size))
    finally:
        os.close(descriptor)
