"""Keeps the rows of a killed attempt out of the `stdout` file to which a Parsl app appends.

Each attempt overwrites a private file. Only the workflow's process knows the recorded attempt, so it appends.
"""

import contextlib
import os
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import parsl.utils
from parsl.app.errors import BadStdStreamFile
from parsl.data_provider.files import File

_append_lock = threading.Lock()  # Apps may share a file.


class StagedOutput(NamedTuple):
    path: str
    private_path: Path

    @contextlib.contextmanager
    def redirect_streams(self) -> Iterator[None]:
        """On the worker. The app's function gets its own arguments. `stderr` may name `path` too."""
        parse_stream = parsl.utils.get_std_fname_mode

        def get_private_stream(name: str, specification: Any) -> tuple[str, str]:
            path, mode = parse_stream(name, specification)
            if "a" not in mode or os.path.realpath(path) != os.path.realpath(self.path):
                return path, mode
            self.private_path.write_bytes(b"")  # Parsl opens both streams before it writes to either.
            return str(self.private_path), mode

        parsl.utils.get_std_fname_mode = get_private_stream
        try:
            yield
        finally:
            parsl.utils.get_std_fname_mode = parse_stream

    def append_output(self) -> None:
        """In the workflow's process, once the task has finished."""
        if not self.private_path.exists():  # No command has started, as in a `python_app`.
            return
        try:
            os.makedirs(os.path.dirname(self.path), exist_ok=True)
            with _append_lock, self.private_path.open("rb") as source, open(self.path, "ab") as target:
                shutil.copyfileobj(source, target)
        except OSError as error:
            raise BadStdStreamFile(f"cannot append to stdout={self.path!r}: {error}") from error


def find_appended_path(specification: Any, working_directory: str) -> str | None:
    """Return the regular file to which Parsl would append for `stdout=specification`."""
    if specification is None or isinstance(specification, File):  # Parsl truncates a `File`.
        return None
    try:
        name, mode = parsl.utils.get_std_fname_mode("stdout", specification)
        path = os.path.join(working_directory, name)
        is_special = path.startswith(("/dev/std", "/dev/fd/", "/proc/")) or (
            os.path.exists(path) and not os.path.isfile(path)
        )
        return path if "a" in mode and not is_special else None
    except Exception:  # The app reports an invalid value.
        return None
