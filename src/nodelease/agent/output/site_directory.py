"""The check of `output_directory` at an agent's start."""

import os
import threading

from nodelease.protocol.errors import InvalidInputError

_CHECK_TIMEOUT_S = 2.0


def require_writable_directory(path: str) -> None:
    """Reject an `output_directory` that no command can write to. A full or hung file system may recover."""
    errors: list[str] = []
    thread = threading.Thread(target=lambda: errors.append(_find_error(path)), daemon=True)
    thread.start()
    thread.join(_CHECK_TIMEOUT_S)
    if any(errors):
        raise InvalidInputError(f"output_directory={path!r}{errors[0]}")


def _find_error(path: str) -> str:
    try:
        os.stat(os.path.join(path, "."))
        if os.statvfs(path).f_flag & os.ST_RDONLY:
            return " is read-only; mount it read-write"
    except (FileNotFoundError, NotADirectoryError) as error:
        return f": {error.strerror}; create or mount it"
    except OSError:
        pass  # An outage of the file system, or a squashed root.
    if os.geteuid() != 0 and not os.access(path, os.W_OK | os.X_OK):
        return f" is not writable for uid {os.geteuid()}"
    return ""
