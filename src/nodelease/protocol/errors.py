"""Errors that cross a process boundary, with their HTTP status and CLI exit code."""

import re
from collections.abc import Callable, Mapping
from typing import Any, ClassVar


def format_field(name: str, value: Any) -> str:
    """Return a parameter as the SDK and the HTTP API name it."""
    return f"{name}={value!r}"


class NodeleaseError(Exception):
    """Base class. `code` is the stable name of the error in JSON output.

    `$name` in `template` stands for the keyword argument `name` with its value, which is a JSON value. Each
    interface writes that in its own terms: `deadline_s=90.0` here, `--deadline=1m30s` on the command line.
    """

    code: ClassVar[str] = "failed"
    http_status: ClassVar[int] = 500
    exit_code: ClassVar[int] = 1

    def __init__(self, template: str = "", /, **parameters: Any) -> None:
        self.template = template
        self.parameters: Mapping[str, Any] = parameters
        super().__init__(self.format_message(format_field))

    def format_message(self, format_parameter: Callable[[str, Any], str]) -> str:
        if not self.parameters:
            return self.template
        pattern = rf"\$({'|'.join(map(re.escape, self.parameters))})(?!\w)"
        return re.sub(pattern, lambda m: format_parameter(m[1], self.parameters[m[1]]), self.template)


class InvalidInputError(NodeleaseError):
    """A parameter or a file is invalid. The message names the parameter and its value."""

    code = "invalid_input"
    http_status = 400
    exit_code = 2


class NotFoundError(InvalidInputError):
    code = "not_found"
    http_status = 404


class ExpiredError(InvalidInputError):
    """The request or job existed, and its record has left the history."""

    code = "expired"
    http_status = 410


class ConflictError(InvalidInputError):
    """A name or an idempotency key is already in use with other content."""

    code = "conflict"
    http_status = 409


class RefusedError(NodeleaseError):
    """A valid request exceeds a limit or a quota. Nothing was changed."""

    code = "refused"
    http_status = 429
    exit_code = 3


class TooLargeError(RefusedError):
    """It has the code of its base class, so that every client knows it."""

    http_status = 413


class UnauthenticatedError(RefusedError):
    code = "unauthenticated"
    http_status = 401


class ForbiddenError(RefusedError):
    code = "forbidden"
    http_status = 403


class UnavailableError(NodeleaseError):
    """No leader, pilot or store quorum answered. The outcome of a write is unknown."""

    code = "unavailable"
    http_status = 503
    exit_code = 4


ERROR_TYPES: dict[str, type[NodeleaseError]] = {
    error_type.code: error_type
    for error_type in (
        NodeleaseError,
        InvalidInputError,
        NotFoundError,
        ExpiredError,
        ConflictError,
        RefusedError,
        UnauthenticatedError,
        ForbiddenError,
        UnavailableError,
    )
}
