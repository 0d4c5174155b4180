"""The soft `RLIMIT_NOFILE` of an init, which needs several descriptors for each slot, and of its commands.

A command gets the agent's value, usually 1,024, because `select` fails on a higher descriptor.
"""

import contextlib
import os
import resource
from collections.abc import Iterator


class DescriptorLimit:
    """Raises the soft limit of this process to the hard one."""

    def __init__(self) -> None:
        self._inherited_limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._raised_limits = (self._inherited_limits[1], self._inherited_limits[1])
        resource.setrlimit(resource.RLIMIT_NOFILE, self._raised_limits)
        # `posix_spawn` rejects a descriptor above the limit, so such a one is first copied to one of these.
        self._null_descriptor = os.open(os.devnull, os.O_RDONLY)
        self._low_descriptors = [os.dup(self._null_descriptor) for _ in range(3)]

    @contextlib.contextmanager
    def apply_inherited_limit(self, descriptors: dict[int, int]) -> Iterator[dict[int, int]]:
        """Yield `descriptors`, which maps 0, 1 and 2 to their sources, with sources below that limit."""
        copies = {
            target: os.dup2(source, self._low_descriptors[target], inheritable=False)
            for target, source in descriptors.items()
            if source >= self._inherited_limits[0]
        }
        resource.setrlimit(resource.RLIMIT_NOFILE, self._inherited_limits)
        try:
            yield descriptors | copies
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, self._raised_limits)
            for copy in copies.values():
                os.dup2(self._null_descriptor, copy, inheritable=False)
