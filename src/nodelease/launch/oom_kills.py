"""Tells whether the OOM killer may have ended a process of a command. See journal/cgroups.md.

A shell goes on without its killed child, and a pipeline then exits with 0 on a part of its input. The kernel
counts such kills for each memory cgroup, but does not name the victims.
"""

import contextlib
import os
import signal
from pathlib import Path

OOM_EXIT_CODE = 128 + signal.SIGKILL  # Replaces 0. A shell reports a killed child in the same way.
SHARED_OOM_REASON = "a process was killed for lack of memory while it ran"

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_READ_BYTES = 2**16


def find_counter_path(membership_path: Path = Path("/proc/self/cgroup"), root: Path = _CGROUP_ROOT) -> Path:
    """Return the file of the smallest memory cgroup around this process, or else that of the machine."""
    for line in membership_path.read_text().splitlines() if membership_path.exists() else ():
        _, controllers, name = line.split(":", 2)
        if not controllers or "memory" in controllers.split(","):
            file_name = "memory.oom_control" if controllers else "memory.events"
            # A container may see only its own subtree, and cgroup v2 may have the controller only higher up.
            for directory in (Path(name), *Path(name).parents):
                if os.access(path := root / controllers / directory.relative_to("/") / file_name, os.R_OK):
                    return path
    return Path("/proc/vmstat")


class SharedOomKills:
    """The kills in this process's cgroup, which the commands that it starts share."""

    def __init__(self) -> None:
        self._descriptor = os.open(find_counter_path(), os.O_RDONLY)

    def read_count(self) -> int:
        with contextlib.suppress(OSError, IndexError):  # The cgroup is gone, or the kernel has no counter.
            return int(os.pread(self._descriptor, _READ_BYTES, 0).partition(b"\noom_kill ")[2].split()[0])
        return 0

    def check_command(self, first_count: int) -> bool:
        """Return whether a kill since the `read_count` at a command's start may have hit that command.

        Another command's death by SIGKILL excuses none, because `timeout -s KILL` causes the same.
        """
        return self.read_count() > first_count
