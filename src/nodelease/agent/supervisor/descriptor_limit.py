"""The soft `RLIMIT_NOFILE` of the supervisor, which needs descriptors for each slot, and of its commands.

A command gets its submitter's value or else the agent's, usually 1,024, because `select` fails on a higher
descriptor. The submitter's other limits are applied with it.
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
        resource.setrlimit(resource.RLIMIT_NOFILE, (self._inherited_limits[1],) * 2)
        self._replaced_limits: dict[int, tuple[int, int]] = {}  # By resource.
        # `posix_spawn` rejects a descriptor above the limit, so such a one is first copied to one of these.
        self._null_descriptor = os.open(os.devnull, os.O_RDONLY)
        self._low_descriptors = [os.dup(self._null_descriptor) for _ in range(3)]
        self._copies: dict[int, int] = {}  # Those in use, by target.

    def apply_inherited_limits(
        self, descriptors: dict[int, int], limits: dict[int, tuple[int, int]]
    ) -> dict[int, int]:
        """Return `descriptors`, which maps 0, 1 and 2 to their sources, with sources below their limit."""
        limits = {resource.RLIMIT_NOFILE: self._inherited_limits} | limits
        for target, source in descriptors.items():
            if source >= limits[resource.RLIMIT_NOFILE][0]:
                self._copies[target] = os.dup2(source, self._low_descriptors[target], inheritable=False)
        for kind, values in limits.items():
            if (own_values := resource.getrlimit(kind)) != values:
                self._replaced_limits[kind] = own_values
                resource.setrlimit(kind, values)
        return descriptors | self._copies

    def restore_limits(self) -> None:
        while self._replaced_limits:
            resource.setrlimit(*self._replaced_limits.popitem())
        while self._copies:
            os.dup2(self._null_descriptor, self._copies.popitem()[1], inheritable=False)
