"""Finding the etcd programs, and installing them if the machine has none."""

import fcntl
import os
import shutil
from pathlib import Path

from nodelease.files import sync_path
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.store.installation import install_etcd

ETCD_VARIABLE = "NODELEASE_ETCD"


def find_etcd() -> Path:
    """Return `$NODELEASE_ETCD`, else the etcd on `PATH`, else the build in the user's cache."""
    if configured_path := os.environ.get(ETCD_VARIABLE):
        if (path := shutil.which(configured_path)) is None:
            raise InvalidInputError(f"{ETCD_VARIABLE}={configured_path!r} is not an executable file")
        return Path(path).absolute()
    if path := shutil.which("etcd"):
        return Path(path).absolute()
    return _get_cached_etcd()


def find_restore_program() -> Path:
    """Return etcdutl (etcd 3.5 and later) or etcdctl, from the directory of etcd."""
    directory = find_etcd().parent
    path = shutil.which("etcdutl", path=directory) or shutil.which("etcdctl", path=directory)
    if path is None:
        raise InvalidInputError(f"{directory} contains neither etcdutl nor etcdctl; install one beside etcd")
    return Path(path)


def _get_cached_etcd() -> Path:
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "nodelease")
    prefix = cache_directory / "etcd-v2"  # Daemons of 0.3.1 may still run the program in "etcd".
    marker_path = prefix / "installed"
    try:
        cache_directory.mkdir(parents=True, exist_ok=True)
        with (cache_directory / "etcd-v2.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not marker_path.exists():
                shutil.rmtree(prefix, ignore_errors=True)
                install_etcd(prefix)
                for path in (prefix / "bin").iterdir():
                    sync_path(path)
                marker_path.touch()
    except Exception as error:  # py-rattler's exceptions have no common base class.
        raise NodeleaseError(
            f"cannot install etcd into {prefix}: {error}; "
            f"put etcd 3.5.37 or later on PATH, or set {ETCD_VARIABLE} to its path"
        ) from error
    return prefix / "bin" / "etcd"
