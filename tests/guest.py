"""Runs a file of checks in a virtual machine, so that they leave this machine's cgroups alone.

The guest boots Debian's kernel and systemd from a read-only view of this machine's files, and has no network.
It is emulated, so it needs no /dev/kvm.
`GUEST_KERNEL_ROOT` names an unpacked linux-image package; the default is the installed one.
"""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.documentation import ROOT

KERNEL_PATHS = sorted(Path(os.environ.get("GUEST_KERNEL_ROOT", "/")).glob("boot/vmlinuz-*"))
PROGRAMS = ("qemu-system-x86_64", "busybox", "/lib/systemd/systemd")
MODULES = (  # In the order of their dependencies.
    "virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci "
    "netfs fscache 9pnet 9pnet_virtio 9p overlay"
)
INIT_SCRIPT = f"""#!/busybox sh
/busybox mkdir /bin
/busybox --install /bin
for module in {MODULES}; do insmod /$module.ko*; done
mkdir -p /lower /upper /root
mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /lower
mount -t tmpfs tmpfs /upper
mkdir /upper/files /upper/work
mount -t overlay -o lowerdir=/lower,upperdir=/upper/files,workdir=/upper/work overlay /root
cp /check.service /root/etc/systemd/system
rm -f /root/.dockerenv
exec switch_root /root /lib/systemd/systemd --unit=check.service --show-status=no
"""
CHECK_UNIT = f"""
[Unit]
DefaultDependencies=no
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate
[Service]
Type=oneshot
WorkingDirectory={ROOT}
Environment=IS_GUEST=1 PYTEST_DISABLE_PLUGIN_AUTOLOAD=1 "PYTEST_ADDOPTS=-o addopts="
ExecStart={{}}
ExecStart=echo CHECKS PASSED
StandardOutput=tty
"""


needs_guest = pytest.mark.skipif(
    not (KERNEL_PATHS and all(map(shutil.which, PROGRAMS))),
    reason=f"needs Debian's linux-image-amd64 and {PROGRAMS}",
)


def run_guest_checks(directory, checks_path, prefix=(), memory_mb=1536):
    """`prefix` is a command that runs its arguments."""
    kernel_path = KERNEL_PATHS[-1]
    module_directory = kernel_path.parents[1] / "lib/modules" / kernel_path.name.removeprefix("vmlinuz-")
    for path in module_directory.rglob("*.ko*"):
        if path.name.partition(".")[0] in MODULES.split():
            shutil.copy(path, directory)
    shutil.copy(shutil.which("busybox"), directory)
    argv = [*prefix, sys.executable, "-m", "pytest", "-v", "--color=no", "--tb=short", checks_path]
    (directory / "check.service").write_text(CHECK_UNIT.format(shlex.join(argv)))
    (directory / "init").write_text(INIT_SCRIPT)
    (directory / "init").chmod(0o755)
    subprocess.run(
        "ls | grep -v initrd | busybox cpio -o -H newc > initrd", shell=True, cwd=directory, check=True
    )
    command = ["qemu-system-x86_64", "-accel", "tcg,thread=multi", "-smp", "2", "-m", str(memory_mb)]
    command += ["-cpu", "Nehalem"]  # The default lacks instructions that NumPy needs.
    command += ["-nographic", "-no-reboot", "-nic", "none"]
    command += [
        "-kernel",
        kernel_path,
        "-initrd",
        directory / "initrd",
        "-append",
        "console=ttyS0 loglevel=1 panic=-1",
    ]
    command += ["-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"]
    with (directory / "console.log").open("wb") as log_file:
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log_file, check=True)
    print(output := (directory / "console.log").read_text(errors="replace"))
    assert "CHECKS PASSED" in output
