"""The namespaces of a supervisor and of its containments, so that nothing outlives a grant.

Namespaces, credentials and the session keyring belong to a thread. Each containment has threads of its own,
and the supervisor's main thread enters none of its namespaces.
"""

import _thread
import contextlib
import errno
import logging
import os
import socket
import threading
from collections.abc import Callable

from nodelease import linux
from nodelease.agent.containment.private_directories import PrivateDirectories
from nodelease.agent.containment.settings import NamespaceSettings, VirtualHost
from nodelease.agent.forking import exit_on_error
from nodelease.agent.supervisor.init import InitSpawner

_MESSAGE_QUEUE_DIRECTORY = "/dev/mqueue"

_logger = logging.getLogger(__name__)


class SupervisorNamespaces:
    """The supervisor stays in the agent's mount namespace, so each containment copies the present mounts."""

    def __init__(self, settings: NamespaceSettings) -> None:
        self.settings = settings
        self.can_mount = self.is_proc_private = self.has_message_queues = False
        thread = threading.Thread(target=exit_on_error, args=(self._pin_own_proc_directory,))
        thread.start()
        thread.join()
        self.pid_namespace = linux.open_proc_path("self/ns/pid")
        self.init_spawner = InitSpawner(mounts_proc=self.is_proc_private)

    def _pin_own_proc_directory(self) -> None:
        """The descriptor outlives the calling thread and its mount namespace."""
        try:
            linux.enter_mount_namespace()
        except PermissionError as error:  # A container's AppArmor profile may forbid every mount.
            _logger.warning("owners share /tmp, /var/tmp and /dev/shm, because mounts fail: %s", error)
        else:
            self.can_mount, self.has_message_queues = True, os.path.isdir(_MESSAGE_QUEUE_DIRECTORY)
            # A container runtime that masks parts of /proc forbids this one. The host's /proc stays visible.
            with contextlib.suppress(PermissionError):
                linux.mount_proc()
                self.is_proc_private = True
        linux.pin_proc_directory()


class ContainmentNamespaces:
    """Create it in a new thread, which enters them. `resources` gets what it holds."""

    def __init__(
        self, parent: SupervisorNamespaces, containment_id: str, resources: contextlib.ExitStack
    ) -> None:
        self._parent, settings = parent, parent.settings
        linux.unshare_namespaces(linux.CLONE_NEWPID | linux.CLONE_NEWIPC | linux.CLONE_FS)  # The last: umask.
        if parent.can_mount:
            linux.enter_mount_namespace()
            if settings.virtual_host is not None:
                _enter_virtual_host(settings.virtual_host)
        if os.geteuid() == 0:  # Otherwise all owners are one account, whose keys its commands may need.
            _replace_session_keyring()
        if parent.has_message_queues:
            linux.mount_file_system("mqueue", _MESSAGE_QUEUE_DIRECTORY)
        self.init = parent.init_spawner.start_init(resources)
        self._pid_namespace = linux.open_proc_path("thread-self/ns/pid_for_children")
        resources.callback(os.close, self._pid_namespace)
        self.directories: PrivateDirectories | None = None
        if parent.can_mount and settings.private_paths.directories:
            self.directories = PrivateDirectories(
                settings.storage, containment_id, settings.private_paths, resources
            )
            self.tmpdir = self.directories.tmpdir
        else:
            self.tmpdir = settings.storage.create_unmounted_tmpdir(containment_id, resources)

    def start_thread(self, function: Callable[[], None]) -> None:
        """The new thread must call `prepare_thread` before it starts a process. This may raise OSError.

        The kernel creates no thread for a caller whose children would be in another PID namespace.
        """
        with linux.raise_capability(linux.CAP_SYS_ADMIN):
            linux.set_child_pid_namespace(self._parent.pid_namespace)
            try:
                # `threading.Thread` would wait until the thread has had a core, and cost more than it.
                _thread.start_new_thread(exit_on_error, (function,))
            except RuntimeError as error:
                raise OSError(f"{error}: the limit of processes or memory is reached") from None
            finally:
                exit_on_error(lambda: linux.set_child_pid_namespace(self._pid_namespace))

    def prepare_thread(self) -> None:
        with linux.raise_capability(linux.CAP_SYS_ADMIN):
            linux.set_child_pid_namespace(self._pid_namespace)


def _enter_virtual_host(host: VirtualHost) -> None:
    try:
        linux.bind_mount(host.hosts_file, "/etc/hosts")
    except FileNotFoundError as error:  # A container's /etc/hosts can be the mount of a deleted file.
        _logger.warning(
            "commands get the machine's host name, because %r would not resolve: %s", host.name, error
        )
    else:
        linux.unshare_namespaces(linux.CLONE_NEWUTS)
        socket.sethostname(host.name)


def _replace_session_keyring() -> None:
    """A process can use every key of an inherited session keyring, whatever its user id."""
    try:
        linux.join_new_session_keyring()
    except OSError as error:
        if error.errno not in (errno.ENOSYS, errno.EPERM):  # Commands cannot use keyrings either.
            raise
