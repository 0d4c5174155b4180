"""Lets a worker import the caller's modules, while the programs that it starts import their own."""

import os
import site
import sys
from collections.abc import Mapping

_ORIGINAL_VARIABLE = "NODELEASE_ORIGINAL_PYTHONPATH"


def add_module_path(environment: Mapping[str, str] | None) -> dict[str, str]:
    """Return the environment of a worker that calls `restore_python_path`."""
    variables = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), **(environment or {})}
    return variables | {_ORIGINAL_VARIABLE: {**os.environ, **(environment or {})}.get("PYTHONPATH", "")}


def restore_python_path() -> None:
    """Undo `add_module_path` in the environment. `sys.path` already has its directories."""
    if original_path := os.environ.get(_ORIGINAL_VARIABLE):
        os.environ["PYTHONPATH"] = original_path
    elif original_path is not None:
        os.environ.pop("PYTHONPATH", None)


def add_program_directories(environment: Mapping[str, str] | None) -> dict[str, str]:
    """Return the environment of another system's worker: `sys.path` without the interpreter's libraries."""
    standard_library = os.path.dirname(os.__file__)
    libraries = {standard_library, os.path.join(standard_library, "lib-dynload"), site.getusersitepackages()}
    libraries.update(site.getsitepackages())
    directories = [path for path in map(os.path.abspath, sys.path) if path not in libraries]
    return {"PYTHONPATH": os.pathsep.join(filter(os.path.exists, directories)), **(environment or {})}
