"""Removes what an earlier attempt of a Parsl `bash_app` has appended to its `stdout` file.

Truncation would also remove the rows of other apps, so it applies only to a file with one unfinished writer.
"""

import contextlib
import hashlib
import itertools
import os
import shutil
import sys
import threading
from pathlib import Path

_OFFSET_NAME = "offset"


class WriterRegistry:
    """Each output file has a subdirectory of `directory`, with an entry for each unfinished writer.

    The workflows of one working directory share it. The subdirectory has an offset file until a second
    writer is registered.
    """

    def __init__(self, directory: Path, owner_id: str) -> None:
        self.directory, self.owner_id = directory, owner_id
        self._numbers = itertools.count()
        self._lock = threading.Lock()

    def register_writer(self, output_path: str) -> Path:
        """Return the path of the new entry."""
        subdirectory = self.directory / hashlib.sha256(os.fsencode(os.path.realpath(output_path))).hexdigest()
        with self._lock:
            try:
                subdirectory.mkdir(parents=True)
                (subdirectory / _OFFSET_NAME).touch()
            except FileExistsError:
                (subdirectory / _OFFSET_NAME).unlink(missing_ok=True)
            (entry_path := subdirectory / f"{self.owner_id}-{next(self._numbers)}").touch()
        return entry_path

    def unregister_writer(self, entry_path: Path) -> None:
        with self._lock, contextlib.suppress(OSError):  # `rmdir` fails while other writers remain.
            entry_path.with_name(_OFFSET_NAME).unlink(missing_ok=True)
            entry_path.unlink()
            entry_path.parent.rmdir()

    def close(self) -> None:
        for entry_path in list(self.directory.glob(f"*/{self.owner_id}-*")):
            self.unregister_writer(entry_path)
        with contextlib.suppress(OSError):
            self.directory.rmdir()


def discard_earlier_output(output_path: str, entry_path: Path) -> None:
    """The first attempt records the file's size. A later one moves the bytes after it to the task's log."""
    is_file = os.path.isfile(output_path) and not os.path.samestat(os.stat(output_path), os.fstat(2))
    size = os.path.getsize(output_path) if is_file else 0  # "/dev/stdout" is the log itself.
    with contextlib.suppress(FileNotFoundError), open(entry_path.with_name(_OFFSET_NAME), "r+") as record:
        if not (offset := record.read()):
            record.write(str(size))
        elif size > int(offset):
            with open(output_path, "r+b") as output:
                output.seek(int(offset))
                shutil.copyfileobj(output, sys.stderr.buffer)
                output.truncate(int(offset))
