"""The urgent requests that `UrgentIntake` has refused. They stay out of the ledger and its events.

At ten times the leader's capacity, a refusal may cost only a hundredth of a grant. A run would cost more.
These refusals are final too: each is in the commit that precedes its answer.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Iterable

import msgspec

from nodelease.protocol.message import Part
from nodelease.scheduler.service.urgent_intake import Arrival
from nodelease.store.client import StoreClient

REFUSAL_PREFIX = "overload-refusals/"
REFUSALS_PER_KEY = 100
MAX_KEY_COUNT = 200
RETENTION_S = 3600.0  # After a deadline. A new leader reads the refusals before its first request.
WARNING_PERIOD_S = 60.0

_logger = logging.getLogger(__name__)


class Refusal(Part, frozen=True):
    arrival: Arrival
    end_time_s: float


class _Page(msgspec.Struct):
    number: int
    refusals: list[Refusal] = []
    expiry_time_s: float = 0.0

    @property
    def key(self) -> str:
        return f"{REFUSAL_PREFIX}{self.number:012d}"


class OverloadRefusals:
    """For one term."""

    def __init__(self) -> None:
        self.added_count = 0
        self._refusals: dict[tuple[str, str], Refusal] = {}  # By user and id.
        self._pages: deque[_Page] = deque()
        self._changed_pages: dict[str, _Page] = {}
        self._is_loaded = False
        self._lock = asyncio.Lock()

    async def load_refusals(self, store_client: StoreClient) -> None:
        """Call it before each use of `find_refusal` or `add_refusal`. It reads the store once."""
        if self._is_loaded:
            return
        async with self._lock:
            if not self._is_loaded:
                values = await store_client.get_prefix(REFUSAL_PREFIX)
                self._pages.extend(msgspec.msgpack.decode(value, type=_Page) for value in values.values())
                self._index_refusals(refusal for page in self._pages for refusal in page.refusals)
                self._is_loaded = True

    def _index_refusals(self, refusals: Iterable[Refusal]) -> None:
        self._refusals.update((refusal.arrival.key, refusal) for refusal in refusals)

    def find_refusal(self, user: str, run_id: str) -> Refusal | None:
        return self._refusals.get((user, run_id))

    def is_recent(self, now_s: float) -> bool:
        return bool(self._pages) and now_s < self._pages[-1].refusals[-1].end_time_s + WARNING_PERIOD_S

    def add_refusal(self, refusal: Refusal) -> None:
        if not self.is_recent(refusal.end_time_s):
            _logger.warning("overloaded: refusing urgent requests, first of user %r", refusal.arrival.user)
        pages = self._pages
        if not pages or len(pages[-1].refusals) >= REFUSALS_PER_KEY:
            pages.append(_Page(pages[-1].number + 1 if pages else 0))
        page = self._changed_pages[pages[-1].key] = pages[-1]
        page.refusals.append(refusal)
        page.expiry_time_s = max(page.expiry_time_s, refusal.arrival.deadline_time_s + RETENTION_S)
        self._index_refusals([refusal])
        self.added_count += 1

    def take_changes(self, now_s: float) -> tuple[dict[str, bytes], list[str]]:
        """Return the puts and the deleted keys for the next commit."""
        pages, deleted_keys = self._pages, []
        while pages and (len(pages) > MAX_KEY_COUNT or pages[0].expiry_time_s < now_s):
            deleted_keys.append((page := pages.popleft()).key)
            self._changed_pages.pop(page.key, None)
            for refusal in page.refusals:
                del self._refusals[refusal.arrival.key]
        changed_pages, self._changed_pages = self._changed_pages, {}
        return {key: msgspec.msgpack.encode(page) for key, page in changed_pages.items()}, deleted_keys
