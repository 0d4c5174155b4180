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
    # Only tasks/QUEUE/FILE counts: output_directory may have moved, or have another mount point on the node.
    real_path = Path(output_directory, *Path(path).parts[-3:]).resolve()
    # The pilot may be more privileged than the user, so the path must not lead to any other file.
    if not real_path.is_relative_to(Path(output_directory).resolve()):
        raise NodeleaseError(f"the output file {path} is outside {output_directory=}")
    descriptor = os.open(real_path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    try:
        file_status = os.fstat(descriptor)
        if not stat.S_ISREG(file_status.st_mode):
            raise NodeleaseError(f"the output file {path} is not a regular file")
        return os.pread(descriptor, MAX_CHUNK_BYTES, min(offset, file_status.st_size))
    finally:
        os.close(descriptor)
