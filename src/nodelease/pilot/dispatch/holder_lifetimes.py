"""The longest time for which a pilot keeps a node, if all of its nodes are those of holder jobs."""

import math
from collections.abc import Collection

from nodelease.protocol.allocation import NodeGrant

NEW_HOLDER_FRACTION = 0.9  # Of the longest lifetime.


class HolderLifetimes:
    """Every `*_time_s` is cluster time."""

    def __init__(self) -> None:
        # Infinite while the pilot has a permanent node, or has had no holder.
        self.longest_lifetime_s = math.inf
        self.is_limited_by_walltime = False  # The pilot ends before its holders do.
        self._holder_lifetime_s = 0.0
        self._expiry_time_s = -math.inf  # Of `_holder_lifetime_s`, because holders can become shorter.

    def record_grants(self, grants: Collection[NodeGrant], walltime_s: float, cluster_time_s: float) -> None:
        non_loans = [grant for grant in grants if not grant.is_loan]
        lifetimes_s = [grant.end_time_s - cluster_time_s for grant in non_loans if grant.description.holder]
        lifetime_s = min(max(lifetimes_s, default=0.0), walltime_s)
        is_new = lifetime_s >= NEW_HOLDER_FRACTION * self._holder_lifetime_s
        if lifetimes_s and (is_new or cluster_time_s > self._expiry_time_s):
            self._holder_lifetime_s = max(lifetime_s, self._holder_lifetime_s) if is_new else lifetime_s
            self._expiry_time_s = cluster_time_s + 2 * lifetime_s  # The holder's successor has ended too.
        self.is_limited_by_walltime = self._holder_lifetime_s >= NEW_HOLDER_FRACTION * walltime_s
        has_permanent_node = len(lifetimes_s) < len(non_loans)
        self.longest_lifetime_s = math.inf if has_permanent_node else self._holder_lifetime_s or math.inf

    def is_longest_lifetime(self, grant: NodeGrant, cluster_time_s: float) -> bool:
        """Return whether no node is expected to stay much longer than that of `grant` does from now."""
        return (
            not grant.is_loan
            and grant.reclaim_time_s is None
            and self.covers_longest_lifetime(grant.end_time_s - cluster_time_s)
        )

    def covers_longest_lifetime(self, duration_s: float) -> bool:
        return duration_s >= NEW_HOLDER_FRACTION * self.longest_lifetime_s
