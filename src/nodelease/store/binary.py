"""Finding the etcd programs, and installing them if the machine has none."""

import asyncio
import fcntl
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nodelease.protocol.errors import InvalidInputError, NodeleaseError

ETCD_VARIABLE = "NODELEASE_ETCD"
_PACKAGE_SPECIFICATION = "etcd >=3.4,<3.6"


def find_etcd() -> Path:
    """Return `$NODELEASE_ETCD`, else the etcd on `PATH`, else conda-forge's build in the user's cache."""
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
    prefix = cache_directory / "etcd"
    marker_path = prefix / "installed"
    try:
        cache_directory.mkdir(parents=True, exist_ok=True)
        with (cache_directory / "etcd.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not marker_path.exists():
                print(f"Installing etcd from conda-forge into {prefix}", file=sys.stderr)
                shutil.rmtree(prefix, ignore_errors=True)
                with ThreadPoolExecutor(1) as executor:  # The calling thread may run an event loop.
                    executor.submit(asyncio.run, _install_etcd(prefix)).result()
                marker_path.touch()
    except Exception as error:  # py-rattler's exceptions have no common base class.
        raise NodeleaseError(
            f"cannot install etcd into {prefix}: {error}; "
            f"put etcd 3.4 or later on PATH, or set {ETCD_VARIABLE} to its path"
        ) from error
    return prefix / "bin" / "etcd"


async def _install_etcd(prefix: Path) -> None:
    import rattler  # Large, and needed only once for each user.

    records = await rattler.solve(
        ["conda-forge"], [_PACKAGE_SPECIFICATION], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(records, prefix, show_progress=False)
