"""The command line of an etcd member, its data directory, and etcd as a temporary child process."""

import contextlib
import fcntl
import os
import socket
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from nodelease.config import SiteConfig, StoreMember
from nodelease.protocol.errors import InvalidInputError
from nodelease.store.binary import find_etcd
from nodelease.store.credentials import find_credentials
from nodelease.store.maintenance import get_backend_quota_bytes
from nodelease.store.redo_log import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from nodelease.transport.endpoints import resolve_address

HEARTBEATS_PER_ELECTION_TIMEOUT = 10
# prctl(PR_SET_PDEATHSIG, SIGKILL) and exec. A preexec_fn is unsafe beside gRPC's threads.
_EXEC_WITH_DEATH_SIGNAL = """
import ctypes, os, sys
ctypes.CDLL(None).prctl(1, 9)
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


def find_member(config: SiteConfig, name: str) -> StoreMember:
    for member in config.store:
        if member.name == name:
            return member
    member_names = ", ".join(member.name for member in config.store)
    raise InvalidInputError(f"{name=} is not a store member; the configuration has {member_names}")


def get_peer_url(member: StoreMember) -> str:
    return f"https://{member.peer_address}"


def create_membership_flags(
    member: StoreMember, data_directory: Path, peer_urls: Mapping[str, str]
) -> list[str]:
    """Return the flags that etcd and `snapshot restore` share. `peer_urls` is by member name."""
    return [
        f"--name={member.name}",
        f"--data-dir={data_directory}",
        f"--initial-advertise-peer-urls={get_peer_url(member)}",
        f"--initial-cluster={','.join(f'{name}={url}' for name, url in peer_urls.items())}",
    ]


def get_peer_urls(config: SiteConfig) -> dict[str, str]:
    return {member.name: get_peer_url(member) for member in config.store}


def create_etcd_command(
    config: SiteConfig,
    member: StoreMember,
    data_directory: Path,
    *,
    is_new_cluster: bool = False,
    peer_urls: Mapping[str, str] | None = None,
) -> list[str]:
    authority_path, certificate_path = find_credentials(config, member.name)
    election_timeout_ms = round(1000 * config.timeouts.store_election_timeout_s)
    command = [
        str(find_etcd()),
        *create_membership_flags(member, data_directory, peer_urls or get_peer_urls(config)),
        f"--initial-cluster-state={'new' if is_new_cluster else 'existing'}",
        f"--listen-peer-urls={_resolve_listen_url(member.peer_address)}",
        f"--listen-client-urls={_resolve_listen_url(member.address)}",
        f"--advertise-client-urls=https://{member.address}",
        f"--heartbeat-interval={election_timeout_ms // HEARTBEATS_PER_ELECTION_TIMEOUT}",
        f"--election-timeout={election_timeout_ms}",
        "--pre-vote=true",
        "--snapshot-count=5000",
        f"--max-txn-ops={MAX_TRANSACTION_OPERATIONS}",
        f"--max-request-bytes={MAX_TRANSACTION_BYTES}",
        f"--quota-backend-bytes={get_backend_quota_bytes(config)}",
        "--enable-grpc-gateway=false",
        "--logger=zap",
        "--log-level=warn",
    ]
    for prefix in ("--", "--peer-"):
        command += [
            f"{prefix}client-cert-auth=true",
            f"{prefix}trusted-ca-file={authority_path}",
            f"{prefix}cert-file={certificate_path}",
            f"{prefix}key-file={certificate_path}",
        ]
    return command


def _resolve_listen_url(address: str) -> str:
    """Return the URL of `address` with an IP address, because etcd does not listen on a DNS name."""
    try:
        family, host, port = resolve_address(address)
    except OSError as error:
        raise InvalidInputError(f"cannot resolve {address=}: {error}") from None
    return f"https://[{host}]:{port}" if family == socket.AF_INET6 else f"https://{host}:{port}"


def create_etcd_environment() -> dict[str, str]:
    """Return the environment without etcd's settings, which could override the membership."""
    environment = {key: value for key, value in os.environ.items() if not key.startswith("ETCD")}
    if os.uname().machine == "aarch64":  # etcd 3.4 requires this acknowledgement.
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


@contextlib.contextmanager
def run_child_etcd(command: Sequence[str]) -> Iterator[subprocess.Popen[bytes]]:
    """Run etcd until the context ends or this process dies."""
    process = subprocess.Popen(
        [sys.executable, "-I", "-c", _EXEC_WITH_DEATH_SIGNAL, str(os.getpid()), *command],
        env=create_etcd_environment(),
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def lock_data_directory(data_directory: Path) -> Iterator[int]:
    """Create and lock `data_directory`, and yield the descriptor that holds the lock."""
    try:
        data_directory.mkdir(parents=True, exist_ok=True)
        data_directory.chmod(0o700)
        descriptor = os.open(data_directory, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise InvalidInputError(f"cannot use data_directory={data_directory}: {error}") from None
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"data_directory={data_directory} is in use by another process") from None
        yield descriptor
    finally:
        os.close(descriptor)
