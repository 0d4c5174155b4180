"""The latest calls that have changed the ledger, so that the retry of one does not undo a later change.

A receipt is committed with its change. Its key is outside the ledger's prefixes, so a leader reads the
receipts only for its first call that has a `call_id`.
"""

import asyncio
import hashlib
from collections import OrderedDict
from typing import cast

import msgspec

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.records import CALL_PREFIX, CallRecord
from nodelease.scheduler.service.ledger_codec import LedgerCodec
from nodelease.store.client import StoreClient

MAX_RECEIPT_COUNT = 10_000


def compute_call_digest(user: str, path: str, call_id: str) -> str:
    return hashlib.blake2b(ascii((user, path, call_id)).encode(), digest_size=12).hexdigest()


class CallReceipts:
    def __init__(self, codec: LedgerCodec) -> None:
        self.records: OrderedDict[str, CallRecord] = OrderedDict()  # By digest, oldest first.
        self._codec = codec
        self._is_loaded = False
        self._lock = asyncio.Lock()

    async def load_records(self, store_client: StoreClient) -> None:
        """Call it before each use of `records` or `add_record`. It reads the store once."""
        async with self._lock:
            if not self._is_loaded:
                values = await store_client.get_prefix(CALL_PREFIX)
                records = cast(list[CallRecord], self._codec.decode_values(values))
                self.records.update((r.digest, r) for r in sorted(records, key=lambda r: r.sequence))
                self._is_loaded = True

    def add_record(self, ledger: Ledger, digest: str, result: object, queue_id: str) -> None:
        sequence = next(reversed(self.records.values())).sequence + 1 if self.records else 0
        record = self.records[digest] = CallRecord(digest, sequence, msgspec.json.encode(result), queue_id)
        ledger.save(record)
        if len(self.records) > MAX_RECEIPT_COUNT:
            ledger.delete(self.records.popitem(last=False)[1])
