"""Attribution of processes through RLIMIT_LOCKS, which Linux inherits but does not enforce.

The limit survives fork, exec, setsid and an emptied environment. Its hard value is the *daemon tag*, which
names the node or the service host. Its soft value is the *attempt tag*. A command may raise its soft limits,
so a supervisor also lowers the hard value by one for each start.
"""

import contextlib
import hashlib
import os
import resource

from nodelease.linux import open_pidfd, read_proc_file
from nodelease.protocol.errors import InvalidInputError
from nodelease.transport.tls import Identity

RLIMIT_LOCKS = 10
FIRST_ATTEMPT_TAG = 2**32  # Above any limit that a task would set for itself.
MAX_DAEMON_TAG_OFFSET = 2**24  # A hard value that is at most this much lower counts as the daemon tag.
_MIN_DAEMON_TAG = 2**40  # Above every attempt tag.
_MAX_DAEMON_TAG = 2**62


def compute_daemon_tag(tls_directory: str, identity: Identity) -> int:
    """Return a tag that is the same after a restart, and differs between clusters on one machine."""
    _, hard_limit = resource.getrlimit(RLIMIT_LOCKS)
    max_tag = hard_limit if 0 <= hard_limit < _MAX_DAEMON_TAG else _MAX_DAEMON_TAG
    if max_tag < 2 * _MIN_DAEMON_TAG:
        raise InvalidInputError(f"the hard RLIMIT_LOCKS is {hard_limit}; set it to unlimited (ulimit -Hx)")
    digest = hashlib.sha256(repr((os.path.realpath(tls_directory), *identity)).encode()).digest()
    return _MIN_DAEMON_TAG + int.from_bytes(digest) % (max_tag - _MIN_DAEMON_TAG)


def set_daemon_tag(tag: int) -> None:
    resource.setrlimit(RLIMIT_LOCKS, (tag, tag))


def set_attempt_tag(tag: int) -> None:
    """Tag the children that this process starts from now on."""
    resource.setrlimit(RLIMIT_LOCKS, (tag, resource.getrlimit(RLIMIT_LOCKS)[1]))


def lower_hard_tag() -> int:
    """Return the new hard value, which no earlier child of this process has."""
    soft_limit, hard_limit = resource.getrlimit(RLIMIT_LOCKS)
    resource.setrlimit(RLIMIT_LOCKS, (soft_limit, hard_limit - 1))
    return hard_limit - 1


def count_lowerings(daemon_tag: int) -> int:
    """Return how often this process has called `lower_hard_tag`."""
    return daemon_tag - resource.getrlimit(RLIMIT_LOCKS)[1]


def read_tags(pid: int) -> tuple[int, int] | None:
    """Return (attempt tag, daemon tag) from /proc, which also shows them for processes of other users."""
    try:
        soft_limit, hard_limit = read_proc_file(f"{pid}/limits").partition(b"Max file locks")[2].split()[:2]
        return int(soft_limit), int(hard_limit)
    except ValueError:
        return None


def read_attempt_tag(pid: int) -> int | None:
    return tags[0] if (tags := read_tags(pid)) is not None else None


def has_daemon_tag(pid: int, tag: int) -> bool:
    try:
        tags: tuple[int, int] | None = resource.prlimit(pid, RLIMIT_LOCKS)
    except ProcessLookupError:
        return False
    except PermissionError:
        # Only a root agent has processes of other users; it gets here if it lacks CAP_SYS_RESOURCE.
        tags = read_tags(pid) if os.geteuid() == 0 else None
    return tags is not None and 0 <= tag - tags[1] <= MAX_DAEMON_TAG_OFFSET


def open_tagged_process(pid: int, daemon_tag: int) -> int | None:
    """Return a pidfd, unless the process has gone and `pid` is free or belongs to another node's process."""
    with contextlib.suppress(OSError):
        pidfd = open_pidfd(pid)
        if has_daemon_tag(pid, daemon_tag):
            return pidfd
        os.close(pidfd)
    return None
