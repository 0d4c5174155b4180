"""What every daemon does at its start: JSON logs, the descriptor limit, the event loop and signals."""

import asyncio
import contextlib
import logging
import re
import resource
import signal
from collections.abc import Awaitable, Callable

import msgspec
import uvloop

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
    log_handler = logging.StreamHandler()
    log_handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[log_handler], force=True)


def run_daemon(serve: Callable[[], Awaitable[None]], *, raises_descriptor_limit: bool = True) -> None:
    """Run `serve` until it returns, or until SIGTERM or SIGINT cancels it."""
    configure_logging()
    if raises_descriptor_limit:
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    async def serve_until_signal() -> None:
        task = asyncio.ensure_future(serve())
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    uvloop.run(serve_until_signal())
