"""Looks up the owner's account, which a directory service can block, and switches the threads to it."""

from collections.abc import Callable
from functools import partial

from nodelease.agent.account import Account
from nodelease.agent.supervisor.call_threads import CallThreads
from nodelease.protocol.clock import read_clock_s

MAX_ACCOUNT_AGE_S = 60.0  # An older early lookup is repeated, because the user's groups may have changed.


class AccountSwitch:
    """`on_account` is called once, with the account that the leader has just switched to."""

    def __init__(self, threads: CallThreads, on_account: Callable[[Account], None]) -> None:
        self._threads = threads
        self._on_account = on_account
        self._account: Account | None = None  # Also after a failed switch, which is final.
        self._user: str | None = None  # Of the grant.
        self._callbacks: list[Callable[[Exception | None], None]] = []
        self._early_account: Account | None = None
        self._looked_up_at_s = 0.0
        self._is_looking_up = False

    def look_up_early(self, user: str) -> None:
        """Call it only before the first `require_account`. A failure has no effect."""
        if not self._is_looking_up and self._get_early_account(user) is None:
            self._start_lookup(user, partial(self._finish_early_lookup, read_clock_s()))

    def require_account(self, user: str, callback: Callable[[Exception | None], None]) -> None:
        """Become `user`, then call `callback`. After a failed lookup, the next call tries again."""
        if self._account is not None:
            callback(OSError(self._account.error) if self._account.error else None)
            return
        self._user = user
        self._callbacks.append(callback)
        if not self._is_looking_up:
            self._find_account(user)

    def _get_early_account(self, user: str) -> Account | None:
        account, is_fresh = self._early_account, read_clock_s() < self._looked_up_at_s + MAX_ACCOUNT_AGE_S
        return account if account is not None and account.user == user and is_fresh else None

    def _find_account(self, user: str) -> None:
        if (account := self._get_early_account(user)) is not None:
            self._finish_lookup(account, None)
        else:
            self._start_lookup(user, self._finish_lookup)

    def _start_lookup(self, user: str, on_done: Callable[[Account, Exception | None], None]) -> None:
        self._is_looking_up = True
        self._threads.submit_function(partial(Account, user), on_done)

    def _finish_early_lookup(self, started_at_s: float, account: Account, error: Exception | None) -> None:
        """A spare learns of the end of a blocked lookup only at its grant, which may be much later."""
        self._is_looking_up = False
        if error is None and not account.error:
            self._early_account, self._looked_up_at_s = account, started_at_s
        if self._user is not None:
            self._find_account(self._user)

    def _finish_lookup(self, account: Account, error: Exception | None) -> None:
        self._is_looking_up = False
        if error is None and not account.error:
            self._account = account
            try:
                account.switch_thread()
            except OSError as switch_error:
                account.error = f"cannot become user={account.user!r}: {switch_error}"
            else:
                self._threads.account = account
            self._on_account(account)
        if error is None and account.error:
            error = OSError(account.error)
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback(error)
