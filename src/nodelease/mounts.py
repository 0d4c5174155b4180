"""The mount table of this process. Reading it does not block on a hung file system."""

import os
import re
from collections.abc import Iterable
from pathlib import Path

FSTAB_PATH = Path("/etc/fstab")


def find_mount_point(real_path: str) -> str:
    """Return the innermost mount point that contains `real_path`, which has no symbolic link."""
    fields = (line.split(b" ")[4] for line in Path("/proc/self/mountinfo").read_bytes().split(b"\n") if line)
    return _select_mount_point(real_path, fields)


def find_configured_mount_point(real_path: str) -> str:
    """Like `find_mount_point`, but among those that `FSTAB_PATH` mounts at boot."""
    try:
        rows = [line.split() for line in FSTAB_PATH.read_bytes().splitlines()]
    except OSError:
        return "/"
    rows = [row for row in rows if len(row) > 2 and not row[0].startswith(b"#")]
    fields = (row[1].rstrip(b"/") for row in rows if b"noauto" not in b"".join(row[3:4]).split(b","))
    return _select_mount_point(real_path, filter(None, fields))


def _select_mount_point(real_path: str, fields: Iterable[bytes]) -> str:
    mount_points = (os.fsdecode(re.sub(rb"\\([0-7]{3})", _decode_escape, field)) for field in fields)
    return max(
        (each for each in mount_points if f"{real_path}/".startswith(f"{each}/")), key=len, default="/"
    )


def _decode_escape(match: re.Match[bytes]) -> bytes:
    return bytes([int(match[1], 8)])
