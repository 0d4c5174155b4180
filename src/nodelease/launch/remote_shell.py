"""`nodelease-rsh [OPTION]... NODE WORD...`: ssh's calling convention for a step, which mpirun uses."""

import asyncio
import itertools
import os
import re
import shlex
import sys

from nodelease.launch.environment import EXPORT_OPTION
from nodelease.launch.foreground import FORWARDED_SIGNALS, get_shell_exit_code, run_in_foreground
from nodelease.launch.leftovers import REMOTE_SHELL_NAME
from nodelease.launch.step_client import LOST_NODE_EXIT_CODE, fetch_own_access, select_node_indices
from nodelease.linux import PR_SET_NAME, read_process_stat, set_process_option
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.inheritance import LIMITS_VARIABLE, Inheritance, format_soft_limits, pack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.shell import create_shell_command
from nodelease.standard_streams import replace_closed_streams

# A notice goes to every process, and the end of the shell would kill a daemon that handles it. With this
# trap, which its children do not inherit, a signal ends the shell only if it has ended the shell's command.
_TRAP = "trap '_status=$?; [ $_status -le 128 ] || exit $_status' {}; ".format(
    " ".join(map(str, sorted(FORWARDED_SIGNALS)))
)
_NO_INPUT_PATTERN = re.compile("-[46AaCgKkqTtvXxYy]*n")  # ssh's -n, also after other options without a value.


def run_remote_shell(arguments: list[str]) -> int:
    set_process_option(PR_SET_NAME, REMOTE_SHELL_NAME.encode())
    words = list(itertools.dropwhile(lambda argument: argument.startswith("-"), arguments))
    try:
        if len(words) < 2:
            raise InvalidInputError(f"{arguments=} is not of the form NODE COMMAND...")
        access = asyncio.run(fetch_own_access())
        node_indices = select_node_indices(access, words[0], all_nodes=False)
        argv, variables = create_shell_command(_TRAP + " ".join(words[1:])), {}
        options = arguments[: -len(words)]
        if EXPORT_OPTION in options:
            argv, variables = tuple(shlex.split(" ".join(words[1:]))), _read_parent_variables()
        os.umask(umask := os.umask(0o077))
        variables[LIMITS_VARIABLE.encode()] = format_soft_limits()
        command = Command(argv, inheritance=Inheritance(umask, pack_variables(variables)))
        has_input = not any(map(_NO_INPUT_PATTERN.match, options))
        result = run_in_foreground(
            access, node_indices, 1, command, has_input=has_input, is_remote_shell=True
        )
    except NodeleaseError as error:
        print(f"nodelease-rsh: {error}", file=sys.stderr)
        return LOST_NODE_EXIT_CODE
    return get_shell_exit_code(result.exit_code)


def _read_parent_variables() -> dict[bytes, bytes]:
    """The script `nodelease-rsh` and its shell have changed those of this process."""
    parent_pid = int(read_process_stat("self")[1])  # /proc may be that of an outer PID namespace.
    with open(f"/proc/{parent_pid}/environ", "rb") as file:
        entries = (entry.partition(b"=") for entry in file.read().split(b"\0"))
    return {name: value for name, _, value in entries if name}


if __name__ == "__main__":
    replace_closed_streams()
    sys.exit(run_remote_shell(sys.argv[1:]))
