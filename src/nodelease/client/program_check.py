"""Spares the leader its check of a program on the nodes, when this machine has the program."""

import contextlib
import os
import threading

from nodelease.program_lookup import explain_missing_program, get_search_path
from nodelease.protocol.message import Command


def start_program_lookup(command: Command) -> threading.Event:
    """Return an event that is set if the program is found. Nobody waits for it, as the lookup may hang."""
    is_found = threading.Event()

    def find_program() -> None:
        search_path = get_search_path(command) or os.defpath
        with contextlib.suppress(OSError, ValueError):
            if explain_missing_program(command.argv[0], command.working_directory, search_path) is None:
                is_found.set()

    threading.Thread(target=find_program, name="nodelease-program-lookup", daemon=True).start()
    return is_found
