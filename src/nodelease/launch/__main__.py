"""The entry point of the step server."""

import gc
import signal

from nodelease.deferred_imports import block_import, defer_imports

_DEFERRED_MODULE_NAMES = (
    *("inspect", "ipaddress", "linecache", "locale", "ntpath"),
    *("shutil", "tempfile", "textwrap"),
)

if __name__ == "__main__":
    # A notice goes to every process of the run. Unlike SIG_IGN, a handler is not inherited by the steps.
    for signal_number in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
        if signal_number not in (signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL):
            signal.signal(signal_number, lambda *_: None)

    # Ranks wait in MPI_Init for these imports; see journal/worlds-and-steps.md. asyncio works without ssl.
    gc.disable()
    with block_import("ssl"), defer_imports(*_DEFERRED_MODULE_NAMES):
        from nodelease.launch.server import run_server

    gc.freeze()
    gc.enable()
    run_server()
