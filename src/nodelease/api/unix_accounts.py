"""Users' ids and groups, from a name service that may be slow or down."""

import asyncio
import contextlib
import grp
import logging
import os
import pwd
from typing import NamedTuple

from nodelease.file_calls import FileCallPool
from nodelease.protocol.clock import read_clock_s

REFRESH_INTERVAL_S = 60.0
THREAD_COUNT = 4

_logger = logging.getLogger(__name__)


class UnixAccount(NamedTuple):
    user_id: int | None  # None if the account does not exist.
    groups: tuple[str, ...]


def read_account(user: str) -> UnixAccount:
    try:
        entry = pwd.getpwnam(user)
    except KeyError:
        return UnixAccount(None, ())
    groups = []
    for group_id in os.getgrouplist(user, entry.pw_gid):
        with contextlib.suppress(KeyError):
            groups.append(grp.getgrgid(group_id).gr_name)
    return UnixAccount(entry.pw_uid, tuple(groups))


class AccountCache:
    def __init__(self) -> None:
        self._threads = FileCallPool(THREAD_COUNT)
        self._accounts: dict[str, UnixAccount] = {}
        self._lookups: dict[str, tuple[asyncio.Task[None], float]] = {}  # The latest, with its start.

    async def find_account(
        self, user: str, timeout_s: float, *, awaits_refresh: bool = False
    ) -> UnixAccount | None:
        """Return the latest result, if any. The first lookup is awaited until `timeout_s` after its start."""
        lookup = self._lookups.get(user)
        if lookup is None or (read_clock_s() > lookup[1] + REFRESH_INTERVAL_S and lookup[0].done()):
            lookup = self._lookups[user] = asyncio.create_task(self._load_account(user)), read_clock_s()
        is_awaited = not lookup[0].done() and (awaits_refresh or user not in self._accounts)
        if is_awaited and (remaining_s := lookup[1] + timeout_s - read_clock_s()) > 0:
            await asyncio.wait([lookup[0]], timeout=remaining_s)
        return self._accounts.get(user)

    async def _load_account(self, user: str) -> None:
        try:
            self._accounts[user] = await self._threads.run_call(lambda: read_account(user))
        except OSError as error:
            _logger.warning("cannot look up the account of user=%r: %s", user, error)
