"""What an init sets up beside its PID namespace, so that names are unique and nothing outlives a grant."""

import contextlib
import errno
import logging
import os
from dataclasses import dataclass, field

from nodelease import linux
from nodelease.agent.containment.private_directories import DirectoryStorage, PrivateDirectories
from nodelease.agent.containment.private_paths import PrivatePaths

_MIN_FIRST_PID = 300  # The kernel's RESERVED_PIDS, to which its counter wraps around.
_MESSAGE_QUEUE_DIRECTORY = "/dev/mqueue"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class VirtualHost:
    """The identity of a node that shares its machine with other nodes."""

    name: str
    hosts_file: str  # Replaces /etc/hosts.


@dataclass(frozen=True, slots=True)
class NamespaceSettings:
    storage: DirectoryStorage = field(default_factory=lambda: DirectoryStorage({}))
    private_paths: PrivatePaths = field(default_factory=PrivatePaths)
    virtual_host: VirtualHost | None = None
    device_variables: dict[str, str] = field(default_factory=dict)  # They override inherited ones.


def enter_namespaces(settings: NamespaceSettings, containment_id: str) -> PrivateDirectories | None:
    """Only an init may call it, before its first thread, which would stay in the former mount namespace."""
    directories = None
    linux.unshare_namespaces(linux.CLONE_NEWIPC)
    if os.geteuid() == 0:  # Otherwise all owners are one account, whose keys its commands may need.
        _replace_session_keyring()
    try:
        linux.enter_mount_namespace()
    except PermissionError as error:  # A container's AppArmor profile may forbid every mount.
        _logger.warning("owners share /tmp, /var/tmp and /dev/shm, because mounts fail: %s", error)
    else:
        # A container runtime that masks parts of /proc forbids this one. The host's /proc stays visible.
        with contextlib.suppress(PermissionError):
            linux.mount_proc()
        if os.path.isdir(_MESSAGE_QUEUE_DIRECTORY):
            linux.mount_file_system("mqueue", _MESSAGE_QUEUE_DIRECTORY)
        if settings.virtual_host is not None:
            _enter_virtual_host(settings.virtual_host)
        if settings.private_paths.directories:
            directories = PrivateDirectories(settings.storage, containment_id, settings.private_paths)
    _randomize_next_pid()
    return directories


def _replace_session_keyring() -> None:
    """A process can use every key of an inherited session keyring, whatever its user id."""
    try:
        linux.join_new_session_keyring()
    except OSError as error:
        if error.errno not in (errno.ENOSYS, errno.EPERM):  # Commands cannot use keyrings either.
            raise


def _enter_virtual_host(host: VirtualHost) -> None:
    try:
        linux.bind_mount(host.hosts_file, "/etc/hosts")
    except FileNotFoundError as error:  # A container's /etc/hosts can be the mount of a deleted file.
        _logger.warning(
            "commands get the machine's host name, because %r would not resolve: %s", host.name, error
        )
    else:
        linux.set_private_host_name(host.name)


def _randomize_next_pid() -> None:
    """Make equal pids in two containments as rare as on two machines. It affects only this PID namespace."""
    try:
        with open("/proc/sys/kernel/pid_max", "rb", buffering=0) as file:
            pid_count = int(file.read())
        last_pid = _MIN_FIRST_PID + int.from_bytes(os.urandom(8)) % (pid_count - _MIN_FIRST_PID)
        with open("/proc/sys/kernel/ns_last_pid", "wb", buffering=0) as file:
            file.write(b"%d" % last_pid)
    except OSError as error:
        _logger.warning("pids start at 2 in every grant: %s", error)
