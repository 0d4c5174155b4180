"""The shell that nodelease puts before a user's program, where it needs one."""


def create_shell_command(script: str) -> tuple[str, ...]:
    """/bin/sh may be dash, which drops each variable whose name is no identifier, such as a bash function."""
    return ("/bin/bash", "--norc", "-c", script)  # With a socket as its input, bash would read ~/.bashrc.
