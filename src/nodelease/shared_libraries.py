"""Whether glibc's loader would find a program's shared libraries. Any call here can hang on a file system.

It only reads files. `ld.so --list` would run the audit libraries that a program names, as the user and on
another owner's node. The search follows ld.so(8), and reports nothing where its result is uncertain.
"""

import contextlib
import functools
import os
import re
import stat
import struct
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from nodelease.elf_files import ElfFile, read_elf_file

MAX_LIBRARY_COUNT = 1000
MAX_STEP_COUNT = 20_000  # The paths that one search tries. A user controls their number.
MAX_LISTED_NAME_COUNT = 100_000  # In all directories that one search lists.
CACHE_PATH, PRELOAD_PATH = "/etc/ld.so.cache", "/etc/ld.so.preload"
_CACHE_MAGIC = b"glibc-ld.so.cache1.1"
_CACHE_HEADER = struct.Struct("=20xI24x")  # The number of entries.
_CACHE_ENTRY = struct.Struct("=4xII4xQ")  # The offsets of the name and the path, and the CPU's capabilities.
_DEFAULT_DIRECTORIES = ("/lib64", "/usr/lib64", "/lib", "/usr/lib")
_ORIGIN_PATTERN = re.compile(r"\$ORIGIN\b|\$\{ORIGIN\}")
# The loader prefers these subdirectories if the CPU has certain capabilities.
_VARIANT_PATTERN = re.compile(
    r"glibc-hwcaps|tls|x86.64.*|haswell|xeon_phi|avx512_1|aarch64|atomics|power\d+|altivec|dfp|z\d+"
)


class _UncertainSearchError(ValueError):
    pass


@dataclass(slots=True)
class _LoadedFile:
    path: str
    file: ElfFile
    parent: "_LoadedFile | None"


def explain_missing_library(
    path: str,
    working_directory: str,
    variables: Mapping[str, str],
    on_libraries: Callable[[list[str]], None] = lambda _: None,
) -> str | None:
    """Return what the executable file at `path` certainly lacks with the environment `variables`, or None.

    `on_libraries` gets the names of the libraries that were found.
    """
    try:
        program = read_elf_file(path)
    except (PermissionError, ValueError):  # A binary can be executable without being readable.
        return None
    if program is None or program.loader is None:
        return None
    if not os.path.exists(os.path.join(working_directory, program.loader)):
        return f"lacks its dynamic loader {program.loader!r}"
    is_privileged = os.stat(path).st_mode & (stat.S_ISUID | stat.S_ISGID)  # It ignores some directories.
    if program.loader != _find_system_loader() or is_privileged or variables.get("LD_AUDIT"):
        return None
    search = _LibrarySearch(_LoadedFile(os.path.realpath(path), program, None), working_directory, variables)
    try:
        error = search.explain_failure(program.loader)
        return error if error and not search.has_variant() else None
    except ValueError:
        return None
    finally:
        on_libraries(list(search.libraries))


class _LibrarySearch:
    def __init__(self, program: _LoadedFile, working_directory: str, variables: Mapping[str, str]) -> None:
        self._program, self._working_directory, self._variables = program, working_directory, variables
        self.libraries: dict[str, _LoadedFile] = {}  # By each name that was requested, and by soname.
        self._loaded_files = [program]
        self._candidate_paths: list[str] = []
        self._step_count = self._listed_name_count = 0
        self._cached_paths = _get_cached_paths()
        self._system_directories: list[str] = []

    def explain_failure(self, loader_path: str) -> str | None:
        """Load breadth-first, as the loader does. The first library of each name serves all requesters."""
        directory = os.path.dirname(os.path.realpath(loader_path))
        self._system_directories = [directory, directory.removeprefix("/usr"), *_DEFAULT_DIRECTORIES]
        names = f"{loader_path} {self._variables.get('LD_PRELOAD', '')}"
        with contextlib.suppress(FileNotFoundError, PermissionError):
            names += " " + os.fsdecode(Path(PRELOAD_PATH).read_bytes())
        for name in names.replace(":", " ").split():  # The loader skips a preload that it does not find.
            self._load_library(name, self._program)
        for requester in self._loaded_files:
            if requester.file.has_redirection or len(self._loaded_files) > MAX_LIBRARY_COUNT:
                raise _UncertainSearchError
            for name in requester.file.needed_names:
                if not self._load_library(name, requester):
                    return f"lacks the shared library {name}, which {requester.path} needs"
        for requester in self._loaded_files:
            for name, version in requester.file.needed_versions:
                library = self.libraries.get(name)
                # For a library without any versions, the loader only warns.
                if library and library.file.defined_versions and version not in library.file.defined_versions:
                    return (
                        f"lacks the symbol version {version} in {library.path}, which {requester.path} needs"
                    )
        return None

    def has_variant(self) -> bool:
        """Return whether the loader could have taken a library from a subdirectory for certain CPUs."""
        list_directories = functools.cache(self._list_variant_directories)
        for directory, name in map(os.path.split, self._candidate_paths):
            for subdirectory in list_directories(directory):
                self._count_step()
                if os.path.exists(os.path.join(subdirectory, name)):
                    return True
        return False

    def _list_variant_directories(self, directory: str) -> list[str]:
        directories = [directory]
        for parent in directories:
            self._count_step()
            with contextlib.suppress(OSError), os.scandir(parent) as entries:
                for entry in entries:
                    self._listed_name_count += 1
                    if self._listed_name_count > MAX_LISTED_NAME_COUNT:
                        raise _UncertainSearchError
                    if _VARIANT_PATTERN.fullmatch(entry.name):
                        directories.append(entry.path)
        return directories[1:]

    def _count_step(self) -> None:
        self._step_count += 1
        if self._step_count > MAX_STEP_COUNT:
            raise _UncertainSearchError

    def _load_library(self, name: str, requester: _LoadedFile) -> bool:
        if name in self.libraries or name == self._program.file.soname:
            return True
        for path in self._iterate_candidates(name, requester):
            self._candidate_paths.append(path := os.path.join(self._working_directory, path))
            self._count_step()
            try:
                file = read_elf_file(path)
            except (FileNotFoundError, NotADirectoryError, PermissionError):
                continue
            except OSError as error:  # Such as ELOOP, after which the loader skips the rest of one list.
                raise _UncertainSearchError from error
            if file is not None and file.machine == self._program.file.machine:
                self._loaded_files.append(library := _LoadedFile(path, file, requester))
                self.libraries[name] = library
                self.libraries.setdefault(file.soname or name, library)
                return True
        return False

    def _iterate_candidates(self, name: str, requester: _LoadedFile) -> Iterator[str]:
        if "/" in (name := _expand_origin(name, requester)):
            yield name
            return
        search_paths: list[tuple[str | None, _LoadedFile]] = []
        ancestor = requester if requester.file.runpath is None else None
        while ancestor is not None:
            search_paths.append((ancestor.file.rpath if ancestor.file.runpath is None else None, ancestor))
            ancestor = ancestor.parent
        search_paths.append((self._variables.get("LD_LIBRARY_PATH", "").replace(";", ":"), self._program))
        search_paths.append((requester.file.runpath, requester))
        for search_path, owner in search_paths:
            for directory in search_path.split(":") if search_path else ():
                yield os.path.join(_expand_origin(directory, owner), name)
        for path, capabilities in self._cached_paths.get(name, ()):
            if capabilities:
                raise _UncertainSearchError
            yield path
        yield from (os.path.join(directory, name) for directory in self._system_directories)


def _expand_origin(path: str, owner: _LoadedFile) -> str:
    if "$" in _ORIGIN_PATTERN.sub("", path):  # Only the loader knows $LIB and $PLATFORM.
        raise _UncertainSearchError
    return _ORIGIN_PATTERN.sub(lambda _: os.path.dirname(owner.path), path)


def _get_cached_paths() -> dict[str, list[tuple[str, int]]]:
    """Return ldconfig's paths for each name in the loader's order, with the capabilities that each needs."""
    return _read_cache(os.stat(CACHE_PATH).st_ctime_ns)


@functools.lru_cache(maxsize=1)
def _read_cache(_change_time_ns: int) -> dict[str, list[tuple[str, int]]]:
    data = Path(CACHE_PATH).read_bytes()
    data = data[data.index(_CACHE_MAGIC) :]
    (entry_count,) = _CACHE_HEADER.unpack_from(data)
    paths: dict[str, list[tuple[str, int]]] = {}
    entries = data[_CACHE_HEADER.size :][: entry_count * _CACHE_ENTRY.size]
    for name, path, capabilities in _CACHE_ENTRY.iter_unpack(entries):
        path = os.fsdecode(data[path : data.index(0, path)])
        paths.setdefault(os.fsdecode(data[name : data.index(0, name)]), []).append((path, capabilities))
    return paths


@functools.cache
def _find_system_loader() -> str | None:
    """Return None unless it is glibc's, with a cache. Other loaders search other directories."""
    with contextlib.suppress(FileNotFoundError, PermissionError, ValueError):
        if _get_cached_paths() and (shell := read_elf_file("/bin/sh")):
            return shell.loader
    return None
