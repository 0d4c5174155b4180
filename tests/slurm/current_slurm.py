"""Debian 13's Slurm 24.11 in place of the installed one, in a mount namespace. It needs root and debootstrap.

Usage: python -m tests.slurm.current_slurm COMMAND...
"""

import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path

SUITE, MIRROR = "trixie", "http://deb.debian.org/debian"
PACKAGES = "slurmctld,slurmd,slurmdbd,slurm-client,slurm-wlm-basic-plugins,slurm-wlm-mysql-plugin,munge"
ROOT_DIRECTORY = Path("/var/cache/nodelease-tests", SUITE)
# Its programs and libraries hide this machine's, whose Python remains. No old plugin may remain.
_MOUNT_SCRIPT = """set -e
mount -t overlay -o "lowerdir=$0/usr:/usr" overlay /usr
for directory in /usr/lib/*/slurm-wlm; do mount --bind "$0$directory" "$directory"; done
exec "$@"
"""


def install_current_slurm() -> None:
    """The first call takes a few minutes."""
    ROOT_DIRECTORY.parent.mkdir(exist_ok=True)
    with ROOT_DIRECTORY.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not ROOT_DIRECTORY.exists():
            shutil.rmtree(partial_directory := ROOT_DIRECTORY.with_suffix(".partial"), ignore_errors=True)
            options = ["--variant=minbase", f"--include={PACKAGES}", SUITE, str(partial_directory), MIRROR]
            subprocess.run(["unshare", "--mount", "debootstrap", *options], check=True)
            partial_directory.rename(ROOT_DIRECTORY)


def wrap_command(argv: list[str]) -> list[str]:
    return ["unshare", "--mount", "sh", "-c", _MOUNT_SCRIPT, str(ROOT_DIRECTORY), *argv]


if __name__ == "__main__":
    install_current_slurm()
    os.execvp("unshare", wrap_command(sys.argv[1:]))
