"""Keeps Dask's local scheduler from shuffling on disk, which gives wrong results on an `Executor`.

That shuffle is Dask's default. It appends to files in a temporary directory that other nodes do not see,
and a repeated attempt appends again.
"""

import contextlib
import os
import sys
from typing import Any

from nodelease.protocol.errors import InvalidInputError

HASH_SEED = "6640"  # That of Dask's nanny. Workers that partition by `hash` must agree.
_METHOD_KEY = "dataframe.shuffle.method"  # Bags read it too.
# The length-prefixed names in a pickle of the task that creates the directory, for a bag and a dataframe.
_DISK_SHUFFLE_NAMES = (b"\x0apartd.file", b"\x14maybe_buffered_partd")


def get_hash_seed() -> str:
    """Return the PYTHONHASHSEED for all workers: that of this process if it is a number."""
    seed = os.environ.get("PYTHONHASHSEED", "")
    return seed if seed.isdecimal() else HASH_SEED


def select_task_shuffle() -> contextlib.ExitStack:
    """Make `tasks` the shuffle method until the result is closed, if Dask is imported and has none."""
    stack = contextlib.ExitStack()
    config = sys.modules.get("dask.config")
    if config is not None and config.get(_METHOD_KEY, None) is None:
        stack.enter_context(config.set({_METHOD_KEY: "tasks"}))
    return stack


def refuse_disk_shuffle(function: Any, pickled_call: bytes) -> None:
    if getattr(function, "__module__", None) == "dask.local" and any(
        name in pickled_call for name in _DISK_SHUFFLE_NAMES
    ):
        raise InvalidInputError(
            "the Dask graph shuffles on disk, which gives wrong results on several nodes; "
            f"call dask.config.set({{{_METHOD_KEY!r}: 'tasks'}}) before you build it"
        )
