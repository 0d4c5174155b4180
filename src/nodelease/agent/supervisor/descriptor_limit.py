"""The soft `RLIMIT_NOFILE` of the supervisor, which needs descriptors for each slot, and of its commands.

A command gets the agent's value, usually 1,024, because `select` fails on a higher descriptor.
"""

import errno
import os
import resource

RESERVED_DESCRIPTOR_COUNT = 16  # For /proc, which alone tells how an attempt has ended.


def get_descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[1]


def require_free_descriptors() -> None:
    """Call it before opening a descriptor that stays open. The kernel always assigns the lowest free one."""
    os.close(descriptor := os.dup(0))
    if descriptor + RESERVED_DESCRIPTOR_COUNT >= (limit := get_descriptor_limit()):
        raise OSError(errno.EMFILE, f"too many open files for the agent's hard RLIMIT_NOFILE of {limit}")


class DescriptorLimit:
    """Raises the soft limit of this process to the hard one."""

    def __init__(self) -> None:
        self._inherited_limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._raised_limits = (self._inherited_limits[1], self._inherited_limits[1])
        resource.setrlimit(resource.RLIMIT_NOFILE, self._raised_limits)
        # `posix_spawn` rejects a descriptor above the limit, so such a one is first copied to one of these.
        self._null_descriptor = os.open(os.devnull, os.O_RDONLY)
        self._low_descriptors = [os.dup(self._null_descriptor) for _ in range(3)]
        self._copies: dict[int, int] = {}  # Those in use, by target.

    def apply_inherited_limit(self, descriptors: dict[int, int]) -> dict[int, int]:
        """Return `descriptors`, which maps 0, 1 and 2 to their sources, with sources below that limit."""
        for target, source in descriptors.items():
            if source >= self._inherited_limits[0]:
                self._copies[target] = os.dup2(source, self._low_descriptors[target], inheritable=False)
        if self._inherited_limits != self._raised_limits:
            resource.setrlimit(resource.RLIMIT_NOFILE, self._inherited_limits)
        return descriptors | self._copies

    def restore_raised_limit(self) -> None:
        if self._inherited_limits != self._raised_limits:
            resource.setrlimit(resource.RLIMIT_NOFILE, self._raised_limits)
        while self._copies:
            os.dup2(self._null_descriptor, self._copies.popitem()[1], inheritable=False)
