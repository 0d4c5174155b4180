"""Tasks that burn their cores, have touched three quarters of their node's memory, and keep printing."""

import random
from pathlib import Path

from msgspec.structs import replace

from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.evidence import Variant
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload, compute_pilot_sizes

LARGE_NODE_FRACTION = 1 / 5  # Of the nodes, each of which runs one task on all of its slots.
TOUCHED_MEMORY_FRACTION = 3 / 4
LARGE_PILOT = "large"
_LARGE_OWNER = format_owner("pilot", LARGE_PILOT)


def compute_task_memory_mb(node_memory_mb: int, task_slots: int, node_slots: int) -> int:
    return int(TOUCHED_MEMORY_FRACTION * node_memory_mb * task_slots / node_slots)


class HeavyWorkload(Workload):
    def __init__(
        self, config_path: Path, evidence_directory: Path, node_memory_mb: int, task_duration_s: float
    ):
        super().__init__(
            config_path, evidence_directory, task_duration_s=task_duration_s, estimate_s=task_duration_s
        )
        self._node_memory_mb = node_memory_mb

    def fill_cluster(
        self, pilot_count: int, timeout_s: float = 180.0, large_fraction: float = LARGE_NODE_FRACTION
    ) -> None:
        """One more pilot has the large tasks."""
        node_count = len(self.evidence.executions_by_node)
        if large_count := round(large_fraction * node_count):
            self.start_pilot(LARGE_PILOT, large_count)
        sizes = compute_pilot_sizes(node_count - large_count, pilot_count) if large_count < node_count else []
        for index, size in enumerate(sizes):
            self.start_pilot(f"pilot{index + 1:02d}", size)
        self.wait_until_busy(timeout_s)

    def wait_until_busy(
        self, timeout_s: float = 180.0, node_count: int | None = None, slot_fraction: float = 0.9
    ) -> None:
        """Only a task that has touched all of its memory counts."""
        nodes = self.evidence.executions_by_node

        def count_loaded_slots() -> int:
            self._raise_refill_errors()
            self.evidence.read_new_records()
            return sum(
                self._get_task_slots(each.owner)
                for executions in nodes.values()
                for each in executions
                if each.is_loaded and each.ended_at_s is None and each.epoch == executions[-1].epoch
            )

        expected_count = slot_fraction * self.slots * (node_count or len(nodes))
        wait_until(
            lambda: count_loaded_slots() >= expected_count, timeout_s, f"{expected_count:g} loaded slots"
        )

    def _get_task_slots(self, owner: str) -> int:
        return self.slots if owner == _LARGE_OWNER else 1

    def _create_task(self, owner: str, generator: random.Random, is_first_of_slot: bool) -> TaskSpec:
        return replace(
            super()._create_task(owner, generator, is_first_of_slot), slots=self._get_task_slots(owner)
        )

    def _create_task_command(self, owner: str, duration_s: float, variant: Variant) -> tuple[str, ...]:
        memory_mb = compute_task_memory_mb(self._node_memory_mb, self._get_task_slots(owner), self.slots)
        return self.evidence.create_command(owner, duration_s, variant, memory_mb=max(memory_mb, 1))
