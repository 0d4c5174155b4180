"""Renames result directories for a pilot, in a process that has become the queue's user."""

import contextlib
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from nodelease import linux
from nodelease.files import sync_path
from nodelease.mounts import find_file_system_type
from nodelease.protocol.errors import ConflictError, NodeleaseError, NotFoundError
from nodelease.results.directories import (
    has_staged_attempt,
    list_staged_task_ids,
    publish_attempt,
    require_writable_staging_directory,
)
from nodelease.results.publication import PublicationReply, PublicationRequest

THREAD_COUNT = 16  # Concurrent syncs of receipts share the file system's commits and round trips.

_threads = ThreadPoolExecutor(THREAD_COUNT)


def _sync_publications(staging_directory: str) -> None:
    try:
        sync_path(Path(staging_directory).parent)
        with contextlib.suppress(FileNotFoundError):
            sync_path(Path(staging_directory))  # For the links.
    except PermissionError:  # The user may add entries to that directory, but not read it.
        descriptor = os.open(staging_directory, os.O_RDONLY)
        try:
            linux.sync_file_system(descriptor)
        finally:
            os.close(descriptor)


def handle_request(request: PublicationRequest) -> PublicationReply:
    reply = PublicationReply()
    directories = {attempt[0] for attempt in request.attempts}
    is_nfs = {each: find_file_system_type(each) in ("nfs", "nfs4") for each in directories}
    futures = [
        _threads.submit(publish_attempt, *each, queue_id=request.queue_id, is_nfs=is_nfs[each[0]])
        for each in request.attempts
    ]
    for (staging_directory, task_id, attempt, original_id, *_), future in zip(
        request.attempts, futures, strict=True
    ):
        try:
            future.result()
            reply.settled_task_ids.add(task_id)
        except NodeleaseError as error:
            if isinstance(error, NotFoundError):
                reply.missing_task_ids.add(task_id)
            elif has_staged_attempt(
                Path(staging_directory, f"{task_id}.{attempt}"),
                Path(staging_directory).with_name(str(original_id or task_id)),
            ):
                reply.unmoved_task_ids.add(task_id)
                if isinstance(error, ConflictError):
                    reply.refused_task_ids.add(task_id)
            reply.rename_errors[task_id] = str(error)
            reply.errors.append(str(error))
    for staging_directory in directories:
        try:
            _sync_publications(staging_directory)
        except OSError as error:
            reply.settled_task_ids -= {each[1] for each in request.attempts if each[0] == staging_directory}
            reply.errors.append(f"cannot sync the parent of {staging_directory}: {error.strerror}")
    for path in request.deleted_markers:
        with contextlib.suppress(OSError):
            os.unlink(path)
    for staging_directory in request.listed_directories:
        if not os.path.isdir(staging_directory):
            reply.absent_directories.append(staging_directory)
        try:
            reply.staged_task_ids[staging_directory] = list_staged_task_ids(staging_directory)
        except NodeleaseError as error:
            reply.errors.append(str(error))
    if request.checked_directory:
        try:
            require_writable_staging_directory(request.checked_directory)
        except NodeleaseError as error:
            reply.check_error = str(error)
            reply.errors.append(str(error))
    return reply


def serve_requests(account_error: str) -> None:
    """With `account_error`, this process has not become the user, and only answers with that."""
    for line in sys.stdin.buffer:
        request = msgspec.json.decode(line, type=PublicationRequest)
        reply = PublicationReply(errors=[account_error]) if account_error else handle_request(request)
        sys.stdout.buffer.write(msgspec.json.encode(reply) + b"\n")
        sys.stdout.buffer.flush()
        if account_error:  # The lookup may have failed only for a moment, and the next process repeats it.
            return
