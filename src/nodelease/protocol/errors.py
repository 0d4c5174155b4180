"""Errors that cross a process boundary, with their HTTP status and CLI exit code."""

from typing import ClassVar


class NodeleaseError(Exception):
    """Base class. `code` is the stable name of the error in JSON output."""

    code: ClassVar[str] = "failed"
    http_status: ClassVar[int] = 500
    exit_code: ClassVar[int] = 1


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
