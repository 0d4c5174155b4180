"""Values by id range, found by the ids that their ranges contain. The ranges may overlap."""

from collections.abc import Iterable
from typing import Generic, TypeVar

from nodelease.pilot.queue.entries import IdRange

ValueT = TypeVar("ValueT")


class RangeIndex(Generic[ValueT]):
    """A range of fewer than 2^k ids is in the one or two buckets of 2^k ids that it overlaps."""

    def __init__(self) -> None:
        self.values: dict[IdRange, ValueT] = {}
        self._buckets: dict[int, dict[int, set[IdRange]]] = {}  # By k, then by id >> k.

    def add_value(self, id_range: IdRange, value: ValueT) -> None:
        self.values[id_range] = value
        shift, indexes = _get_buckets(id_range)
        for index in indexes:
            self._buckets.setdefault(shift, {}).setdefault(index, set()).add(id_range)

    def pop_value(self, id_range: IdRange) -> ValueT:
        shift, indexes = _get_buckets(id_range)
        buckets = self._buckets[shift]
        for index in indexes:
            buckets[index].remove(id_range)
            if not buckets[index]:
                del buckets[index]
        if not buckets:
            del self._buckets[shift]
        return self.values.pop(id_range)

    def list_overlapping_ranges(self, first_id: int, last_id: int) -> list[IdRange]:
        candidates: set[IdRange] = set()
        for shift, buckets in self._buckets.items():
            indexes = range(first_id >> shift, (last_id >> shift) + 1)
            searched: Iterable[int] = indexes if len(indexes) < len(buckets) else buckets
            candidates.update(*(buckets[i] for i in searched if i in indexes and i in buckets))
        return sorted(each for each in candidates if each[0] <= last_id and first_id <= each[1])


def _get_buckets(id_range: IdRange) -> tuple[int, set[int]]:
    first, last = id_range
    shift = (last - first + 1).bit_length()
    return shift, {first >> shift, last >> shift}
