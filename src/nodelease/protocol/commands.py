"""What `execve` cannot take. In each message, `prefix` precedes the parameter's name."""

from collections.abc import Mapping, Sequence

from nodelease.protocol.errors import InvalidInputError

PAYLOAD_VARIABLE = "NODELEASE_PAYLOAD_DIRECTORY"  # Of an executor's calls. A node refuses a private one.
MAX_QUOTED_LENGTH = 200
MAX_PATH_LENGTH = 4095  # In characters. `chdir` takes no more bytes.
MAX_STRING_BYTES = 2**17 - 1  # Of an argument or NAME=VALUE: MAX_ARG_STRLEN with pages of 4 KiB, less a NUL.
# Linux takes a quarter of the stack's limit, by default 2 MiB. The rest is for our variables and wrapper.
MAX_EXEC_BYTES = 2**21 - 192 * 2**10
_STRING_OVERHEAD_BYTES = 9  # A NUL and a pointer.


def validate_arguments(prefix: str, command: tuple[str, ...]) -> None:
    if not command or not command[0]:
        raise InvalidInputError(
            f"{prefix}command={_quote_command(command)} is empty; name the program to run"
        )
    if "\0" in "".join(command):
        raise InvalidInputError(f"{prefix}command={_quote_command(command)} contains a NUL character")


def validate_context(prefix: str, working_directory: str | None, environment: dict[str, str]) -> None:
    if working_directory is not None and "\0" in working_directory:
        raise InvalidInputError(
            f"{prefix}working_directory={working_directory[:MAX_QUOTED_LENGTH]!r} contains a NUL character"
        )
    if working_directory is not None and len(working_directory) > MAX_PATH_LENGTH:
        raise InvalidInputError(
            f"{prefix}working_directory={working_directory[:MAX_QUOTED_LENGTH]!r} has "
            f"{len(working_directory)} characters, above {MAX_PATH_LENGTH=}"
        )
    for name, value in environment.items():
        if not name or "=" in name or "\0" in name or "\0" in value:
            raise InvalidInputError(
                f"{prefix}environment has the invalid variable {name[:MAX_QUOTED_LENGTH]!r}; a name is not "
                "empty and has no '=', and neither a name nor a value has a NUL character"
            )


def validate_exec_size(
    prefix: str, command: Sequence[str], environment: Mapping[str, str], other_byte_count: int = 0
) -> int:
    """Return what `execve` counts for `command` and `environment`, plus `other_byte_count`."""
    strings = [*command, *map("=".join, environment.items())] if environment else command
    if (byte_count := _count_bytes("".join(strings))) > MAX_STRING_BYTES:
        _validate_string_sizes(prefix, strings, len(command))
    byte_count += _STRING_OVERHEAD_BYTES * len(strings) + other_byte_count
    if byte_count > MAX_EXEC_BYTES:
        raise InvalidInputError(
            f"{prefix}command and environment have {byte_count=} with their pointers, above "
            f"{MAX_EXEC_BYTES=}, so Linux could not start the program; pass the data in a file"
        )
    return byte_count


def _validate_string_sizes(prefix: str, strings: Sequence[str], argument_count: int) -> None:
    """No error quotes a value, which may be a secret."""
    for index, byte_count in enumerate(map(_count_bytes, strings)):
        if byte_count > MAX_STRING_BYTES:
            name = strings[index].partition("=")[0][:MAX_QUOTED_LENGTH]
            subject = f"command[{index}]" if index < argument_count else f"environment's variable {name!r}"
            raise InvalidInputError(
                f"{prefix}{subject} has {byte_count=}, above {MAX_STRING_BYTES=}, so Linux could not start "
                "the program; pass the data in a file"
            )


def _count_bytes(text: str) -> int:
    return len(text) if text.isascii() else len(text.encode(errors="replace"))  # A surrogate is one byte.


def _quote_command(command: tuple[str, ...]) -> str:
    return repr(list(command))[:MAX_QUOTED_LENGTH]
