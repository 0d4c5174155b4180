"""Reading and deleting the recorded output of an attempt."""

import asyncio
import contextlib
import logging
import os
import sys
from functools import partial
from pathlib import Path

from nodelease.directory_markers import require_mounted_directory
from nodelease.file_calls import FileCallPool
from nodelease.output_files import delete_output_file, format_loss_notice, read_output_file
from nodelease.protocol.attempts import Outcome, Output
from nodelease.protocol.errors import NodeleaseError, NotFoundError

MAX_CHUNK_BYTES = 4 * 2**20
THREAD_COUNT = 16
CHECK_TIMEOUT_S = 1.0

_logger = logging.getLogger(__name__)
_file_calls = FileCallPool(THREAD_COUNT)


async def read_output(output: Output | None, offset: int, output_directory: str) -> bytes:
    """Return the next chunk of `output` from `offset`, or no bytes at its end."""
    if output is None:
        return b""
    notice = format_loss_notice(output.error)
    if not output.path:
        return (output.inline + notice)[offset:]
    path = _locate_file(output.path, output_directory)
    try:
        return await _file_calls.run_call(partial(read_output_file, path, offset, MAX_CHUNK_BYTES, notice))
    except OSError as error:
        if isinstance(error, FileNotFoundError) and notice:
            await _file_calls.run_call(partial(_require_mount, output_directory, f"read {output.path}"))
            return notice[offset:]
        is_deleted = isinstance(error, FileNotFoundError) and await _file_calls.run_call(path.parent.is_dir)
        error_type = NotFoundError if is_deleted else NodeleaseError
        raise error_type(f"cannot read the output file {output.path}: {error.strerror}") from None


async def explain_unreadable_output(outcome: Outcome, output_directory: str) -> str | None:
    """Return None if both streams can be opened, or if the file system has not answered in time."""
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CHECK_TIMEOUT_S):
                for output in (outcome.stdout, outcome.stderr):
                    await read_output(output, sys.maxsize, output_directory)
    except NodeleaseError as error:
        return str(error)
    return None


async def list_output_names(path: str, output_directory: str) -> set[str]:
    """Return the file names in the directory of the output file `path`."""
    directory = _locate_file(path, output_directory).parent

    def list_names() -> set[str]:
        try:
            return set(os.listdir(directory))
        except FileNotFoundError:
            _require_mount(output_directory, f"list {directory}")
            return set()
        except OSError as error:
            raise NodeleaseError(f"cannot list {directory}: {error.strerror}") from None

    return await _file_calls.run_call(list_names)


async def delete_outputs(paths: list[str], output_directory: str) -> None:
    """Delete output files. Those that this account may not delete are left, with a warning."""

    def delete_files() -> None:
        errors = []
        for path in paths:
            try:
                delete_output_file(_locate_file(path, output_directory))
            except FileNotFoundError:
                _require_mount(output_directory, f"delete {path}")
            except (OSError, NodeleaseError) as error:
                errors.append(f"{path}: {error}")
        if errors:
            _logger.warning("cannot delete %d output files, such as %s", len(errors), errors[0])

    await _file_calls.run_call(delete_files)


def _require_mount(output_directory: str, action: str) -> None:
    try:
        require_mounted_directory(Path(output_directory))
    except OSError as error:
        raise NodeleaseError(f"the pilot's service host cannot {action}: {error}") from None


def _locate_file(path: str, output_directory: str) -> Path:
    # Only QUEUE/FILE counts: output_directory may have moved, or have another mount point on the node.
    *_, queue_name, file_name = Path("/", path).parts
    if queue_name in ("/", ".."):
        raise NodeleaseError(f"the output file {path} is outside {output_directory=}")
    return Path(output_directory, "tasks", queue_name, file_name)
