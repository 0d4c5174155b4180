"""The longest time for which a pilot keeps a node, if all of its nodes are those of holder jobs."""

import math
from collections.abc import Collection

from nodelease.protocol.allocation import NodeGrant

NEW_HOLDER_FRACTION = 0.9  # Of the longest stay.


class HolderStays:
    """Every `*_time_s` is cluster time."""

    def __init__(self) -> None:
        self.longest_stay_s = math.inf  # Infinite while the pilot has a permanent node, or has had no holder.
        self.is_limited_by_walltime = False  # The pilot ends before its holders do.
        self._holder_stay_s = 0.0
        self._expiry_time_s = -math.inf  # Of `_holder_stay_s`, because holders can become shorter.

    def record_grants(self, grants: Collection[NodeGrant], walltime_s: float, cluster_time_s: float) -> None:
        kept = [grant for grant in grants if not grant.is_loan]
        stays_s = [grant.end_time_s - cluster_time_s for grant in kept if grant.description.holder]
        stay_s = min(max(stays_s, default=0.0), walltime_s)
        is_new = stay_s >= NEW_HOLDER_FRACTION * self._holder_stay_s
        if stays_s and (is_new or cluster_time_s > self._expiry_time_s):
            self._holder_stay_s = max(stay_s, self._holder_stay_s) if is_new else stay_s
            self._expiry_time_s = cluster_time_s + 2 * stay_s  # The holder's successor has ended too.
        self.is_limited_by_walltime = self._holder_stay_s >= NEW_HOLDER_FRACTION * walltime_s
        has_permanent_node = len(stays_s) < len(kept)
        self.longest_stay_s = math.inf if has_permanent_node else self._holder_stay_s or math.inf

    def is_longest_stay(self, grant: NodeGrant, cluster_time_s: float) -> bool:
        """Return whether no node is expected to stay much longer than that of `grant` does from now."""
        return (
            not grant.is_loan
            and grant.reclaim_time_s is None
            and self.covers_longest_stay(grant.end_time_s - cluster_time_s)
        )

    def covers_longest_stay(self, duration_s: float) -> bool:
        return duration_s >= NEW_HOLDER_FRACTION * self.longest_stay_s
