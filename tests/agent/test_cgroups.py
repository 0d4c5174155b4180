"""Runs check_cgroups.py in a virtual machine, so that it leaves this machine's cgroups alone.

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
ExecStart={shlex.quote(sys.executable)} -m pytest -v --color=no --tb=short tests/agent/check_cgroups.py
ExecStart=echo CHECKS PASSED
StandardOutput=tty
"""


@pytest.mark.skipif(
    not (KERNEL_PATHS and all(map(shutil.which, PROGRAMS))),
    reason=f"needs Debian's linux-image-amd64 and {PROGRAMS}",
)
@pytest.mark.release
@pytest.mark.cores(3)  # Two virtual cores, and the thread that serves the files.
@pytest.mark.timeout(2400)
def test_cgroups_in_a_guest_kernel(tmp_path):
    kernel_path = KERNEL_PATHS[-1]
    module_directory = kernel_path.parents[1] / "lib/modules" / kernel_path.name.removeprefix("vmlinuz-")
    for path in module_directory.rglob("*.ko*"):
        if path.name.partition(".")[0] in MODULES.split():
            shutil.copy(path, tmp_path)
    shutil.copy(shutil.which("busybox"), tmp_path)
    (tmp_path / "check.service").write_text(CHECK_UNIT)
    (tmp_path / "init").write_text(INIT_SCRIPT)
    (tmp_path / "init").chmod(0o755)
    subprocess.run(
        "ls | grep -v initrd | busybox cpio -o -H newc > initrd", shell=True, cwd=tmp_path, check=True
    )
    command = ["qemu-system-x86_64", "-accel", "tcg,thread=multi", "-smp", "2", "-m", "1536"]
    command += ["-nographic", "-no-reboot", "-nic", "none"]
    command += [
        "-kernel",
        kernel_path,
        "-initrd",
        tmp_path / "initrd",
        "-append",
        "console=ttyS0 loglevel=1 panic=-1",
    ]
    command += ["-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"]
    with (tmp_path / "console.log").open("wb") as log_file:
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log_file, check=True)
    print(output := (tmp_path / "console.log").read_text(errors="replace"))
    assert "CHECKS PASSED" in output
