"""Keeps libraries from loading modules that this process will probably never use.

See journal/client.md for the time and journal/agent-memory.md for the memory that this saves.
"""

import contextlib
import importlib
import sys
from collections.abc import Iterator
from types import ModuleType

# For archives and schemas, which no process handles.
_UNUSED_MODULE_NAMES = ("bz2", "lzma", "msgspec.inspect")


class _DeferredModule(ModuleType):
    """Unlike a module of `importlib.util.LazyLoader`, it is not loaded by a further `import` statement."""

    def __getattr__(self, name: str) -> object:
        if sys.modules.get(self.__name__) is self:
            del sys.modules[self.__name__]
        return getattr(importlib.import_module(self.__name__), name)


@contextlib.contextmanager
def defer_imports(*module_names: str) -> Iterator[None]:
    """A module that the body imports by one of `module_names` is loaded at the first use of an attribute.

    It also imports msgspec, without the backports that Python 3.11 makes unnecessary. Only an entry point may
    call it, before its first thread. Later imports get the real modules.
    """
    proxies = [_DeferredModule(name) for name in (*module_names, *_UNUSED_MODULE_NAMES)]
    for proxy in proxies:
        sys.modules.setdefault(proxy.__name__, proxy)
    try:
        with block_import("typing_extensions"):
            importlib.import_module("msgspec")
        yield
    finally:
        for proxy in proxies:
            if sys.modules.get(proxy.__name__) is proxy:
                del sys.modules[proxy.__name__]


@contextlib.contextmanager
def block_import(module_name: str) -> Iterator[None]:
    """Make the import of an optional module fail in the body, unless it is loaded already."""
    sys.modules.setdefault(module_name, None)  # type: ignore[arg-type]
    try:
        yield
    finally:
        if sys.modules[module_name] is None:
            del sys.modules[module_name]
