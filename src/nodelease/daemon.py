"""What every daemon does at its start: JSON logs, the descriptor limit, the event loop and signals."""

import asyncio
import contextlib
import fcntl
import logging
import os
import re
import resource
import signal
import traceback
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
import uvloop

from nodelease.protocol.errors import NodeleaseError

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message"}
_REQUEST_PATTERN = re.compile(r"\b(?:urgent|job):([\w.-]+)")  # The owner of a request, wherever it is named.


class JsonFormatter(logging.Formatter):
    """One JSON object for each record, with the fields of `extra`, such as `owner` and `epoch`."""

    def format(self, record: logging.LogRecord) -> str:
        fields = {"time": record.created, "level": record.levelname, "message": record.getMessage()}
        fields.update((key, value) for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES)
        if match := _REQUEST_PATTERN.search(f"{fields.get('owner')} {fields['message']}"):
            fields["request_id"] = match[1]
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=str).decode()


def configure_logging() -> None:
    # No field has them, and they are a third of a record's cost. See "Optimization" in the Logging HOWTO.
    logging._srcfile = None
    logging.logThreads = logging.logProcesses = logging.logMultiprocessing = False
    log_handler = logging.StreamHandler()
    log_handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[log_handler], force=True)


def _raise_descriptor_limit() -> int:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    return descriptor_limit


def reserve_descriptors(descriptor_count: int) -> None:
    """Grow the kernel's descriptor table to `descriptor_count` entries, or to the hard limit.

    In a process with threads, each doubling of the table blocks its caller for an RCU grace period.
    """
    last_descriptor = min(descriptor_count, _raise_descriptor_limit()) - 1
    with open(os.devnull, "rb") as null_file:
        os.close(fcntl.fcntl(null_file, fcntl.F_DUPFD_CLOEXEC, last_descriptor))


def _handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Exit after a defect in a callback or a task, before any other can use its half-changed state.

    A peer can cause an `OSError`, a `NodeleaseError`, and any exception within a library's parser.
    """
    loop.default_exception_handler(context)
    error, future = context.get("exception"), context.get("future")
    if not isinstance(error, Exception) or not isinstance(future, asyncio.Task | None):
        return  # Any other future has the late result of a call that was abandoned.
    if ExceptionGroup("", [error]).split((OSError, NodeleaseError))[1] is None:
        return
    modules = (frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_tb(error.__traceback__))
    if any(module.partition(".")[0] in (__package__, "__main__") for module in modules):
        logging.getLogger(__name__).critical("exiting after an unexpected %s", type(error).__name__)
        os._exit(os.EX_SOFTWARE)


def run_daemon(serve: Callable[[], Awaitable[None]], *, raises_descriptor_limit: bool = True) -> None:
    """Run `serve` until it returns, or until SIGTERM or SIGINT cancels it."""
    configure_logging()
    if raises_descriptor_limit:
        _raise_descriptor_limit()

    async def serve_until_signal() -> None:
        def stop_serving() -> None:
            loop.set_exception_handler(None)  # Nothing cuts the shutdown short.
            task.cancel()

        (loop := asyncio.get_running_loop()).set_exception_handler(_handle_loop_exception)
        task = asyncio.ensure_future(serve())
        task.add_done_callback(lambda _: stop_serving())
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, stop_serving)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    uvloop.run(serve_until_signal())
