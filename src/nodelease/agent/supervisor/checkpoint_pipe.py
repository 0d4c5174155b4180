"""The supervisor's end of the named pipe on which a pilot's tasks report checkpoints."""

import contextlib
import os
from pathlib import Path

from nodelease.client.checkpoints import PIPE_VARIABLE

_PIPE_BYTES = 2**16  # Its default capacity, so one read takes only whole lines.
_MAX_ID_LENGTH = 18


class CheckpointPipe:
    def __init__(self, run_directory: Path) -> None:
        """Replace the pipe of the former grant, or raise OSError. Only the owner learns the random name."""
        directory = f"{run_directory}/checkpoints"
        try:
            for name in os.listdir(directory):
                os.unlink(f"{directory}/{name}")
        except FileNotFoundError:
            os.mkdir(directory)
        os.chmod(directory, 0o711)
        self._path = f"{directory}/{os.urandom(16).hex()}"
        os.mkfifo(self._path)
        os.chmod(self._path, 0o622)
        # As a writer too, it never reads the end of the file.
        self.descriptor = os.open(self._path, os.O_RDWR | os.O_NONBLOCK)

    def add_variable(self, environment: dict[str, str]) -> None:
        environment[PIPE_VARIABLE] = self._path

    def read_task_ids(self) -> set[int]:
        words: list[bytes] = []
        with contextlib.suppress(BlockingIOError):
            words = os.read(self.descriptor, _PIPE_BYTES).split()
        return {int(word) for word in words if word.isdigit() and len(word) <= _MAX_ID_LENGTH}
