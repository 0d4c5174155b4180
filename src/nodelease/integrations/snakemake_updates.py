"""Keeps a Snakemake job from applying its change to an `update()` output twice.

A task runs this module before its job, to record a checksum of each such output. The checksum stays until
the submitter has recorded the job's outcome, and any attempt in that time must start from the same content.
"""

import contextlib
import fcntl
import hashlib
import os
import sys
import time
from collections.abc import Collection, Sequence
from pathlib import Path

import msgspec

from nodelease.files import sync_path
from nodelease.integrations.snakemake_markers import hash_path

BACKUP_DIRECTORY = ".snakemake/backups"  # Snakemake has a copy there while a job updates an existing output.
REFUSED_UPDATE_EXIT_CODE = 78  # Snakemake does not use it.
LOCK_TIMEOUT_S = 1.0  # For a signalled process of the job to exit.
JOURNAL_SUFFIXES = ("-wal", "-journal", ".wal")  # SQLite and DuckDB keep part of a database in such files.


class UpdatedOutput(msgspec.Struct, frozen=True):
    workflow_directory: str
    name: str
    is_storage: bool = False  # `path` is then a local copy, which shows no change of the stored object.
    log_names: tuple[str, ...] = ()  # Relative to `path`. Snakemake deletes the logs before its backup.

    @property
    def path(self) -> Path:
        return Path(self.workflow_directory, self.name)

    @property
    def backup_path(self) -> Path:
        return Path(self.workflow_directory, BACKUP_DIRECTORY, self.name.lstrip("/"))

    @property
    def checksum_path(self) -> Path:
        return Path(self.workflow_directory, BACKUP_DIRECTORY, ".nodelease", hash_path(self.name))

    def may_have_changed(self) -> bool:
        """Return whether an attempt without a recorded outcome may have changed the output."""
        if self.backup_path.exists():
            return True
        checksum = self.read_checksum()
        return bool(checksum) and (self.is_storage or checksum != self._compute_checksum(self.path))

    def has_complete_backup(self) -> bool:
        """A link has none, because Snakemake would restore into whatever it now points to."""
        return not self.path.is_symlink() and self.read_checksum() == self._compute_checksum(self.backup_path)

    def record_checksum(self) -> None:
        if not self.read_checksum():
            self.checksum_path.write_bytes(self._compute_checksum(self.path))
        for path in (self.checksum_path, *self.checksum_path.parents[:3]):
            sync_path(path)

    def delete_checksum(self) -> None:
        self.checksum_path.unlink(missing_ok=True)

    def read_checksum(self) -> bytes:
        self.checksum_path.parent.mkdir(parents=True, exist_ok=True)
        with self.checksum_path.open("a+b") as file:  # O_CREAT bypasses NFS's cache of absent names.
            file.seek(0)
            return file.read()

    def delete_new_journals(self) -> None:
        """Prepare the restore of the backup, which the journal of a later content would corrupt."""
        if not (self.backup_path.is_file() and self.path.is_file() and (checksum := self.read_checksum())):
            return
        had_journal = checksum.partition(b" ")[2] != os.fsencode(_read_link_target(self.path))
        if not had_journal and (paths := self._list_active_journals()) and not _is_locked(self.path):
            for path in paths:
                path.unlink()

    def _list_active_journals(self) -> list[Path]:
        paths = (Path(os.path.realpath(self.path) + suffix) for suffix in JOURNAL_SUFFIXES)
        return list(filter(_is_active_journal, paths))

    def _compute_checksum(self, path: Path) -> bytes:
        """`path` is the output or its backup. Snakemake neither copies nor restores a database's journal."""
        hashes = [_hash_content(path, {path / name for name in self.log_names})]
        hashes += map(_hash_content, self._list_active_journals() if path.is_file() else ())
        return os.fsencode(" ".join([*hashes, _read_link_target(path)]))


def _read_link_target(path: Path) -> str:
    return os.readlink(path) if path.is_symlink() else ""


def _is_locked(path: Path) -> bool:
    """A connection locks the database for as long as it uses the journal."""
    deadline_s = time.monotonic() + LOCK_TIMEOUT_S
    while True:
        with contextlib.suppress(OSError), path.open("r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return False
        if time.monotonic() > deadline_s:
            return True
        time.sleep(0.02)


def _is_active_journal(path: Path) -> bool:
    """A reader creates an empty journal, and SQLite ignores a `-journal` file whose first byte is zero."""
    if not os.path.isfile(path) or not path.stat().st_size:
        return False
    with path.open("rb") as file:
        return not path.name.endswith("-journal") or file.read(1) != b"\0"


def _is_excluded(path: Path, excluded_paths: Collection[Path]) -> bool:
    """Return whether `path` is in `excluded_paths`, or is an ancestor of one and contains nothing else."""
    if any(path in each.parents for each in excluded_paths) and path.is_dir():
        return all(_is_excluded(entry, excluded_paths) for entry in path.iterdir())
    return path in excluded_paths


def _hash_content(path: Path, excluded_paths: Collection[Path] = ()) -> str:
    """Follow links and ignore timestamps, as Snakemake's backup and restore do."""
    if path.is_dir():
        paths = sorted(entry for entry in path.iterdir() if not _is_excluded(entry, excluded_paths))
        entries = [(entry.name, _hash_content(entry, excluded_paths)) for entry in paths]
        return "directory:" + hashlib.sha256(ascii(entries).encode()).hexdigest()
    if not path.is_file():
        return "none"
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def describe_interrupted_update(outputs: Sequence[UpdatedOutput]) -> str:
    paths = [path for output in outputs for path in (output.backup_path, output.checksum_path)]
    return (
        "nodelease: an interrupted job may have changed the update() outputs "
        f"{[output.name for output in outputs]}; check them or restore them without their journals, move "
        "their checksums and copies (which may be incomplete) "
        f"{[str(path) for path in paths if path.exists()]} out of "
        f"{BACKUP_DIRECTORY}, and run again with --rerun-incomplete"
    )


def main() -> None:
    """Each argument is a JSON list of outputs, because Linux limits the size of one argument."""
    outputs = [each for text in sys.argv[1:] for each in msgspec.json.decode(text, type=list[UpdatedOutput])]
    if any(output.may_have_changed() for output in outputs):
        print(describe_interrupted_update(outputs), file=sys.stderr)
        sys.exit(REFUSED_UPDATE_EXIT_CODE)
    for output in outputs:
        output.record_checksum()


if __name__ == "__main__":
    main()
