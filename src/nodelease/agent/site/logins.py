"""A dedicated node: only its owner may log in, and every process of that user ends with the grant.

sshd, atd, cron and systemd start processes outside the containment. Their PAM configuration reads the file
that this module writes; see deploy/nodelease.pam and journal/dedicated-nodes.md.
"""

import asyncio
import contextlib
import logging
import os
import pwd
import signal
from collections.abc import Callable
from pathlib import Path

from nodelease.config import NOBODY_USER_ID, NodeSettings
from nodelease.linux import open_pidfd, signal_pidfd

LOGIN_DIRECTORY = Path("/run/nodelease")  # Like the processes, it outlives the agent but not a reboot.
SWEEP_TIMEOUT_S = 10.0
# A login that PAM permitted just before the grant ended may become the user's process after the first sweep.
SECOND_SWEEP_DELAY_S = 1.0
LOOKUP_RETRY_INTERVAL_S = 1.0
_LOGIN_PROGRAMS = ([b"sshd"], [b"sshd-session"], [b"atd"], [b"cron"], [b"crond"])

_logger = logging.getLogger(__name__)


class LoginGuard:
    """It needs root. It signals no process of an account that has not owned the node."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        self._allowed_path, self._owner_path = LOGIN_DIRECTORY / "allowed-users", LOGIN_DIRECTORY / "owner"
        self._owner_id_path = LOGIN_DIRECTORY / "owner-id"  # "USER_ID USER", once a lookup has succeeded.
        LOGIN_DIRECTORY.mkdir(mode=0o755, parents=True, exist_ok=True)
        self._allow_users()
        self._user = self._owner_path.read_text() if self._owner_path.exists() else ""  # The predecessor's.
        self._user_id: int | None = None
        self._admission: asyncio.Task[None] | None = None  # None for the predecessor's owner.
        self._sweep: asyncio.Task[None] | None = None
        self._second_sweeps: dict[str, asyncio.Task[None]] = {}  # By user.

    def admit_user(self, user: str) -> None:
        """A grant has started. `wait_for_sweep` has returned since the previous one."""
        if (second_sweep := self._second_sweeps.pop(user, None)) is not None:
            second_sweep.cancel()
        self._user, self._user_id, self._sweep = user, None, None
        self._admission = asyncio.create_task(self._permit_logins(user))

    def start_sweep(self) -> None:
        """The containment is empty: deny the owner's logins, and kill its other processes."""
        self._sweep = self._sweep or asyncio.create_task(self._sweep_owner())

    async def wait_for_sweep(self, on_failure: Callable[[str], None]) -> None:
        """Return when the former owner has no process. `on_failure` gets the cause of each delay."""
        while True:
            self.start_sweep()
            assert self._sweep is not None
            try:
                await asyncio.wait_for(asyncio.shield(self._sweep), SWEEP_TIMEOUT_S)
                return
            except TimeoutError:
                on_failure(f"processes of user={self._user!r} are alive {SWEEP_TIMEOUT_S:g} s after SIGKILL")
            except OSError as error:
                on_failure(f"cannot end the logins of user={self._user!r}: {error}")
                self._sweep = None
                await asyncio.sleep(SWEEP_TIMEOUT_S)

    async def close(self) -> None:
        """Let a sweep end. The agent's successor repeats one that does not."""
        if self._sweep is not None:
            await asyncio.wait([self._sweep], timeout=SWEEP_TIMEOUT_S)

    async def _permit_logins(self, user: str) -> None:
        """No login is permitted before the user id is known, so a missing account leaves no process."""
        while (user_id := await self._find_user_id(user)) is None:
            await asyncio.sleep(LOOKUP_RETRY_INTERVAL_S)
        self._user_id = user_id
        try:
            _replace_file(self._owner_path, user)
            self._allow_users(user)
        except OSError as error:
            _logger.warning("user=%r cannot log in to its node: %s", user, error)

    async def _sweep_owner(self) -> None:
        if self._admission is not None:
            self._admission.cancel()
        self._allow_users()
        if (user_id := self._user_id) is None and self._user:
            user_id = await self._find_user_id(self._user)
            if user_id is None and self._admission is None:  # An agent of 0.4.0 stored only the name.
                await asyncio.to_thread(self._require_known_accounts)
        if user_id is not None and self._is_ordinary_user(user_id):
            await _kill_user_processes(user_id)
            self._second_sweeps = {
                user: task for user, task in self._second_sweeps.items() if not task.done()
            }
            self._second_sweeps[self._user] = asyncio.create_task(_repeat_sweep(user_id))
        self._owner_path.unlink(missing_ok=True)
        self._owner_id_path.unlink(missing_ok=True)

    def _require_known_accounts(self) -> None:
        """Raise OSError if a process may be the owner's. `pwd` reports an outage as a missing account."""
        user_ids: set[int] = set()
        for name in filter(str.isdecimal, os.listdir("/proc")):
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                user_ids.update(map(int, _read_status(int(name))[b"Uid"][:3]))
        for user_id in filter(self._is_ordinary_user, user_ids):
            with contextlib.suppress(KeyError):
                if pwd.getpwuid(user_id).pw_name != self._user:
                    continue
            raise OSError(f"its lookup has failed, and the processes of {user_id=} may belong to it")

    def _is_ordinary_user(self, user_id: int) -> bool:
        is_system_account = user_id < self._settings.min_user_id or user_id == NOBODY_USER_ID
        return not is_system_account and self._user not in self._settings.exempt_users

    def _allow_users(self, *users: str) -> None:
        _replace_file(
            self._allowed_path, "".join(f"{user}\n" for user in (*self._settings.exempt_users, *users))
        )

    async def _find_user_id(self, user: str) -> int | None:
        """The id is stored until the sweep has ended, so that a successor needs no directory service."""
        with contextlib.suppress(FileNotFoundError):
            stored_id, _, stored_user = self._owner_id_path.read_text().partition(" ")
            if stored_user == user:
                return int(stored_id)
        try:
            user_id = (await asyncio.to_thread(pwd.getpwnam, user)).pw_uid
        except (KeyError, ValueError):
            return None
        try:
            _replace_file(self._owner_id_path, f"{user_id} {user}")
        except OSError as error:
            _logger.warning("cannot store the id of user=%r: %s", user, error)
        return user_id


def _replace_file(path: Path, text: str) -> None:
    (new_path := path.with_suffix(".new")).write_text(text)
    new_path.chmod(0o644)  # pam_listfile rejects a file that others can write.
    new_path.replace(path)


async def _repeat_sweep(user_id: int) -> None:
    await asyncio.sleep(SECOND_SWEEP_DELAY_S)
    await _kill_user_processes(user_id)


async def _kill_user_processes(user_id: int) -> None:
    """Return when no live process has `user_id` as its real, effective or saved user id, or is its login."""
    delay_s = 0.001
    while _signal_user_processes(user_id):
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, 0.1)


def _signal_user_processes(user_id: int) -> bool:
    """Return whether one was alive. The last listing has no new pid, so a fork cannot hide a process."""
    seen_pids, is_found = _list_kernel_threads(), False
    while pids := {int(name) for name in os.listdir("/proc") if name.isdecimal()} - seen_pids:
        seen_pids |= pids
        for pid in sorted(pids, reverse=True):
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                if _is_live_process_of(pid, user_id):
                    is_found, pidfd = True, open_pidfd(pid)
                    try:
                        if _is_live_process_of(pid, user_id):  # The pid may have been reused meanwhile.
                            signal_pidfd(pidfd, signal.SIGKILL)
                    finally:
                        os.close(pidfd)
    return is_found


def _list_kernel_threads() -> set[int]:
    """A large machine has thousands, and reading their status would take most of a sweep's time."""
    with contextlib.suppress(OSError):
        if _read_status(2)[b"PPid"] == [b"0"] and _read_status(2)[b"Name"] == [b"kthreadd"]:
            return set(map(int, Path("/proc/2/task/2/children").read_bytes().split()))
    return set()


def _is_live_process_of(pid: int, user_id: int) -> bool:
    status = _read_status(pid)
    is_dead = status[b"State"][0] in (b"Z", b"X") and int(status[b"Threads"][0]) <= 1
    return not is_dead and (b"%d" % user_id in status[b"Uid"][:3] or _is_login_of(pid, status, user_id))


def _is_login_of(pid: int, status: dict[bytes, list[bytes]], user_id: int) -> bool:
    """Return whether a daemon has forked `pid` for a session of `user_id`. It may still be root's."""
    if status[b"Name"] not in _LOGIN_PROGRAMS:
        return False
    try:
        login_user_id = int(Path(f"/proc/{pid}/loginuid").read_bytes())
        return login_user_id == user_id and _read_status(int(status[b"PPid"][0]))[b"Name"] in _LOGIN_PROGRAMS
    except OSError:  # The process has exited, or the kernel has no audit support.
        return False


def _read_status(pid: int) -> dict[bytes, list[bytes]]:
    with open(f"/proc/{pid}/status", "rb", buffering=0) as file:
        lines = (line.partition(b":") for line in file.read().split(b"\n"))
    return {name: value.split() for name, _, value in lines}
