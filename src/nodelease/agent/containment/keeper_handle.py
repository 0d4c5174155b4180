"""The agent's handle of a keeper process."""

import contextlib
import os
import secrets
import signal
import socket

from nodelease.agent.containment.keeper import (
    CONTAINMENT_ID_LENGTH,
    DEADLINE_APPLIED,
    DEADLINE_FORMAT,
    fork_keeper,
)
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.succession import wait_until_readable
from nodelease.linux import P_PIDFD, open_pidfd, signal_pidfd


def _send_signal(pidfd: int | None, signal_number: int) -> None:
    if pidfd is not None:
        with contextlib.suppress(ProcessLookupError):
            signal_pidfd(pidfd, signal_number)


class KeeperHandle:
    """The caller must be a child subreaper, and must await `close`."""

    def __init__(self, settings: ContainmentSettings) -> None:
        self._socket, keeper_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with keeper_end:
            try:
                self.pidfd = open_pidfd(fork_keeper(settings, keeper_end))
            except OSError:
                self._socket.close()
                raise
        self._socket.setblocking(False)
        self._is_killed = False
        self._is_armed = False  # It was sent a deadline for its present init.
        self.unapplied_deadline_count = 0
        self.init_pid = 0
        self._init_pidfd: int | None = None
        self._settings = settings
        # By containment id: the descriptor of its mount namespace, so that the init's exit frees no files.
        self._mount_namespaces: dict[str, int | None] = {}

    async def create_init(self) -> tuple[socket.socket, int]:
        """Return the socket and the pidfd of a new init, or raise OSError. It kills the previous init.

        The caller closes the socket. The pidfd and `init_pid` stay valid until `create_init` or `close`.
        """
        self.kill_init()
        previous_ids, containment_id = (
            list(self._mount_namespaces),
            secrets.token_hex(CONTAINMENT_ID_LENGTH // 2),
        )
        self._mount_namespaces[containment_id] = None
        init_socket, init_end = socket.socketpair()
        try:
            with init_end, contextlib.suppress(ConnectionError):
                socket.send_fds(self._socket, [containment_id.encode()], [init_end.fileno()])
            answer = DEADLINE_APPLIED
            while answer == DEADLINE_APPLIED:
                await wait_until_readable(self._socket.fileno())
                answer = self._receive_packet()
            self._is_armed, self.unapplied_deadline_count = False, 0
            if not answer.isdigit():
                raise OSError(answer.decode() or "the keeper was killed")
            self.init_pid = int(answer)
            previous_pidfd, self._init_pidfd = self._init_pidfd, open_pidfd(self.init_pid)
            if previous_pidfd is not None:
                os.close(previous_pidfd)
            with contextlib.suppress(OSError):  # The init was killed.
                self._mount_namespaces[containment_id] = os.open(f"/proc/{self.init_pid}/ns/mnt", os.O_RDONLY)
            self._delete_containments(previous_ids)
            if self._is_killed:  # After its answer, by a timer that ran first. The init dies with it.
                raise OSError("the keeper was killed")
        except BaseException:
            init_socket.close()
            raise
        return init_socket, self._init_pidfd

    def set_deadline(self, kill_at_s: float, extension_end_s: float) -> None:
        try:
            self._socket.send(DEADLINE_FORMAT.pack(kill_at_s, extension_end_s), socket.MSG_NOSIGNAL)
        except BlockingIOError:
            self.kill()  # The keeper has been stopped for hundreds of updates.
        except ConnectionError:
            pass
        if self._is_armed:
            self.unapplied_deadline_count += 1
            _send_signal(
                self.pidfd, signal.SIGCONT
            )  # Otherwise a stopped keeper dies at the former deadline.
        self._is_armed = True

    def fileno(self) -> int:
        return self._socket.fileno()

    def receive_acknowledgement(self) -> bool:
        """Call it when `fileno` is readable. Return False if the keeper has ended."""
        is_applied = self._receive_packet() == DEADLINE_APPLIED
        self.unapplied_deadline_count -= is_applied
        return is_applied

    def _receive_packet(self) -> bytes:
        with contextlib.suppress(ConnectionError):
            return self._socket.recv(1024)
        return b""

    def resume_init(self) -> None:
        _send_signal(self._init_pidfd, signal.SIGCONT)

    def kill(self) -> None:
        self._is_killed = True
        _send_signal(self.pidfd, signal.SIGKILL)
        self.kill_init()

    def kill_init(self) -> None:
        _send_signal(self._init_pidfd, signal.SIGKILL)

    async def close(self) -> None:
        """Kill and reap the keeper, and then its init, which has become our child."""
        self.kill()
        for pidfd in self._list_pidfds():
            await wait_until_readable(pidfd)
            with contextlib.suppress(ChildProcessError):
                os.waitid(P_PIDFD, pidfd, os.WEXITED)
            os.close(pidfd)
        self._socket.close()
        self._delete_containments(list(self._mount_namespaces))

    def _delete_containments(self, containment_ids: list[str]) -> None:
        """Delete the files and the cgroups of containments whose inits have exited."""
        for containment_id in containment_ids:
            self._settings.namespaces.storage.delete_files(
                containment_id, self._mount_namespaces.pop(containment_id)
            )
            if self._settings.cgroups is not None:
                self._settings.cgroups.remove_containment(containment_id)

    def _list_pidfds(self) -> list[int]:
        return [self.pidfd] if self._init_pidfd is None else [self.pidfd, self._init_pidfd]
