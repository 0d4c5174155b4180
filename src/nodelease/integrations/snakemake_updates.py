"""Gives each attempt of a Snakemake job the `update()` outputs that the first attempt has found.

Snakemake's own backup does not serve: a kill can leave it incomplete, and an attempt that finishes within
the notice of a reclaim deletes it. The arguments are a backup directory and the outputs.
"""

import shutil
import sys
from pathlib import Path


def reset_output(output_path: Path, backup_directory: Path) -> None:
    """Restore `output_path` if `backup_directory` exists, and otherwise create that atomically."""
    if not backup_directory.exists():
        _delete_path(partial_directory := backup_directory.with_suffix(".partial"))
        partial_directory.mkdir(parents=True)
        if output_path.exists():
            _copy_path(output_path, partial_directory / "output")
        partial_directory.rename(backup_directory)
        return
    if (backup_path := backup_directory / "output").exists():
        _copy_path(backup_path, output_path.resolve())
    else:
        _delete_path(output_path)
    # Snakemake fails if its backup of a directory exists. With "..", that path could be a file of the user.
    if ".." not in output_path.parts:
        _delete_path(".snakemake/backups" / output_path.relative_to(output_path.anchor))


def _copy_path(source: Path, target: Path) -> None:
    if source.is_dir():
        _delete_path(target)
        shutil.copytree(source, target, symlinks=True)
    else:
        shutil.copy2(source, target)


def _delete_path(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


if __name__ == "__main__":
    for index, argument in enumerate(sys.argv[2:]):
        reset_output(Path(argument), Path(sys.argv[1], str(index)))
