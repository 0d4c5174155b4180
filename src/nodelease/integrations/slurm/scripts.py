"""An urgent script as it is submitted, and the files that hold its state. See script_wrapper.py."""

import contextlib
import itertools
import json
import os
import pwd
import shlex
import shutil
import sys
import tempfile
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import Future, wait
from functools import partial
from pathlib import Path
from typing import Any, Generic, TypeVar, get_args

from nodelease.directory_markers import require_mounted_directory
from nodelease.file_calls import start_file_thread
from nodelease.integrations.slurm.batch_system import ScriptPendingError, ScriptState
from nodelease.integrations.slurm.command_line import COMMAND_TIMEOUT_S, run_binary_command, run_command
from nodelease.output_files import delete_output_directory
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.protocol.pool import StartLimit

MAX_SCRIPT_BYTES = 2**26  # Slurm's own limit is 4 MiB by default.
MIN_READ_TIMEOUT_S = 1.0
SCRIPT_WAIT_S = 0.5  # A longer read of a script continues while the bridge serves other requests.
_ValueT = TypeVar("_ValueT")
_PYTHON_PATH = os.path.realpath(sys.executable)
# With these, Slurm may not start the job on the nodes, or at the time, that the scheduler has chosen.
_SCHEDULING_OPTIONS = {
    "--nodelist": "-w",
    "--nodefile": "-F",
    "--contiguous": None,
    "--dependency": "-d",
    "--begin": "-b",
    "--reboot": None,
}


class BatchScript:
    def __init__(self, path: str, content: bytes) -> None:
        """Reject what sbatch would reject without the wrapper, and what cannot be one urgent job."""
        self.content = content
        lines = content.split(b"\n")
        self._header = list(itertools.takewhile(lambda line: line.lstrip()[:1] in (b"", b"#"), lines))
        self._words = [
            word for line in self._header for word in _split_directive(line, ("#SBATCH", "#SLURM"))
        ]
        pbs_options = {word[:2] for line in self._header for word in _split_directive(line, ("#PBS",))}
        for is_invalid, cause in (
            (not content.startswith(b"#!") or not lines[0][2:].strip(), "does not start with #!INTERPRETER"),
            (b"\0" in content, "contains a NUL character"),
            (b"\r\n" in content, "has DOS line breaks; convert it with dos2unix"),
            (len(content) > MAX_SCRIPT_BYTES, f"exceeds {MAX_SCRIPT_BYTES=}"),
            (self.has_option("--array", "-a"), "has #SBATCH --array, but a request is one job"),
            (not pbs_options.isdisjoint(("-t", "-J")), "has #PBS -t or -J, but a request is one job"),
            ("-a" in pbs_options, "has #PBS -a, but nodelease selects the start time; remove it"),
            (
                not {"hetjob", "packjob"}.isdisjoint(self._words),
                "has #SBATCH hetjob, but a request is one job",
            ),
            (
                "--wait" in self._words or "-W" in self._words,
                "has #SBATCH --wait; pass --wait to the request",
            ),
            *(
                (
                    self.has_option(name, short_name),
                    f"has #SBATCH {name}, but nodelease selects the nodes and the start time; remove it",
                )
                for name, short_name in _SCHEDULING_OPTIONS.items()
            ),
            (
                any("[" in value or "*" in value for value in self._list_values("--constraint", "-C")),
                "has #SBATCH --constraint with brackets or a count; name features that each node must have",
            ),
        ):
            if is_invalid:
                raise InvalidInputError(f"the script {path} {cause}")

    def has_option(self, long_name: str, short_name: str | None = None) -> bool:
        return bool(self._list_values(long_name, short_name))

    def _list_values(self, long_name: str, short_name: str | None) -> list[str]:
        """Return the text after each use of an option. sbatch also accepts a prefix of a long name."""
        values = []
        for word, next_word in itertools.pairwise([*self._words, ""]):
            name, separator, value = word.partition("=")
            if len(name) > len("--x") and long_name.startswith(name):
                values.append(value if separator else next_word)
            elif word[:2] == short_name:
                values.append(word[2:] or next_word)
        return values

    def create_wrapper(
        self,
        directory: Path,
        latest_start_time: float,
        arguments: list[str],
        variables: dict[str, str],
        walltime_s: float,
    ) -> bytes:
        """Return the text for sbatch. The script's header is a comment in Python too."""
        slurm_search_path = os.path.dirname(shutil.which("scontrol") or "/usr/bin/")
        parameters = (
            str(directory),
            latest_start_time,
            self.content,
            arguments,
            variables,
            walltime_s,
            slurm_search_path,
        )
        return b"\n".join(
            [
                b"#!%s -IS" % os.fsencode(_PYTHON_PATH),
                b"# coding: latin-1",
                b"# " + self._header[0].replace(b"\r", b" "),
                *(line.replace(b"\r", b" ") for line in self._header[1:]),
                Path(__file__).with_name("script_wrapper.py").read_bytes(),
                b"sys.exit(run_script%a)\n" % (parameters,),
            ]
        )


def parse_interpreter_line(wrapper: bytes) -> bytes:
    """Return the first line of the script that `wrapper` runs."""
    return wrapper.split(b"\n", 3)[2].removeprefix(b"# ") + b"\n"


def _split_directive(line: bytes, prefixes: Collection[str]) -> list[str]:
    text = os.fsdecode(line)
    text = next((text.removeprefix(prefix) for prefix in prefixes if text.startswith(prefix)), "")
    try:
        return shlex.split(text, comments=True)
    except ValueError:  # sbatch reports an unmatched quote.
        return text.split()


def read_script(path: str, account: pwd.struct_passwd) -> BatchScript:
    try:
        argv = ["head", f"--bytes={MAX_SCRIPT_BYTES + 1}", "--", path]
        return BatchScript(path, run_binary_command(argv, account=account, cwd="/"))
    except UnavailableError as error:
        raise InvalidInputError(f"Unable to open the script as user {account.pw_name!r}: {error}") from None


class BackgroundReader(Generic[_ValueT]):
    """Runs calls that depend on users' file systems, which may hang."""

    def __init__(self) -> None:
        self._reads: dict[str, tuple[float, Future[_ValueT]]] = {}  # By key, with the start time.

    def fetch_value(self, key: str, read_value: Callable[[], _ValueT]) -> _ValueT:
        """Raise ScriptPendingError until the read has ended. Only the first call waits for it."""
        oldest_time_s = read_clock_s() - 3 * COMMAND_TIMEOUT_S
        self._reads = {name: read for name, read in self._reads.items() if read[0] > oldest_time_s}
        if key not in self._reads:
            self._reads[key] = read_clock_s(), start_file_thread(read_value)
            wait([self._reads[key][1]], SCRIPT_WAIT_S)
        if not self._reads[key][1].done():
            raise ScriptPendingError(f"the files of request {key} are being read")
        return self._reads.pop(key)[1].result()


class ScriptDirectories:
    """One directory for each request, which belongs to the account of its job. Its file system may hang."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._call: Future[Any] | None = None  # The latest.
        self._called_at_s = 0.0
        self._read_duration_s = 0.0  # Of the latest read, even if it has ended after its timeout.

    def create_directory(self, key: str, account: pwd.struct_passwd) -> Path:
        """A repeated call changes no state."""
        directory, partial_directory = self._path / key, self._path / f".{key}"

        def create_files() -> None:
            require_mounted_directory(self._path.parent)
            with contextlib.suppress(FileExistsError):
                self._path.mkdir()
                self._path.chmod(0o755)
            if not directory.exists():
                _delete_directory(partial_directory)
                partial_directory.mkdir(mode=0o700)
                (partial_directory / "pending").touch()
                os.chown(partial_directory, account.pw_uid, -1)
                partial_directory.rename(directory)

        self._run_call(create_files)
        try:
            run_command(["test", "-w", str(directory), "-a", "-x", _PYTHON_PATH], account=account, cwd="/")
        except UnavailableError:
            raise InvalidInputError(
                f"user {account.pw_name!r} cannot reach {directory} or run {_PYTHON_PATH}"
            ) from None
        return directory

    def read_states(self) -> dict[str, ScriptState]:
        """Return them by key. A file system that is only slow gets a longer timeout in the next call."""
        timeout_s = min(MIN_READ_TIMEOUT_S + 2 * self._read_duration_s, COMMAND_TIMEOUT_S)
        return self._run_call(self._list_states, timeout_s)

    def permit_start(self, key: str, start_limits: Mapping[str, StartLimit] | None) -> None:
        def create_file() -> None:
            # A job of release 0.4.0 has no directory. Neither of these calls follows a link.
            with contextlib.suppress(FileNotFoundError):
                descriptor, path = tempfile.mkstemp(dir=self._path / key)
                with open(descriptor, "w") as file:
                    os.fchmod(descriptor, 0o644)
                    file.write("" if start_limits is None else json.dumps(start_limits))
                os.rename(path, self._path / key / "permitted")

        self._run_call(create_file)

    def refuse_start(self, key: str) -> None:
        """It has no effect on a script that has started."""

        def rename_file() -> None:
            with contextlib.suppress(FileNotFoundError):
                (self._path / key / "pending").rename(self._path / key / "refused")

        self._run_call(rename_file)

    def delete_directories(self, keys: Collection[str]) -> None:
        for key in keys:
            self._run_call(partial(_delete_directory, self._path / key))

    def _list_states(self) -> dict[str, ScriptState]:
        """Unlike a lookup, a listing makes a network file system check its cache."""
        require_mounted_directory(self._path.parent)
        states: dict[str, ScriptState] = {}
        for key in _list_names(self._path):
            names = _list_names(self._path / key)
            states[key] = next((state for state in get_args(ScriptState) if state in names), "started")
        self._read_duration_s = read_clock_s() - self._called_at_s
        return states

    def _run_call(self, function: Callable[[], _ValueT], timeout_s: float = COMMAND_TIMEOUT_S) -> _ValueT:
        """Calls never overlap. One fails at once if its predecessor has already hung for `timeout_s`."""
        try:
            if self._call is None or wait([self._call], self._called_at_s + timeout_s - read_clock_s()).done:
                self._called_at_s = read_clock_s()
                call = start_file_thread(function)
                self._call = call
                if wait([call], timeout_s).done:
                    return call.result()
            raise TimeoutError("the file system does not answer")
        except OSError as error:
            raise UnavailableError(f"cannot use the scripts' directory {self._path}: {error}") from None


def _delete_directory(path: Path) -> None:
    """It stays if its user has put a subdirectory there, which can hold other users' files."""
    with contextlib.suppress(OSError):
        delete_output_directory(path)


def _list_names(directory: Path) -> list[str]:
    try:
        return os.listdir(directory)
    except FileNotFoundError:
        return []
