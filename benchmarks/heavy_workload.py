"""Tasks that burn their cores, have touched three quarters of their node's memory, and keep printing."""

import math
import random
import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.evidence import VARIANT_WEIGHTS, Variant
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload, compute_pilot_sizes

LARGE_NODE_FRACTION = 1 / 5  # Of the nodes, each of which runs one task on all of its slots.
TOUCHED_MEMORY_FRACTION = 3 / 4
TASK_DURATION_S = 7200.0  # No task ends by itself, so the scheduler saves no work by waiting.
LOAD_TIMEOUT_S = 300.0
LARGE_PILOT = "large"
_LARGE_OWNER = format_owner("pilot", LARGE_PILOT)
# With a task that ignores SIGTERM, the latency is its pilot's notice period, whatever the node does.
_VARIANT_WEIGHTS = {name: weight for name, weight in VARIANT_WEIGHTS.items() if name != "ignores_sigterm"}


def compute_task_memory_mb(node_memory_mb: int, task_slots: int, node_slots: int) -> int:
    return int(TOUCHED_MEMORY_FRACTION * node_memory_mb * task_slots / node_slots)


class HeavyWorkload(Workload):
    """With a `node_memory_mb` of 0, the tasks are the light storm's, which sleep."""

    def __init__(self, config_path: Path, evidence_directory: Path, node_memory_mb: int):
        super().__init__(
            config_path,
            evidence_directory,
            task_duration_s=TASK_DURATION_S,
            variant_weights=_VARIANT_WEIGHTS,
        )
        self._node_memory_mb = node_memory_mb

    def fill_cluster(
        self, pilot_count: int, timeout_s: float = LOAD_TIMEOUT_S, large_fraction: float = LARGE_NODE_FRACTION
    ) -> None:
        """One more pilot has the large tasks, on nodes that are spread evenly over the sorted names."""
        names = sorted(self.evidence.executions_by_node)
        small_names = [
            name
            for index, name in enumerate(names)
            if math.ceil(round((index + 1) * large_fraction, 6))
            == math.ceil(round(index * large_fraction, 6))
        ]
        if small_names:
            self.client.drain_nodes(small_names)
        if large_count := len(names) - len(small_names):
            self.start_pilot(LARGE_PILOT, large_count)
            self.client.wait_for_pilot(LARGE_PILOT, timeout_s=timeout_s)
        if small_names:
            self.client.resume_nodes(small_names)
            for index, size in enumerate(compute_pilot_sizes(len(small_names), pilot_count)):
                self.start_pilot(f"pilot{index + 1:02d}", size)
        self.wait_until_busy(timeout_s)

    def wait_until_busy(
        self, timeout_s: float = LOAD_TIMEOUT_S, node_count: int | None = None, slot_fraction: float = 1.0
    ) -> None:
        names = list(self.evidence.executions_by_node)
        self._wait_until_loaded(names, slot_fraction * self.slots * (node_count or len(names)), timeout_s)

    def wait_for_task_age(self, names: Sequence[str], age_s: float) -> None:
        """Wait until each slot of the nodes `names` has been loaded for `age_s`."""
        self._wait_until_loaded(names, self.slots * len(names), LOAD_TIMEOUT_S)
        name_set = set(names)
        last_record = next(record for record in reversed(self.evidence.records) if record.node in name_set)
        time.sleep(max(last_record.time_s + age_s - read_clock_s(), 0.0))

    def _wait_until_loaded(self, names: Sequence[str], slot_count: float, timeout_s: float) -> None:
        """Only a task that has touched all of its memory counts."""

        def count_loaded_slots() -> int:
            self._raise_refill_errors()
            self.evidence.read_new_records()
            loaded_count = 0
            for executions in (self.evidence.executions_by_node[name] for name in names):
                for each in reversed(executions):
                    if each.epoch != executions[-1].epoch:
                        break
                    if (
                        each.is_task
                        and each.ended_at_s is None
                        and (each.is_loaded or not self._node_memory_mb)
                    ):
                        loaded_count += self._get_task_slots(each.owner)
            return loaded_count

        wait_until(lambda: count_loaded_slots() >= slot_count, timeout_s, f"{slot_count:g} loaded slots")

    def _get_task_slots(self, owner: str) -> int:
        return self.slots if owner == _LARGE_OWNER else 1

    def _create_task(self, owner: str, generator: random.Random, is_first_of_slot: bool) -> TaskSpec:
        task = super()._create_task(owner, generator, is_first_of_slot=False)
        return replace(task, slots=self._get_task_slots(owner))

    def _create_task_command(self, owner: str, duration_s: float, variant: Variant) -> tuple[str, ...]:
        memory_mb = compute_task_memory_mb(self._node_memory_mb, self._get_task_slots(owner), self.slots)
        memory_mb = max(memory_mb, 1) if self._node_memory_mb else 0
        return self.evidence.create_command(owner, duration_s, variant, memory_mb=memory_mb)
