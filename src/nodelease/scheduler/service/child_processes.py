"""Starts and ends a replica's child processes."""

import contextlib
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence

import msgspec

from nodelease.transport.reloading import RELOADER


@contextlib.contextmanager
def start_child_process(
    module_name: str, settings: msgspec.Struct, descriptors: Sequence[int] = ()
) -> Iterator[subprocess.Popen[bytes]]:
    """Run the module with `settings` as JSON in its first argument, and kill it at the end of the context."""
    with RELOADER.open_child_channel() as channel:
        command = [sys.executable, "-P", "-m", module_name, msgspec.json.encode(settings).decode()]
        process = subprocess.Popen(command, stdin=channel, pass_fds=descriptors)
        try:
            yield process
        finally:
            process.kill()
            # A gateway's exit closes up to 19,000 sockets, so a thread waits for it.
            threading.Thread(target=process.wait, daemon=True).start()
