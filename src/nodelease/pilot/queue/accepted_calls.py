"""The receipts of the latest submissions by call id, because a purge frees the key of one that is retried."""

from typing import NamedTuple

from nodelease.pilot.queue.records import StoredReceipt

MAX_CALL_COUNT = 4096  # Each snapshot has all of them.
MAX_RANGE_COUNT = 100_000  # Of their ids, unless the latest alone has more.


class AcceptedCall(NamedTuple):
    call_id: str
    receipt: StoredReceipt
    new_task_count: int

    def count_ranges(self) -> int:
        receipt = self.receipt
        return len(receipt.runs) + len(receipt.earlier_id_ranges) + len(receipt.skipped_id_ranges)


class AcceptedCalls:
    def __init__(self) -> None:
        self.by_call_id: dict[str, AcceptedCall] = {}  # Oldest first.
        self._range_count = 0

    def add_call(self, call: AcceptedCall) -> None:
        calls = self.by_call_id
        calls[call.call_id] = call
        self._range_count += call.count_ranges()
        while len(calls) > MAX_CALL_COUNT or (len(calls) > 1 and self._range_count > MAX_RANGE_COUNT):
            self._range_count -= calls.pop(next(iter(calls))).count_ranges()
