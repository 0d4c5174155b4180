"""An urgent script as it is submitted, and the files that hold its state. See script_wrapper.py."""

import contextlib
import itertools
import os
import pwd
import shlex
import shutil
import sys
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import get_args

from nodelease.integrations.slurm.batch_system import ScriptState
from nodelease.integrations.slurm.command_line import run_binary_command, run_command
from nodelease.protocol.errors import InvalidInputError, UnavailableError

MAX_SCRIPT_BYTES = 2**26  # Slurm's own limit is 4 MiB by default.
_PYTHON_PATH = os.path.realpath(sys.executable)
# With these, Slurm may not start the job on the nodes, or at the time, that the scheduler has chosen.
_SCHEDULING_OPTIONS = {"--nodelist": "-w", "--nodefile": "-F", "--contiguous": None, "--dependency": "-d"}


class BatchScript:
    def __init__(self, path: str, content: bytes) -> None:
        """Reject what sbatch would reject without the wrapper, and what cannot be one urgent job."""
        self.content = content
        lines = content.split(b"\n")
        self._header = list(itertools.takewhile(lambda line: line.lstrip()[:1] in (b"", b"#"), lines))
        self._words = [word for line in self._header for word in _split_directive(line)]
        for is_invalid, cause in (
            (not content.startswith(b"#!") or not lines[0][2:].strip(), "does not start with #!INTERPRETER"),
            (b"\0" in content, "contains a NUL character"),
            (b"\r\n" in content, "has DOS line breaks; convert it with dos2unix"),
            (len(content) > MAX_SCRIPT_BYTES, f"exceeds {MAX_SCRIPT_BYTES=}"),
            (self.has_option("--array", "-a"), "has #SBATCH --array, but a request is one job"),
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
        self, directory: Path, latest_start_time: float, arguments: list[str], variables: dict[str, str]
    ) -> bytes:
        """Return the text for sbatch. The script's header is a comment in Python too."""
        parameters = (str(directory), latest_start_time, self.content, arguments, variables)
        return b"\n".join(
            [
                b"#!%s -IS" % os.fsencode(_PYTHON_PATH),
                b"# coding: latin-1",
                *(line.replace(b"\r", b" ") for line in self._header[1:]),
                Path(__file__).with_name("script_wrapper.py").read_bytes(),
                b"sys.exit(run_script%a)\n" % (parameters,),
            ]
        )


def _split_directive(line: bytes) -> list[str]:
    if not line.startswith((b"#SBATCH", b"#SLURM")):
        return []
    text = os.fsdecode(line).removeprefix("#SBATCH").removeprefix("#SLURM")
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


class ScriptDirectories:
    """One directory for each request, which belongs to the account of its job."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def create_directory(self, key: str, account: pwd.struct_passwd) -> Path:
        """A repeated call changes no state."""
        directory, partial_directory = self._path / key, self._path / f".{key}"
        with self._convert_errors():
            with contextlib.suppress(FileExistsError):
                self._path.mkdir()
                self._path.chmod(0o755)
            if not directory.exists():
                shutil.rmtree(partial_directory, ignore_errors=True)
                partial_directory.mkdir(mode=0o700)
                (partial_directory / "pending").touch()
                os.chown(partial_directory, account.pw_uid, -1)
                partial_directory.rename(directory)
        try:
            run_command(["test", "-w", str(directory), "-a", "-x", _PYTHON_PATH], account=account, cwd="/")
        except UnavailableError:
            raise InvalidInputError(
                f"user {account.pw_name!r} cannot reach {directory} or run {_PYTHON_PATH}"
            ) from None
        return directory

    def read_states(self) -> dict[str, ScriptState]:
        """Return them by key. Unlike a lookup, a listing makes a network file system check its cache."""
        states: dict[str, ScriptState] = {}
        with self._convert_errors():
            for key in _list_names(self._path):
                names = _list_names(self._path / key)
                states[key] = next((state for state in get_args(ScriptState) if state in names), "started")
        return states

    def refuse_start(self, key: str) -> None:
        """It has no effect on a script that has started."""
        with self._convert_errors(), contextlib.suppress(FileNotFoundError):
            (self._path / key / "pending").rename(self._path / key / "refused")

    def delete_directories(self, keys: Collection[str]) -> None:
        for key in keys:
            shutil.rmtree(self._path / key, ignore_errors=True)

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise UnavailableError(f"cannot use the scripts' directory {self._path}: {error}") from None


def _list_names(directory: Path) -> list[str]:
    try:
        return os.listdir(directory)
    except FileNotFoundError:
        return []
