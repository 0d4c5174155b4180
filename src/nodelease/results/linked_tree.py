"""Links a directory's files into new directories, which no other machine has cached under a former name.

An NFS client answers ESTALE for a renamed directory if it cannot move its cached entry at once, and a glob
hides that error. A file may have several names. See journal/bugs/glob-omits-results-on-nfs.md.
"""

import contextlib
import os
import shutil
import stat
from pathlib import Path


def publish_links(source: Path, target: Path) -> bool:
    """Make `target` appear complete. `source` stays. Return False if its files cannot be linked.

    `source` must not be empty, so that the rename fails if a concurrent publisher has come first. That one
    deletes `source` only afterwards, so a tree that lacks files is never renamed.
    """
    tree = _create_sibling_path(source)
    try:
        try:
            _link_tree(source, tree)
        except (OSError, RecursionError):
            return False
        tree.rename(target)
        return True
    finally:
        _delete_tree(tree)


def delete_source(source: Path) -> None:
    """Free the name at once, and then delete the files."""
    with contextlib.suppress(FileNotFoundError):  # A concurrent publisher has done it.
        source.rename(tree := _create_sibling_path(source))
        _delete_tree(tree)


def _create_sibling_path(path: Path) -> Path:
    return path.with_name(f"tmp.{path.name}.{os.urandom(8).hex()}")


def _link_tree(source: Path, target: Path) -> None:
    target.mkdir(0o700)
    with os.scandir(source) as entries:
        for entry in entries:
            if entry.is_dir(follow_symlinks=False):
                _link_tree(Path(entry), target / entry.name)
            else:
                os.link(entry, target / entry.name, follow_symlinks=False)
    if (group_id := source.stat().st_gid) != target.stat().st_gid:
        os.chown(target, -1, group_id)
    shutil.copystat(source, target)


def _delete_tree(path: Path) -> None:
    """A task may have protected its directories. A symbolic link is deleted, and not followed."""
    with contextlib.suppress(OSError, RecursionError):
        if not stat.S_ISDIR(mode := path.lstat().st_mode):
            path.unlink()
            return
        if mode & stat.S_IRWXU != stat.S_IRWXU:
            path.chmod(stat.S_IRWXU)
        with os.scandir(path) as entries:
            children = [(Path(entry), entry.is_dir(follow_symlinks=False)) for entry in entries]
        for child, is_directory in children:
            (_delete_tree if is_directory else os.unlink)(child)
        path.rmdir()
