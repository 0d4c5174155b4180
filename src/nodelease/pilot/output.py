"""Reading the recorded output of an attempt."""

import asyncio
import os
import stat
from pathlib import Path

from nodelease.protocol.attempts import Output
from nodelease.protocol.errors import NodeleaseError

MAX_CHUNK_BYTES = 4 * 2**20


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


def _read_chunk(path: str, offset: int, output_directory: str) -> bytes:
    # Only QUEUE/FILE counts: output_directory may have moved, or have another mount point on the node.
    # The user owns both, and the pilot may be more privileged, so neither may be a link.
    *_, queue_name, file_name = Path("/", path).parts
    if queue_name in ("/", ".."):
        raise NodeleaseError(f"the output file {path} is outside {output_directory=}")
    flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
    directory_descriptor = os.open(Path(output_directory, "tasks", queue_name), flags | os.O_DIRECTORY)
    try:
        descriptor = os.open(file_name, flags, dir_fd=directory_descriptor)
    finally:
        os.close(directory_descriptor)
    try:
        file_status = os.fstat(descriptor)
        if not stat.S_ISREG(file_status.st_mode):
            raise NodeleaseError(f"the output file {path} is not a regular file")
        return os.pread(descriptor, MAX_CHUNK_BYTES, min(offset, file_status.st_size))
    finally:
        os.close(descriptor)
