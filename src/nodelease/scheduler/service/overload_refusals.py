"""The urgent requests that `UrgentIntake` has refused. They stay out of the ledger and its events.

At ten times the leader's capacity, a refusal may cost only a hundredth of a grant. A run would cost more.
These refusals are final too: each is in the commit that precedes its answer. Of an older one only
a digest remains, so that no retry is admitted as a new request.
"""

import asyncio
import bisect
import hashlib
import logging
from array import array
from collections import defaultdict, deque
from collections.abc import Iterable

import msgspec

from nodelease.protocol.message import Part
from nodelease.scheduler.service.urgent_intake import Arrival
from nodelease.store.client import StoreClient

REFUSAL_PREFIX = "overload-refusals/"
REFUSALS_PER_KEY = 100
MAX_KEY_COUNT = 200
DELETED_KEY_COUNT = 25  # At once, beyond `MAX_KEY_COUNT`, because each deletion rewrites a page of digests.
DIGEST_PREFIX = "refused-ids/"
DIGEST_BYTES = 8  # A new id matches one of a user's digests with a probability of at most 3e-14.
DIGESTS_PER_KEY = 10_000
MAX_USER_DIGEST_KEY_COUNT = 50  # Beyond it, a user's oldest digests are deleted after `RETENTION_S`.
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


class _DigestPage(msgspec.Struct):
    user: str
    number: int
    digests: bytes = b""  # Of the ids: sorted integers of `DIGEST_BYTES`.
    expiry_time_s: float = 0.0

    @property
    def key(self) -> str:
        return f"{DIGEST_PREFIX}{self.user}/{self.number:012d}"

    def has_digest(self, digest: int) -> bool:
        digests = memoryview(self.digests).cast("Q")
        return (index := bisect.bisect_left(digests, digest)) < len(digests) and digests[index] == digest


def _compute_digest(run_id: str) -> int:
    return int.from_bytes(hashlib.blake2b(run_id.encode(), digest_size=DIGEST_BYTES).digest())


class OverloadRefusals:
    """For one term."""

    def __init__(self) -> None:
        self.added_count = 0
        self._refusals: dict[tuple[str, str], Refusal] = {}  # By user and id.
        self._pages: deque[_Page] = deque()
        self._digest_pages: defaultdict[str, deque[_DigestPage]] = defaultdict(deque)  # By user.
        self._changed_pages: dict[str, _Page | _DigestPage] = {}
        self._is_loaded = False
        self._lock = asyncio.Lock()

    async def load_refusals(self, store_client: StoreClient) -> None:
        """Call it before each use of `find_refusal` or `add_refusal`. It reads the store once."""
        if self._is_loaded:
            return
        async with self._lock:
            if not self._is_loaded:
                prefixes = (REFUSAL_PREFIX, DIGEST_PREFIX)
                values, digest_values = await asyncio.gather(*map(store_client.get_prefix, prefixes))
                for value in digest_values.values():
                    digest_page = msgspec.msgpack.decode(value, type=_DigestPage)
                    self._digest_pages[digest_page.user].append(digest_page)
                self._pages.extend(msgspec.msgpack.decode(value, type=_Page) for value in values.values())
                self._index_refusals(refusal for page in self._pages for refusal in page.refusals)
                self._is_loaded = True

    def _index_refusals(self, refusals: Iterable[Refusal]) -> None:
        self._refusals.update((refusal.arrival.key, refusal) for refusal in refusals)

    def find_refusal(self, user: str, run_id: str) -> Refusal | None:
        return self._refusals.get((user, run_id))

    def has_digest(self, user: str, run_id: str) -> bool:
        """Return whether `run_id` was refused, and `find_refusal` no longer finds it."""
        if not (pages := self._digest_pages.get(user)):
            return False
        digest = _compute_digest(run_id)
        return any(page.has_digest(digest) for page in pages)

    def has_space(self, user: str) -> bool:
        return len(self._digest_pages.get(user, ())) <= MAX_USER_DIGEST_KEY_COUNT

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
        max_key_count = MAX_KEY_COUNT if len(pages) > MAX_KEY_COUNT + DELETED_KEY_COUNT else len(pages)
        arrivals: defaultdict[str, list[Arrival]] = defaultdict(list)  # Of the deleted refusals, by user.
        while pages and (len(pages) > max_key_count or pages[0].expiry_time_s < now_s):
            deleted_keys.append((page := pages.popleft()).key)
            self._changed_pages.pop(page.key, None)
            for refusal in page.refusals:
                del self._refusals[refusal.arrival.key]
                arrivals[refusal.arrival.user].append(refusal.arrival)
        for user, user_arrivals in arrivals.items():
            self._add_digests(user, user_arrivals)
        for user, digest_pages in self._digest_pages.items():
            while not self.has_space(user) and digest_pages[0].expiry_time_s < now_s:
                deleted_keys.append(digest_pages.popleft().key)
                self._changed_pages.pop(deleted_keys[-1], None)
        changed_pages, self._changed_pages = self._changed_pages, {}
        return {key: msgspec.msgpack.encode(page) for key, page in changed_pages.items()}, deleted_keys

    def _add_digests(self, user: str, arrivals: list[Arrival]) -> None:
        pages = self._digest_pages[user]
        if not pages or len(pages[-1].digests) >= DIGESTS_PER_KEY * DIGEST_BYTES:
            pages.append(_DigestPage(user, pages[-1].number + 1 if pages else 0))
        page = self._changed_pages[pages[-1].key] = pages[-1]
        digests = [*array("Q", page.digests), *(_compute_digest(arrival.id) for arrival in arrivals)]
        page.digests = array("Q", sorted(digests)).tobytes()
        page.expiry_time_s = max(
            page.expiry_time_s, *(each.deadline_time_s + RETENTION_S for each in arrivals)
        )
