"""Installing etcd into a directory without root: Debian's build on Debian, and otherwise conda-forge's."""

import asyncio
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nodelease.protocol.errors import NodeleaseError

DEBIAN_SUITES = ("forky", "trixie")  # Their programs need only the C library of Debian 12.
DEBIAN_KEYRING_PATH = Path("/usr/share/keyrings/debian-archive-keyring.gpg")
COMMAND_TIMEOUT_S = 300.0
# Both stay below 3.6, which cannot follow the 3.4.16 that nodelease 0.3.1 installed.
_DEBIAN_VERSION_PATTERN = r"\| +(3\.5\.(\d+)-\S+) \|"
_CONDA_SPECIFICATION = "etcd >=3.4,<3.6"


def install_etcd(prefix: Path) -> None:
    """Create `prefix`, with the programs in `prefix/bin`."""
    print(f"Installing etcd into {prefix}", file=sys.stderr)
    try:
        _install_from_debian(prefix)
    except (NodeleaseError, OSError, subprocess.TimeoutExpired) as error:
        print(f"Using conda-forge's older etcd, because Debian's is not available: {error}", file=sys.stderr)
        shutil.rmtree(prefix, ignore_errors=True)
        install_from_conda_forge(prefix)


def _install_from_debian(prefix: Path) -> None:
    """Use this machine's mirror and keys with a private state of apt, which verifies the signatures."""
    with tempfile.TemporaryDirectory(dir=prefix.parent) as temporary:
        directory = Path(temporary)

        def run_command(*command: str | Path) -> str:
            process = subprocess.run(
                command, cwd=directory, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
            )
            if process.returncode:
                raise NodeleaseError(f"{command[0]} failed: {process.stderr.strip()[-300:]}")
            return process.stdout

        # Without the release's information, which is missing until the first `apt-get update`.
        targets = run_command("apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)")
        mirrors = [uri for uri in targets.split() if uri.rstrip("/").endswith("/debian")]
        if not mirrors:
            raise NodeleaseError("apt has no mirror of Debian")
        sources = [
            f"deb [signed-by={DEBIAN_KEYRING_PATH}] {mirrors[0]} {suite} main\n" for suite in DEBIAN_SUITES
        ]
        (directory / "sources.list").write_text("".join(sources))
        (directory / "lists/partial").mkdir(parents=True)
        # A configuration file can clear the hooks, which would update the system's caches.
        (directory / "apt.conf").write_text(
            f'Dir::Etc::SourceList "{directory}/sources.list"; Dir::Etc::SourceParts "-";\n'
            f'Dir::State::Lists "{directory}/lists"; Dir::Cache "{directory}"; Acquire::Languages "none";\n'
            "#clear APT::Update;\n"
        )
        run_command("apt-get", "-c", "apt.conf", "update")
        versions = re.findall(
            _DEBIAN_VERSION_PATTERN, run_command("apt-cache", "-c", "apt.conf", "madison", "etcd-server")
        )
        if not versions:
            raise NodeleaseError(f"{mirrors[0]} has no etcd 3.5 in {DEBIAN_SUITES=}")
        version, _ = max(versions, key=lambda match: int(match[1]))
        run_command(
            "apt-get", "-c", "apt.conf", "download", f"etcd-server={version}", f"etcd-client={version}"
        )
        for path in directory.glob("*.deb"):
            run_command("dpkg-deb", "--extract", path, "root")
        run_command(directory / "root/usr/bin/etcd", "--version")
        prefix.mkdir()
        (directory / "root/usr/bin").rename(prefix / "bin")


def install_from_conda_forge(prefix: Path) -> None:
    import rattler  # Large, and needed only once for each user.

    async def install_package() -> None:
        records = await rattler.solve(
            ["conda-forge"], [_CONDA_SPECIFICATION], virtual_packages=rattler.VirtualPackage.detect()
        )
        await rattler.install(records, prefix, show_progress=False)

    with ThreadPoolExecutor(1) as executor:  # The calling thread may run an event loop.
        executor.submit(asyncio.run, install_package()).result()
