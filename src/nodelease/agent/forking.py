"""Child processes of an agent that run its own code: keepers, supervisors and copiers."""

import gc
import logging
import os
import signal
from collections.abc import Callable
from typing import NoReturn

from nodelease import linux

_logger = logging.getLogger(__name__)


def fork_detached_child(process_name: bytes, kept_descriptor: int, function: Callable[[], None]) -> int:
    """Return the pid of a child that calls `function`, with only `kept_descriptor` of the agent's state.

    Call it on the main thread, because a parent-death signal follows the thread.
    """

    def run_child() -> None:
        _detach_from_agent(process_name, kept_descriptor)
        function()

    # Until the child has reset the handlers, they would write to the agent's wakeup descriptor.
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGTERM, signal.SIGINT))
    try:
        if (pid := os.fork()) == 0:
            run_and_exit(run_child)
        return pid
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)


def run_and_exit(function: Callable[[], None]) -> NoReturn:
    exit_on_error(function)
    os._exit(0)


def exit_on_error(function: Callable[[], None]) -> None:
    """Call `function`, and end the process with all of its threads if that raises an exception."""
    try:
        function()
    except BaseException:
        try:
            _logger.exception("a child process of the agent failed")
        finally:
            os._exit(1)


def _detach_from_agent(process_name: bytes, kept_descriptor: int) -> None:
    """Give up the agent's signal handlers, sockets and lock. Standard error stays, for the log."""
    gc.freeze()  # A collection would copy the agent's pages, and run the finalizers of its objects.
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, signal.SIG_IGN)
    os.chdir("/")
    linux.set_process_option(linux.PR_SET_NAME, process_name)
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    os.dup2(null_descriptor, 0)
    os.dup2(null_descriptor, 1)
    for name in os.listdir("/proc/self/fd"):
        if int(name) > 2 and int(name) not in (kept_descriptor, null_descriptor):
            # The number stays in use: after each fork, libuv closes descriptors that it believes to own.
            os.dup2(null_descriptor, int(name), inheritable=False)
