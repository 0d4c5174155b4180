"""The mount table of this process. Reading it does not block on a hung file system."""

import os
import re
from pathlib import Path


def find_mount_point(real_path: str) -> str:
    """Return the innermost mount point that contains `real_path`, which has no symbolic link."""
    fields = (line.split(b" ")[4] for line in Path("/proc/self/mountinfo").read_bytes().split(b"\n") if line)
    mount_points = (os.fsdecode(re.sub(rb"\\([0-7]{3})", _decode_escape, field)) for field in fields)
    return max(
        (each for each in mount_points if f"{real_path}/".startswith(f"{each}/")), key=len, default="/"
    )


def _decode_escape(match: re.Match[bytes]) -> bytes:
    return bytes([int(match[1], 8)])
