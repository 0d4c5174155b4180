"""The mount table of this process. Reading it does not block on a hung file system."""

import os
import re
from pathlib import Path


def find_mount_point(real_path: str) -> str:
    """Return the innermost mount point that contains `real_path`, which has no symbolic link."""
    return _find_mount(real_path)[0]


def find_file_system_type(real_path: str) -> str:
    return _find_mount(real_path)[1]


def _find_mount(real_path: str) -> tuple[str, str]:
    """Return the mount point and the type. Of several mounts at one point, the last is visible."""
    mount = ("/", "")
    for line in filter(None, Path("/proc/self/mountinfo").read_bytes().split(b"\n")):
        point = os.fsdecode(re.sub(rb"\\([0-7]{3})", _decode_escape, line.split(b" ")[4]))
        if f"{real_path}/".startswith(f"{point.rstrip('/')}/") and len(point) >= len(mount[0]):
            mount = (point, os.fsdecode(line.partition(b" - ")[2].split(b" ")[0]))
    return mount


def _decode_escape(match: re.Match[bytes]) -> bytes:
    return bytes([int(match[1], 8)])
