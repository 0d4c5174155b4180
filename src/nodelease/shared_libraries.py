"""Whether the dynamic loader finds a program's shared libraries. Any call here can hang on a file system."""

import functools
import os
import re
import struct
import subprocess
from collections.abc import Callable
from typing import Any

MAX_CACHED_PROGRAM_COUNT = 256
_HEADER = struct.Struct("=6s26xQ14xHH")  # Of a 64-bit file: e_ident, e_phoff, e_phentsize and e_phnum.
_SEGMENT = struct.Struct("=I4xQ16xQ16x")  # p_type, p_offset and p_filesz.
_ELF64_MAGIC = b"\x7fELF\x02"
_PT_INTERP = 3
_MAX_PATH_BYTES = 4096
_LIBRARY_PATTERN = re.compile(rb"=> (.+) \(0x[0-9a-f]+\)$", re.MULTILINE)
_MISSING_PATTERN = re.compile(rb"error while loading shared libraries: (.*: cannot open shared object.*)")

# The libraries of each program that the loader has resolved. While they are readable, it is not run again.
_libraries: dict[tuple[object, ...], list[bytes]] = {}


def explain_missing_library(
    path: str,
    working_directory: str,
    library_path: str,
    run_process: Callable[..., "subprocess.CompletedProcess[Any]"] = subprocess.run,
    on_libraries: Callable[[list[bytes]], None] = lambda _: None,
) -> str | None:
    """Return what the executable file at `path` lacks, or None. No code of that file runs.

    `on_libraries` gets the paths of its libraries, if the loader has found all.
    """
    if (loader := _read_loader(path)) is None:
        return None
    if not os.path.exists(os.path.join(working_directory, loader)):
        return f"lacks its dynamic loader {loader!r}"
    if loader != _find_system_loader():  # It searches other directories, and may be the user's own program.
        return None
    status = os.stat(path)
    key = (path, status.st_ino, status.st_ctime_ns, library_path)
    libraries, directory = _libraries.get(key), os.fsencode(working_directory)
    if libraries is not None and all(_is_readable(os.path.join(directory, each)) for each in libraries):
        on_libraries(libraries)
        return None
    result = run_process(
        [loader, "--list", os.path.realpath(path)],  # The kernel too resolves the path for $ORIGIN.
        cwd=working_directory,
        env={"LD_LIBRARY_PATH": library_path} if library_path else {},
        capture_output=True,
    )
    if match := _MISSING_PATTERN.search(result.stderr):
        return f"lacks the shared library {os.fsdecode(match[1])}"
    if len(_libraries) >= MAX_CACHED_PROGRAM_COUNT:
        _libraries.clear()
    if result.returncode == 0:
        libraries = _libraries[key] = _LIBRARY_PATTERN.findall(result.stdout)
        on_libraries(libraries)
    return None


def _is_readable(path: bytes) -> bool:
    try:
        os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
    except OSError:
        return False
    return True


@functools.cache
def _find_system_loader() -> str | None:
    return _read_loader("/bin/sh")


def _read_loader(path: str) -> str | None:
    """Return the PT_INTERP of a readable 64-bit ELF file, if it has one."""
    try:
        with open(path, "rb") as file:
            magic, offset, segment_bytes, segment_count = _HEADER.unpack(file.read(_HEADER.size))
            if not magic.startswith(_ELF64_MAGIC) or segment_bytes != _SEGMENT.size:
                return None
            file.seek(offset)
            for kind, offset, size in _SEGMENT.iter_unpack(file.read(segment_bytes * segment_count)):
                if kind == _PT_INTERP:
                    file.seek(offset)
                    return os.fsdecode(file.read(min(size, _MAX_PATH_BYTES)).partition(b"\0")[0])
    except (PermissionError, struct.error):  # A binary can be executable without being readable.
        pass
    return None
