"""The shell that nodelease puts before a user's program, where it needs one."""

from nodelease.protocol.commands import MAX_STRING_BYTES

_SHELL = ("/bin/bash", "--norc", "-c")  # With a socket as its input, bash would read ~/.bashrc.
_PART_LENGTH = MAX_STRING_BYTES // 4  # In characters, each of which has up to 4 bytes.


def create_shell_command(script: str) -> tuple[str, ...]:
    """/bin/sh may be dash, which drops each variable whose name is no identifier, such as a bash function."""
    if len(script.encode(errors="replace")) <= MAX_STRING_BYTES:
        return (*_SHELL, script)
    parts = (script[start : start + _PART_LENGTH] for start in range(0, len(script), _PART_LENGTH))
    return (*_SHELL, 'IFS=; eval "unset IFS; set --; $*"', _SHELL[0], *parts)  # `$*` joins the parts.
