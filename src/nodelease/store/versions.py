"""Which releases of etcd may hold the store, and which may follow each other."""

import re
import subprocess
from pathlib import Path

from nodelease.files import replace_synced_file
from nodelease.protocol.errors import InvalidInputError
from nodelease.store.binary import ETCD_VARIABLE, find_etcd
from nodelease.store.process import create_etcd_environment

VERSION_FILE_NAME = "etcd-version"  # In a data directory: the release that last started on it.


def find_version_defect(version: str) -> str | None:
    """Return why etcd `version` must not hold the store, or None."""
    numbers = _parse_version(version)
    if numbers < (3, 4):
        return "has no learners"
    if (3, 5) <= numbers < (3, 5, 6):
        return "can lose writes or diverge from the other members after a crash"
    return None


def is_outdated(version: str) -> bool:
    """3.4 is out of support, and 3.5.28 fixes the last of the bugs that the client works around."""
    return _parse_version(version) < (3, 5, 28)


def read_etcd_version() -> str:
    """Return the version of the etcd program, if it may hold the store."""
    path = find_etcd()
    process = subprocess.run(
        [path, "--version"], env=create_etcd_environment(), capture_output=True, text=True
    )
    if (match := re.search(r"etcd Version: (\S+)", process.stdout)) is None:
        raise InvalidInputError(f"`{path} --version` prints no version: {process.stderr.strip()[-200:]!r}")
    if defect := find_version_defect(match[1]):
        raise InvalidInputError(
            f"{path} has version={match[1]}, which {defect}; set {ETCD_VARIABLE} to etcd 3.5.37 or later"
        )
    return match[1]


def check_compatibility(version: str, other_version: str, subject: str) -> None:
    """Raise unless etcd `version` may use the data or be the peer of `other_version`, which `subject` has.

    etcd does not check this. A member of 3.6 crashes peers of 3.4, and reads their data without a quorum.
    """
    numbers, other_numbers = _parse_version(version), _parse_version(other_version)
    if abs(numbers[1] - other_numbers[1]) > 1:
        remedy = "change one minor release at a time"
    elif numbers >= (3, 6) and other_numbers < (3, 5, 26):
        remedy = "first run 3.5.26 or later, which repairs the membership that 3.6 reads,"
    else:
        return
    raise InvalidInputError(
        f"etcd has {version=}, and {subject} has {other_version}; {remedy} on all members "
        f"({ETCD_VARIABLE} selects the program)"
    )


def check_data_version(version: str, data_directory: Path) -> None:
    """Raise unless etcd `version` may start on the data in `data_directory`."""
    path = data_directory / VERSION_FILE_NAME
    if path.exists():
        if not re.fullmatch(r"\d+\.\d+\.\d+\S*", data_version := path.read_text().strip()):
            raise InvalidInputError(f"{path} contains {data_version[:40]!r}, not a version such as 3.5.30")
        check_compatibility(version, data_version, f"data_directory={data_directory}")
    elif _parse_version(version) >= (3, 6):  # nodelease 0.2.0 wrote no such file, and installed 3.4.
        raise InvalidInputError(
            f"etcd has {version=}, which cannot follow 3.4, and the release that last ran in "
            f"data_directory={data_directory} is unknown; write its version to {path}"
        )


def record_data_version(version: str, data_directory: Path) -> None:
    replace_synced_file(data_directory / VERSION_FILE_NAME, f"{version}\n".encode())


def _parse_version(version: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"[0-9]+", version)[:3]))
