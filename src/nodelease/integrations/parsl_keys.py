"""Records a workflow's submissions, so that the next run cancels them if the watchdog was killed too."""

import contextlib
import fcntl
import hashlib
import os
import socket
from pathlib import Path

from nodelease.client.client import QueueClient
from nodelease.integrations.parsl_watchdog import cancel_submissions

KEYS_PER_BYTE = 100


class SubmissionKeys:
    """A key is a random prefix and an index. A file has the prefix in its name, and a byte for each block.

    A live workflow locks its file. The name depends on the host, because a shared file system may keep locks
    per host, and on the path, because a copy of the directory has no locks.
    """

    def __init__(self, directory: Path, pilot: str, endpoints: str) -> None:
        self._directory, self._pilot = directory.resolve(), pilot
        identity = ascii((socket.gethostname(), str(self._directory), endpoints, pilot))
        self._stem = f".nodelease-keys-{hashlib.sha256(identity.encode()).hexdigest()[:16]}"
        self._prefix, self._key_count = os.urandom(16).hex(), 0
        self._path = self._directory / f"{self._stem}.{self._prefix}"
        self._file_cleanup = contextlib.ExitStack()
        self._descriptor: int | None = None

    def cancel_abandoned_submissions(self, client: QueueClient) -> None:
        for path in self._directory.glob(f"{self._stem}.*"):
            with contextlib.suppress(OSError), path.open("r+b") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                indexes = range(len(file.read()) * KEYS_PER_BYTE)
                cancel_submissions(client, self._pilot, [f"{path.suffix[1:]}-{index}" for index in indexes])
                path.unlink()

    def create_file(self) -> None:
        """Without a writable directory or without locks, only the watchdog cancels the submissions."""
        with contextlib.suppress(OSError):
            unlocked_path = self._directory / f".nodelease-{self._prefix}"
            descriptor = os.open(unlocked_path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
            self._file_cleanup.callback(os.close, descriptor)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                unlocked_path.rename(self._path)
            finally:
                unlocked_path.unlink(missing_ok=True)
            self._descriptor = descriptor

    def create_key(self) -> str:
        index, self._key_count = self._key_count, self._key_count + 1
        if self._descriptor is not None and index % KEYS_PER_BYTE == 0:
            with contextlib.suppress(OSError):
                os.pwrite(self._descriptor, b".", index // KEYS_PER_BYTE)
        return f"{self._prefix}-{index}"

    def close_file(self) -> None:
        self._descriptor = None
        self._file_cleanup.close()

    def delete_file(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()
        self.close_file()
