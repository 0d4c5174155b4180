"""Lets a worker import the caller's modules, while the programs that it starts import their own."""

import json
import os
import pkgutil
import shlex
import site
import sys
from collections.abc import Mapping
from importlib.machinery import PathFinder

from nodelease.files import get_absolute_path

_ORIGINAL_VARIABLE = "NODELEASE_ORIGINAL_PYTHONPATH"
_PATH_VARIABLE = "NODELEASE_MODULE_PATH"  # A JSON list, if PYTHONPATH cannot hold a directory with a colon.


def add_module_path(environment: Mapping[str, str] | None, base_directory: str = "") -> dict[str, str]:
    """Return the environment of a worker that calls `restore_python_path`.

    A relative entry of `sys.path` is below `base_directory`, which defaults to the working directory.
    """
    directories = [get_absolute_path(os.path.join(base_directory, path)) for path in sys.path]
    plain_directories = [path for path in directories if os.pathsep not in path]
    is_complete = plain_directories == directories or "PYTHONPATH" in (environment or {})
    original_path = (environment or {}).get("PYTHONPATH", os.environ.get("PYTHONPATH", ""))
    return {
        "PYTHONPATH": os.pathsep.join(plain_directories),
        **({} if is_complete else {_PATH_VARIABLE: json.dumps(directories)}),
        **(environment or {}),
        _ORIGINAL_VARIABLE: original_path,
    }


def restore_python_path() -> None:
    """Undo `add_module_path` in the environment, and keep its directories in `sys.path`."""
    sys.path[:0] = json.loads(os.environ.pop(_PATH_VARIABLE, "[]"))
    if original_path := os.environ.get(_ORIGINAL_VARIABLE):
        os.environ["PYTHONPATH"] = original_path
    elif original_path is not None:
        os.environ.pop("PYTHONPATH", None)


def restore_path_order(original_path: list[str]) -> None:
    """Remove from `sys.path` each entry that an import has added in front, though `original_path` has it."""
    original_directories = set(map(os.path.abspath, original_path))
    added_count = len(sys.path) - len(original_path)
    for index in range(1, added_count + 1):
        if sys.path[index : index + len(original_path)] == original_path:
            sys.path[:index] = [p for p in sys.path[:index] if os.path.abspath(p) not in original_directories]
            return


def list_program_directories() -> list[str]:
    """Return the PYTHONPATH of another system's worker: `sys.path` without the interpreter's libraries.

    PYTHONPATH precedes the libraries, so it keeps them if a later directory has one of their modules.
    """
    standard_library = os.path.dirname(os.__file__)
    libraries = {standard_library, os.path.join(standard_library, "lib-dynload"), site.getusersitepackages()}
    libraries.update(site.getsitepackages())
    directories = [get_absolute_path(os.fspath(path)) for path in sys.path]
    if not any(
        PathFinder.find_spec(module.name, [path for path in directories[:index] if path in libraries])
        for index, directory in enumerate(directories)
        if directory not in libraries and not libraries.isdisjoint(directories[:index])
        for module in pkgutil.iter_modules([directory])
    ):
        directories = [path for path in directories if path not in libraries]
    return list(filter(os.path.exists, directories))


def create_link_script(directories: list[str]) -> str:
    """Return a script's prefix that puts a link in PYTHONPATH for each of `directories` with a colon."""
    links = {path: f'"$links"/{index}' for index, path in enumerate(directories) if os.pathsep in path}
    commands = "".join(f"ln -s {shlex.quote(path)} {link} && " for path, link in links.items())
    value = os.pathsep.join(links.get(path, shlex.quote(path)) for path in directories)
    return commands and f"links=$(mktemp -d) && {commands}PYTHONPATH={value} || exit; "
