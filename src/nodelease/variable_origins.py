"""Records which import has set each environment variable, from the import of nodelease on.

A worker imports the caller's modules again, and must know which of their variables the caller has changed
since. See journal/bugs/import-overrides-callers-state.md. It wraps `os.putenv` and `os.unsetenv`, through
which `os.environ` writes, because an audit hook would slow down every audited operation of the program.
"""

import os
import posix
import sys
from collections.abc import Callable
from types import FrameType

_initial_variables = dict(posix.environ)
# By name: the importing module, and the value. None is a deletion.
import_writes: dict[bytes, tuple[str, bytes | None]] = {}
import_listeners: list[Callable[[bytes, bytes | None], object]] = []


def find_importing_frame(frame: FrameType | None) -> FrameType | None:
    """Return the top-level frame of the innermost module whose import has led to `frame`."""
    module_frame = None
    while frame is not None:
        if frame.f_code.co_filename == "<frozen importlib._bootstrap>":
            return module_frame or frame  # An extension module has no frame.
        if frame.f_code.co_name == "<module>":
            module_frame = frame
        frame = frame.f_back
    return None


def list_origins() -> dict[bytes, str]:
    """Return the module that has set or deleted each changed variable, or "" if no import has."""
    names = {name for name, _ in posix.environ.items() ^ _initial_variables.items()} | import_writes.keys()
    origins = {}
    for name in sorted(names):
        module, value = import_writes.get(name, ("", None))
        origins[name] = module if value == posix.environ.get(name) else ""
    return origins


def _wrap_write(write: Callable[..., None]) -> Callable[..., None]:
    def write_variable(name: str | bytes, /, *values: str | bytes) -> None:
        write(name, *values)
        if (frame := find_importing_frame(sys._getframe())) is not None:
            value = os.fsencode(values[0]) if values else None
            import_writes[os.fsencode(name)] = (str(frame.f_globals.get("__name__")), value)
            for listener in import_listeners:
                listener(os.fsencode(name), value)

    write_variable.__module__, write_variable.__qualname__ = "os", write.__name__  # For pickle.
    return write_variable


os.putenv, os.unsetenv = _wrap_write(os.putenv), _wrap_write(os.unsetenv)
