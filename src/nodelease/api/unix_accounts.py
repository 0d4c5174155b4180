"""Users' ids and groups, from a name service that may be slow or down."""

import asyncio
import contextlib
import grp
import logging
import math
import os
import pwd
from typing import NamedTuple

from nodelease.file_calls import FileCallPool
from nodelease.protocol.clock import read_clock_s

REFRESH_INTERVAL_S = 30.0  # Below `MAX_AGE_S`, so that the calls of an active user await no lookup.
MAX_AGE_S = 60.0
LOOKUP_TIMEOUT_S = 3.0  # After it the name service counts as down, and the last known result applies.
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
        self._accounts: dict[str, tuple[UnixAccount, float]] = {}  # With the time of the answer.
        self._lookups: dict[str, tuple[asyncio.Task[None], float]] = {}  # The latest, with its start.

    async def find_account(self, user: str, timeout_s: float) -> UnixAccount | None:
        """Without a result within `MAX_AGE_S`, the lookup is awaited until `timeout_s` after its start."""
        lookup = self._lookups.get(user)
        if lookup is None or (read_clock_s() > lookup[1] + REFRESH_INTERVAL_S and lookup[0].done()):
            lookup = self._lookups[user] = asyncio.create_task(self._load_account(user)), read_clock_s()
        task, start_time_s = lookup
        account, answer_time_s = self._accounts.get(user, (None, -math.inf))
        if task.done() or read_clock_s() < answer_time_s + MAX_AGE_S:
            return account
        if (remaining_s := start_time_s + timeout_s - read_clock_s()) > 0:
            await asyncio.wait([task], timeout=remaining_s)
        if task.done():
            return self._accounts[user][0] if user in self._accounts else None
        return account if max(timeout_s, read_clock_s() - start_time_s) >= LOOKUP_TIMEOUT_S else None

    async def _load_account(self, user: str) -> None:
        try:
            self._accounts[user] = await self._threads.run_call(lambda: read_account(user)), read_clock_s()
        except OSError as error:
            _logger.warning("cannot look up the account of user=%r: %s", user, error)
