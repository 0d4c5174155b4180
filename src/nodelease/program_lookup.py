"""Whether a command could start on this machine. Any call here can hang on a file system."""

import os
import stat

from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.message import Command


def get_search_path(command: Command) -> str | None:
    """Return the PATH of `command`, or None if it gets the agent's."""
    if "PATH" in command.environment:
        return command.environment["PATH"]
    return unpack_variables(command.inheritance).get("PATH")


def explain_missing_program(program: str, working_directory: str, search_path: str) -> str | None:
    """Return why `program` cannot start, or None if it can. Raise `OSError` if that is unknown."""
    if not stat.S_ISDIR(_read_mode(working_directory)):
        return f"the working directory {working_directory!r} is not a directory"
    directories = [""] if "/" in program else search_path.split(os.pathsep)
    cause = f"does not exist in {working_directory!r}" if "/" in program else "is not in PATH"
    if program.startswith("/"):
        cause = "does not exist"
    for directory in directories:
        mode = _read_mode(os.path.join(working_directory, directory, program))
        if stat.S_ISREG(mode) and mode & 0o111:
            return None
        if mode:
            cause = "is not an executable file"
    return f"{program=} {cause}"


def _read_mode(path: str) -> int:
    try:
        return os.stat(path).st_mode
    except (FileNotFoundError, NotADirectoryError):
        return 0
