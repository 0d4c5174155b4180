"""Checks that no process runs in a maintenance window."""

import math
from collections import Counter
from dataclasses import dataclass

from nodelease.scheduler.records import MaintenanceRecord
from tests.simulation.faults.evidence import Execution, ViolationError

DELIVERY_S = 4.0  # A lease renewal that follows a window's creation by this much follows its Grant too.


@dataclass
class _Window:
    record: MaintenanceRecord
    created_time_s: float
    # In true time, the part of the period that it has under the cluster time of every commit.
    start_time_s: float = -math.inf
    end_time_s: float = math.inf


class WindowChecker:
    def __init__(self, counts: Counter[str]) -> None:
        self._counts = counts
        self._windows: dict[str, _Window] = {}  # By key, also those that have ended.
        self._informed_grants: set[tuple[str, int, str]] = set()  # (node, epoch, key)

    def record_commit(self, records: list[object], now_s: float, cluster_offset_s: float) -> None:
        for record in records:
            if isinstance(record, MaintenanceRecord):
                self._counts["maintenance_windows"] += record.key not in self._windows
                self._windows.setdefault(record.key, _Window(record, now_s)).record = record
        for window in self._windows.values():
            window.start_time_s = max(window.start_time_s, window.record.start_time_s - cluster_offset_s)
            window.end_time_s = min(window.end_time_s, window.record.end_time_s - cluster_offset_s)

    def record_deletion(self, key: str, now_s: float) -> None:
        if window := self._windows.get(key):
            window.end_time_s = min(window.end_time_s, now_s)

    def has_start_time(self, node: str, time_s: float) -> bool:
        """Return whether a window of `node`, also one that has ended, starts at this cluster time."""
        records = (window.record for window in self._windows.values())
        return any(node in r.spec.nodes and abs(r.start_time_s - time_s) < 1e-6 for r in records)

    def record_renewal(self, node: str, epoch: int, now_s: float) -> None:
        for key, window in self._windows.items():
            if window.created_time_s + DELIVERY_S < now_s < window.start_time_s - DELIVERY_S:
                self._informed_grants.add((node, epoch, key))

    def record_stop(self, execution: Execution, grant_time_s: float, now_s: float) -> None:
        """A pilot's grant that is older than a window may overlap it if no leader has reached its agent."""
        for key, window in self._windows.items():
            is_informed = (
                grant_time_s > window.created_time_s
                or not execution.is_task
                or (execution.node, execution.epoch, key) in self._informed_grants
            )
            if is_informed and execution.node in window.record.spec.nodes:
                self._counts["checked_window_processes"] += 1
                if max(grant_time_s, window.start_time_s) < min(now_s, window.end_time_s):
                    raise ViolationError("empty_window", f"{execution} ran until {now_s=} in {window}")
