"""Processes that run beside an etcd member."""

import os
import subprocess
import sys


def start_sidecar(module_name: str, *arguments: object) -> None:
    """Run a module with this pid and `arguments`, just before this process becomes etcd.

    It is no child, because etcd would not reap one.
    """
    command = [sys.executable, "-P", "-m", module_name, *map(str, (os.getpid(), *arguments))]
    subprocess.run(["/bin/sh", "-c", '"$@" &', "sh", *command], stdout=subprocess.DEVNULL, check=True)
