"""Whether a command could start on this machine. Any call here can hang on a file system."""

import os
import re
import stat
from collections.abc import Callable

_MAX_SHEBANG_BYTES = 256  # As in the kernel, which takes a carriage return as a part of a name.
_SHEBANG_PATTERN = re.compile(rb"#![ \t]*([^ \t\n]+)[ \t]*(.*?)[ \t]*\n")
# The program that `env` starts: its whole argument, or the first word after -S if that needs no expansion.
_ENV_PROGRAM_PATTERN = re.compile(r"([^-= \t][^= \t]*)|-S\s*([\w./][\w./+-]*)(?:\s.*)?")


def explain_missing_program(
    program: str,
    working_directory: str,
    search_path: str,
    explain_binary: Callable[[str], str | None] = lambda _: None,
    *,
    checks_interpreter: bool = True,
) -> str | None:
    """Return why `program` cannot start, or None if it can. Raise `OSError` if that is unknown.

    `explain_binary` returns what the executable file at a path lacks, such as a shared library.
    """
    try:
        if not _read_mode(os.path.join(working_directory, ".")):  # It needs the permission to enter.
            return f"the working directory {working_directory!r} is not a directory"
    except PermissionError:
        return f"the user cannot enter the working directory {working_directory!r}"
    directories = [""] if "/" in program else search_path.split(os.pathsep)
    cause = f"does not exist in {working_directory!r}" if "/" in program else "is not in PATH"
    if program.startswith("/"):
        cause = "does not exist"
    for directory in directories:
        try:
            mode = _read_mode(path := os.path.join(working_directory, directory, program))
        except PermissionError:  # A search of PATH skips such a directory.
            cause = "is in a directory that the user cannot enter" if "/" in program else cause
            continue
        if stat.S_ISREG(mode) and mode & 0o111:
            if not os.access(path, os.X_OK, effective_ids=True):  # Also on a mount with noexec.
                cause = "is a file that the user may not execute"
                continue
            errors = (
                explain_missing_program(
                    name, working_directory, search_path, explain_binary, checks_interpreter=False
                )
                for name in (_read_interpreters(path) if checks_interpreter else ())
            )
            if (error := next(filter(None, errors), None)) is None:
                return (error := explain_binary(path)) and f"{program=} {error}"
            cause = f"lacks the interpreter of its first line: {error}"
        elif mode:
            cause = "is not an executable file"
    return f"{program=} {cause}"


def _read_interpreters(path: str) -> list[str]:
    try:
        with open(path, "rb") as file:
            return parse_interpreters(file.readline(_MAX_SHEBANG_BYTES))
    except PermissionError:  # A binary can be executable without being readable.
        return []


def parse_interpreters(first_line: bytes) -> list[str]:
    """Return the programs that a script's first line names: a path, and the one that `env` searches for."""
    if (match := _SHEBANG_PATTERN.match(first_line)) is None:
        return []
    interpreter, argument = os.fsdecode(match[1]), os.fsdecode(match[2])
    env_match = _ENV_PROGRAM_PATTERN.fullmatch(argument) if os.path.basename(interpreter) == "env" else None
    return [os.path.join(".", interpreter), *([env_match[1] or env_match[2]] if env_match else [])]


def _read_mode(path: str) -> int:
    try:
        return os.stat(path).st_mode
    except (FileNotFoundError, NotADirectoryError):
        return 0
