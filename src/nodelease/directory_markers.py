"""Tells a shared directory from the mount point that a machine sees while it lacks the mount.

Both shared directories have the site's id in one file. Only a command writes it, never a daemon.
The site's configuration has the id in a comment, because earlier releases reject an unknown key.
"""

import contextlib
import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from nodelease.files import replace_synced_file, sync_path
from nodelease.protocol.errors import InvalidInputError

if TYPE_CHECKING:  # Each node's copier imports this module.
    from nodelease.config import SiteConfig

SITE_ID_NAME = ".site-id"

_ID_LINE_PATTERN = re.compile(r"^#:site_id (?P<id>\S+) of (?P<output_directory>.*)\n?", re.MULTILINE)
_expected_ids: dict[Path, str] = {}  # By shared directory. Forked processes inherit it.


def list_shared_directories(config: "SiteConfig") -> list[Path]:
    return [Path(path) for path in (config.output_directory, config.archive_directory) if path]


def expect_site_id(config: "SiteConfig", config_path: Path) -> bool:
    """Make this process refuse directories with another id. Return whether the configuration has an id."""
    match = _ID_LINE_PATTERN.search(config_path.read_text(encoding="utf-8-sig"))
    for directory in list_shared_directories(config):
        _expected_ids[directory] = match["id"] if match else ""
    return match is not None


def mark_site(config: "SiteConfig", config_path: Path) -> tuple[str, bool]:
    """Give the directories and the configuration one id. Return it, and whether `config_path` has changed.

    A configuration that was marked with another `output_directory` may be a copy of another site's.
    """
    text = config_path.read_text(encoding="utf-8-sig")
    match = _ID_LINE_PATTERN.search(text)
    own_id = match["id"] if match and match["output_directory"] == config.output_directory else ""
    directories = list_shared_directories(config)
    _expected_ids.update(dict.fromkeys(directories, own_id))
    site_id = write_site_id(directories, own_id)
    if not own_id:
        line = f"#:site_id {site_id} of {config.output_directory}\n"
        try:
            config_path.write_text(line + _ID_LINE_PATTERN.sub("", text), encoding="utf-8")
        except OSError as error:
            raise InvalidInputError(
                f"the directories are marked, but add {line.strip()!r} to {config_path} yourself: {error}"
            ) from None
    return site_id, not own_id


def write_site_id(directories: Sequence[Path], default_id: str = "") -> str:
    """Give each of `directories` the id that one of them has, else `default_id`, else a new one."""
    try:
        marked_directories = [directory for directory in directories if SITE_ID_NAME in os.listdir(directory)]
        site_id = (
            read_site_id(marked_directories) if marked_directories else default_id or os.urandom(16).hex()
        )
        for directory in directories:
            if directory not in marked_directories:
                replace_synced_file(directory / SITE_ID_NAME, f"{site_id}\n".encode())
            (directory / SITE_ID_NAME).chmod(0o644)  # A copier reads it with its user's permissions.
    except OSError as error:
        raise InvalidInputError(f"cannot mark the shared directories: {error}") from None
    return site_id


def read_site_id(directories: Sequence[Path]) -> str:
    """Raise OSError unless all of `directories` are mounted and belong to one site."""
    for directory in directories:
        require_mounted_directory(directory)
    site_ids = {(directory / SITE_ID_NAME).read_text(errors="replace").strip() for directory in directories}
    if len(site_ids) > 1:
        raise OSError(
            f"{' and '.join(map(str, directories))} belong to different sites: their {SITE_ID_NAME} differ"
        )
    return site_ids.pop()


def require_mounted_directory(directory: Path) -> None:
    """Raise OSError unless `directory` has the site's id."""
    try:
        os.stat(directory / SITE_ID_NAME)
    except FileNotFoundError:
        raise OSError(
            f"{directory} is not mounted: it lacks {SITE_ID_NAME}; if it is the shared directory, "
            "run `nodelease site mark-directories`"
        ) from None
    if error := find_site_mismatch(directory):
        raise OSError(f"{directory}{error}")


def find_site_mismatch(directory: Path) -> str:
    """Return the end of a message if `directory` has another id than `expect_site_id` has found."""
    if expected_id := _expected_ids.get(directory):
        with contextlib.suppress(PermissionError):  # Only root can read a file that an earlier build wrote.
            if (site_id := (directory / SITE_ID_NAME).read_text(errors="replace").strip()) != expected_id:
                return (
                    f" belongs to another site: it has {site_id=}, and the configuration {expected_id!r}; "
                    "mount this site's directory"
                )
    return ""


def write_archive_file(archive_directory: Path, name: str, data: bytes) -> None:
    """Return once the file is durable in the shared directory. `name` may have one subdirectory."""
    require_mounted_directory(archive_directory)
    if (path := archive_directory / name).parent != archive_directory:
        path.parent.mkdir(mode=0o700, exist_ok=True)
        sync_path(archive_directory)
    replace_synced_file(path, data)
    # The mount may have been lost, and may also have returned, since the first check.
    require_mounted_directory(archive_directory)
    path.stat()
