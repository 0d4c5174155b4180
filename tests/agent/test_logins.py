"""Runs check_logins.py with its own accounts, processes and network, so it cannot affect the machine."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.runner.suites import NESTED_OPTIONS

PROGRAMS = ("sshd", "ssh", "atd", "useradd", "unshare", "ip")
SETUP_SCRIPT = """
mount -t tmpfs tmpfs "$0"
cp -a /etc "$0"
mount --bind "$0/etc" /etc
for directory in /run /var/log /var/spool; do mount -t tmpfs -o mode=755 tmpfs $directory; done
ip link set lo up
"$@"
"""


@pytest.mark.slow
@pytest.mark.skipif(
    os.geteuid() != 0 or not all(map(shutil.which, PROGRAMS)), reason=f"needs root and {PROGRAMS}"
)
def test_logins_in_private_namespaces(tmp_path):
    command = [
        "unshare",
        "--pid",
        "--mount-proc",
        "--net",
        "--kill-child",
        "sh",
        "-ec",
        SETUP_SCRIPT,
        tmp_path,
    ]
    command += [
        sys.executable,
        "-m",
        "pytest",
        "--tb=short",
        *NESTED_OPTIONS,
        Path(__file__).with_name("check_logins.py"),
    ]
    result = subprocess.run(
        command, env=os.environ | {"HAS_PRIVATE_ACCOUNTS": "1"}, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
