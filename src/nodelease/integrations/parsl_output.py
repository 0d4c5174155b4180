"""Keeps the rows of a killed attempt out of the `stdout` file to which a Parsl app appends.

Each attempt overwrites a private file. Only the workflow's process knows the recorded attempt, so it appends.
A command that names the file may read it, so it writes there itself, and is not repeated.
"""

import contextlib
import io
import os
import re
import shutil
import sys
import threading
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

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
        parse_stream, is_repeated = parsl.utils.get_std_fname_mode, self.private_path.exists()

        def get_private_stream(name: str, specification: Any) -> tuple[str, str]:
            path, mode = parse_stream(name, specification)
            if "a" not in mode or os.path.realpath(path) != os.path.realpath(self.path):
                return path, mode
            self._write_file(io.BytesIO())  # As Parsl does. The command or `outputs` may need the path.
            is_named = _is_named_by_command(path)
            if is_named and is_repeated and os.path.getsize(path):
                raise RuntimeError(
                    f"the app names its stdout={path!r}, which may have rows of a killed attempt, so it is "
                    'not repeated; pass stdout=(path, "w")'
                )
            self.private_path.write_bytes(b"")  # Parsl opens both streams before it writes to either.
            return path if is_named else str(self.private_path), mode

        parsl.utils.get_std_fname_mode = get_private_stream
        try:
            yield
        finally:
            parsl.utils.get_std_fname_mode = parse_stream

    def append_output(self) -> None:
        """In the workflow's process, once the task has finished."""
        if self.private_path.exists():  # Otherwise no command has started, as in a `python_app`.
            with _append_lock, self.private_path.open("rb") as source:
                self._write_file(source)

    def _write_file(self, source: BinaryIO) -> None:
        try:
            os.makedirs(os.path.dirname(self.path), exist_ok=True)
            with open(self.path, "ab") as target:
                shutil.copyfileobj(source, target)
        except OSError as error:
            raise BadStdStreamFile(f"cannot append to stdout={self.path!r}: {error}") from error


def _is_named_by_command(path: str) -> bool:
    """Parsl has composed the command when it opens the streams, and passes it to no hook."""
    pattern = rf"(?<![\w.-]){re.escape(os.path.basename(path))}(?![\w.-])"
    return any(
        _may_be_directory_of(path, re.split(r"[\s<>=]", match.string[: match.start()])[-1])
        for frame, _ in traceback.walk_stack(sys._getframe())
        if frame.f_code.co_name == "remote_side_bash_executor"
        for match in re.finditer(pattern, frame.f_locals.get("executable") or "")
    )


def _may_be_directory_of(path: str, prefix: str) -> bool:
    """`prefix` precedes the base name of `path` in a command, which may expand it or change the directory."""
    if not re.fullmatch(r"[\w./-]*\w/", prefix):
        return True
    directory = os.path.dirname(os.path.abspath(path))
    is_same_directory = os.path.realpath(prefix) == os.path.realpath(directory)
    return is_same_directory or directory.endswith(os.path.basename(prefix[:-1]))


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
