"""What `execve` cannot take. In each message, `prefix` precedes the parameter's name."""

from nodelease.protocol.errors import InvalidInputError

MAX_QUOTED_LENGTH = 200
MAX_PATH_LENGTH = 4095  # In characters. `chdir` takes no more bytes.


def validate_arguments(prefix: str, command: tuple[str, ...]) -> int:
    """Return the length of `command` in characters."""
    if not command or not command[0]:
        raise InvalidInputError(
            f"{prefix}command={_quote_command(command)} is empty; name the program to run"
        )
    arguments = "".join(command)
    if "\0" in arguments:
        raise InvalidInputError(f"{prefix}command={_quote_command(command)} contains a NUL character")
    return len(arguments)


def validate_context(prefix: str, working_directory: str | None, environment: dict[str, str]) -> int:
    """Return the length of `environment` in characters."""
    if working_directory is not None and "\0" in working_directory:
        raise InvalidInputError(
            f"{prefix}working_directory={working_directory[:MAX_QUOTED_LENGTH]!r} contains a NUL character"
        )
    if working_directory is not None and len(working_directory) > MAX_PATH_LENGTH:
        raise InvalidInputError(
            f"{prefix}working_directory={working_directory[:MAX_QUOTED_LENGTH]!r} has "
            f"{len(working_directory)} characters, above {MAX_PATH_LENGTH=}"
        )
    length = 0
    for name, value in environment.items():
        if not name or "=" in name or "\0" in name or "\0" in value:
            raise InvalidInputError(
                f"{prefix}environment has the invalid variable {name[:MAX_QUOTED_LENGTH]!r}; a name is not "
                "empty and has no '=', and neither a name nor a value has a NUL character"
            )
        length += len(name) + len(value)
    return length


def _quote_command(command: tuple[str, ...]) -> str:
    return repr(list(command))[:MAX_QUOTED_LENGTH]
