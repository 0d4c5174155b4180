"""The soft `RLIMIT_NOFILE` of the supervisor, which needs descriptors for each slot, and of its commands.

A command gets its submitter's value or else the agent's, usually 1,024, because `select` fails on a higher
descriptor.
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


def raise_descriptor_limit() -> tuple[int, int]:
    """Raise the soft limit of this process to the hard one, and return the former values."""
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    return limits
