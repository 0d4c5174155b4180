"""Pages: immutable, compressed values that a snapshot moves out of the pilot's memory.

Coroutines of the queue await only a `PageSource`, so they also run without an event loop.
"""

import zlib
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Hashable, Sequence
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

import msgspec

from nodelease.protocol.errors import NodeleaseError

CACHE_BYTES = 16 * 2**20  # Of decompressed pages.
LIST_PAGE_BYTES = 32 * 2**10

ValueT = TypeVar("ValueT")
ItemT = TypeVar("ItemT")
ENCODER = msgspec.msgpack.Encoder()


class PageAddress(NamedTuple):
    segment: int
    offset: int
    length: int


class PageSource(Protocol):
    async def read_pages(self, addresses: Sequence[PageAddress]) -> list[bytes]: ...

    async def yield_control(self) -> None:
        """Let the pilot's other work run if it is due. Otherwise the call costs under a microsecond."""


class NoPages:
    """The source of a queue that is never saved."""

    async def read_pages(self, addresses: Sequence[PageAddress]) -> list[bytes]:
        raise NodeleaseError(f"the queue has no storage from which to read {addresses=}")

    async def yield_control(self) -> None:
        pass


class SegmentBuilder:
    """The pages of one snapshot, which are stored as one byte string."""

    def __init__(self, number: int) -> None:
        self.number = number
        self.data = bytearray()

    def add_page(self, page: bytes) -> PageAddress:
        address = PageAddress(self.number, len(self.data), len(page))
        self.data += page
        return address


def pack_page(value: object) -> bytes:
    return zlib.compress(ENCODER.encode(value), 1)


def decompress_page(page: bytes) -> bytes:
    try:
        return zlib.decompress(page)
    except zlib.error as error:
        raise NodeleaseError(f"a stored page is corrupt ({error}); restore archive_directory") from None


class PageCache:
    """The most recently used decoded pages."""

    def __init__(self) -> None:
        self._items: OrderedDict[Hashable, tuple[Any, int]] = OrderedDict()
        self._byte_count = 0

    def get_value(self, key: Hashable) -> Any | None:
        if (item := self._items.get(key)) is None:
            return None
        self._items.move_to_end(key)
        return item[0]

    def add_value(self, key: Hashable, value: ValueT, byte_count: int) -> ValueT:
        self._byte_count -= self._items.pop(key, (None, 0))[1]
        while self._items and self._byte_count + byte_count > CACHE_BYTES:
            self._byte_count -= self._items.popitem(last=False)[1][1]
        self._items[key] = (value, byte_count)
        self._byte_count += byte_count
        return value


class ListPage(NamedTuple):
    start_index: int
    stop_index: int
    start_id: int  # Its items concern only tasks in `range(start_id, stop_id)`.
    stop_id: int
    address: PageAddress


class PagedList(Generic[ItemT]):
    """An append-only list. Its oldest items are in `pages`, and a purge leaves gaps between those."""

    def __init__(self, item_type: Any, get_ids: Callable[[ItemT], range], source: PageSource) -> None:
        self.pages: list[ListPage] = []
        self.saved_count = 0
        self.tail: list[ItemT] = []
        self._decoder = msgspec.msgpack.Decoder(list[item_type])
        self._get_ids, self._source = get_ids, source
        self._cached: tuple[ListPage, list[ItemT]] | None = None

    def __len__(self) -> int:
        return self.saved_count + len(self.tail)

    def has_item(self, index: int) -> bool:
        return self._find_page(index)[0] == index

    async def read_items(self, index: int, limit: int) -> tuple[int, list[ItemT]]:
        """Return the first index from `index` on that is not in a gap, and up to `limit` items from there."""
        index, page = self._find_page(index)
        if page is None:
            return index, self.tail[index - self.saved_count : index - self.saved_count + limit]
        if self._cached is None or self._cached[0] != page:
            self._cached = (page, self.decode_page(*await self._source.read_pages([page.address])))
        return index, self._cached[1][index - page.start_index : index - page.start_index + limit]

    def decode_page(self, page: bytes) -> list[ItemT]:
        items: list[ItemT] = self._decoder.decode(decompress_page(page))
        return items

    async def write_pages(self, stop_index: int, segment: SegmentBuilder) -> list[ListPage]:
        """Return `pages`, and new ones with the items of `tail` before `stop_index`."""
        pages, start, stop = list(self.pages), 0, stop_index - self.saved_count
        while start < stop:
            encoded: list[msgspec.Raw] = []
            byte_count = 0
            while start + len(encoded) < stop and byte_count < LIST_PAGE_BYTES:
                encoded.append(msgspec.Raw(ENCODER.encode(self.tail[start + len(encoded)])))
                byte_count += len(encoded[-1])
            id_ranges = list(map(self._get_ids, self.tail[start : start + len(encoded)]))
            start_id, stop_id = min(ids.start for ids in id_ranges), max(ids.stop for ids in id_ranges)
            index, address = self.saved_count + start, segment.add_page(pack_page(encoded))
            pages.append(ListPage(index, index + len(encoded), start_id, stop_id, address))
            start += len(encoded)
            await self._source.yield_control()
        return pages

    def adopt_pages(self, pages: list[ListPage], saved_count: int) -> None:
        del self.tail[: saved_count - self.saved_count]
        self.pages, self.saved_count = pages, saved_count

    def _find_page(self, index: int) -> tuple[int, ListPage | None]:
        position = bisect_right(self.pages, index, key=lambda page: page.stop_index)
        if position == len(self.pages):
            return max(index, self.saved_count), None
        return max(index, self.pages[position].start_index), self.pages[position]
