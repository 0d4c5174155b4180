"""The store's usage, with what this pilot has added that a reading does not show yet."""

from collections import deque

from nodelease.protocol.quota import may_start_tasks

# A reading lacks the writes of this period: it is cached, and etcd flushes its backend in batches.
READING_LAG_S = 1.0


class StoreUsage:
    def __init__(self, quota_bytes: int, *, has_archive: bool) -> None:
        self.quota_bytes = quota_bytes
        self.read_fraction = 0.0  # The latest reading.
        # Without an archive, a snapshot stores the log's content again before a compaction frees the log.
        self.copy_count = 1 if has_archive else 2
        self._writes: deque[tuple[float, int]] = deque()  # (time of the commit, byte count)
        self._recent_byte_count = 0

    def record_write(self, byte_count: int, now_s: float) -> None:
        self._writes.append((now_s, byte_count))
        self._recent_byte_count += byte_count

    def predict_fraction(self, unwritten_byte_count: int, now_s: float) -> float:
        byte_count = self.copy_count * (self._count_recent_bytes(now_s) + unwritten_byte_count)
        return self.read_fraction + byte_count / self.quota_bytes

    def may_start_tasks(self, result_byte_count: int, pilot_count: int, now_s: float) -> bool:
        """`result_byte_count` is that of the stored results that no archive has taken."""
        share = (result_byte_count + self._count_recent_bytes(now_s)) / self.quota_bytes
        return may_start_tasks(self.predict_fraction(0, now_s), share, pilot_count)

    def _count_recent_bytes(self, now_s: float) -> int:
        while self._writes and self._writes[0][0] < now_s - READING_LAG_S:
            self._recent_byte_count -= self._writes.popleft()[1]
        return self._recent_byte_count
