"""The workload that the demo, the benchmarks and the tests share. It uses only the SDK."""

import contextlib
import heapq
import itertools
import math
import random
import sys
import threading
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Self

from nodelease import Client, WaitTimeoutError
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, NotFoundError
from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.checker import Verdict, check_gate
from nodelease.verify.evidence import VARIANT_WEIGHTS, Evidence, Variant
from nodelease.verify.history import History, Interruption, UrgentCall
from nodelease.verify.loans import observe_loans
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.worlds import add_world

CLIENT_TIMEOUT_S = 120.0  # Longer than any fault that a test injects.
REFILL_INTERVAL_S = 0.2
READER_COUNT = 8  # Threads that read the results of different pilots.
OUTPUT_SAMPLE_SIZE = 10  # For each pilot.


def compute_pilot_sizes(node_count: int, pilot_count: int) -> list[int]:
    """Split `node_count` in descending sizes; the largest pilot is about six times the smallest."""
    if not 1 <= pilot_count <= node_count:
        raise InvalidInputError(f"{pilot_count=} is not between 1 and {node_count=}")
    weights = [6 ** (-index / max(pilot_count - 1, 1)) for index in range(pilot_count)]
    sizes = [1 + int((node_count - pilot_count) * weight / sum(weights)) for weight in weights]
    remainder = node_count - sum(sizes)
    return [size + (index < remainder) for index, size in enumerate(sizes)]


class Workload:
    """Keeps pilots supplied with probe tasks, sends urgent requests, and records every answer.

    Tasks take `task_duration_s`, or a log-normal time with that mean if `duration_sigma` is positive.
    The first task of each slot is cut at a random point, so the tasks' ages are in steady state after
    one duration. Each task states its true duration as its estimate, unless `estimate_s` is given.
    """

    _uses_batch_scripts = False

    def __init__(
        self,
        config_path: Path,
        evidence_directory: Path,
        *,
        task_duration_s: float,
        duration_sigma: float = 0.0,
        estimate_s: float | None = None,
        variant_weights: Mapping[Variant, float] = VARIANT_WEIGHTS,
        node_names: Sequence[str] = (),  # Default: the nodes that the cluster has now.
        nodes_per_file: int | None = None,  # As in `Evidence`.
    ) -> None:
        self.client = Client(config_path, timeout_s=CLIENT_TIMEOUT_S)
        nodes = self.client.list_nodes()
        self.slots = nodes[0].slots
        node_names = node_names or [node.name for node in nodes]
        self.evidence = Evidence(evidence_directory, node_names, nodes_per_file)
        self.history = History()
        self.pilots: list[str] = []
        self.tasks_per_slot = 2
        self._config_path = config_path
        self._task_duration_s = task_duration_s
        self._duration_sigma = duration_sigma
        self._estimate_s = estimate_s
        self._variant_weights = variant_weights
        self._is_feeding_stopped = threading.Event()
        self._request_numbers = itertools.count(1)
        self._is_closed = threading.Event()
        self._refills: list[Future[None]] = []
        self._loan_observer: Future[None] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._is_feeding_stopped.set()
        self._is_closed.set()
        self.evidence.close()
        self.client.close()

    def start_pilot(
        self,
        name: str,
        node_count: int,
        *,
        min_nodes: int = 0,
        max_nodes: int | None = None,
        notice_s: float | None = None,
    ) -> None:
        self.client.start_pilot(name, node_count, min_nodes=min_nodes, max_nodes=max_nodes, notice_s=notice_s)
        self.pilots.append(name)
        self.history.accepted_task_ids[format_owner("pilot", name)] = []
        slot_count = (max_nodes or node_count) * self.slots
        self._refills.append(start_thread(lambda: self._refill_queue(name, slot_count)))

    def fill_cluster(self, pilot_count: int, timeout_s: float = 180.0) -> None:
        """Give every node to one of `pilot_count` uneven pilots, and wait until they are busy."""
        for index, size in enumerate(compute_pilot_sizes(len(self.evidence.executions_by_node), pilot_count)):
            self.start_pilot(f"pilot{index + 1:02d}", size)
        self.wait_until_busy(timeout_s)

    def wait_until_busy(
        self, timeout_s: float = 60.0, node_count: int | None = None, slot_fraction: float = 0.98
    ) -> None:
        """Wait until `node_count` nodes, by default all, run tasks on `slot_fraction` of their slots."""
        nodes = self.evidence.executions_by_node
        expected_count = math.ceil(slot_fraction * self.slots * (node_count or len(nodes)))

        def is_busy() -> bool:
            self._raise_refill_errors()
            self.evidence.read_new_records()
            return sum(map(self.evidence.count_running_tasks, nodes)) >= expected_count

        wait_until(is_busy, timeout_s, f"{expected_count} running tasks")

    def request_urgent(
        self,
        node_count: int,
        *,
        deadline_s: float = 30.0,
        grace_s: float | None = 0.0,  # None: the default of a request.
        start_after_s: float = 0.0,
        duration_s: float = 0.5,
        labels: Mapping[str, str] | None = None,
        world_program: Path | None = None,  # From worlds.py.
        is_step: bool = False,
    ) -> UrgentCall:
        """Send one request whose command is a probe. Threads may call it concurrently."""
        call = UrgentCall(f"scan{next(self._request_numbers)}", node_count, deadline_s, read_clock_s())
        self.history.urgent_calls.append(call)
        call.has_world, call.is_step = world_program is not None, is_step
        command = self._create_urgent_command(call.owner, duration_s)
        if world_program is not None:
            command = add_world(command, world_program, self.evidence.directory, call.owner)
        answer = self.client.request_urgent(
            [sys.executable, "-m", "nodelease", "exec", "--", *command] if is_step else command,
            is_once=is_step,
            nodes=node_count,
            deadline_s=deadline_s,
            walltime_s=duration_s + 60,
            grace_s=grace_s,
            start_after_s=start_after_s,
            id=call.id,
            labels=labels,
            is_batch_script=self._uses_batch_scripts,
        )
        call.answered_at_s = read_clock_s()
        call.status, call.nodes, call.reason = answer.status, answer.nodes, answer.reason
        call.secured_node_count = answer.secured_node_count
        call.reclaimed_node_counts = answer.reclaimed_node_counts
        return call

    def _create_urgent_command(self, owner: str, duration_s: float) -> list[str]:
        return list(self.evidence.create_command(owner, duration_s))

    def start_loan_observer(self) -> None:
        """Record every loan from now on, and test its locks at its return time."""

        def run_observer() -> None:
            with Client(self._config_path, timeout_s=CLIENT_TIMEOUT_S) as client:
                observe_loans(client, self.evidence, self.history, self._is_closed)

        self._loan_observer = start_thread(run_observer)

    @contextlib.contextmanager
    def record_interruption(self, nodes: list[str]) -> Iterator[None]:
        """Mark the period in which the caller kills or cuts off the processes of `nodes`."""
        interruption = Interruption(frozenset(nodes), read_clock_s())
        self.history.interruptions.append(interruption)
        yield
        interruption.end_at_s = read_clock_s()

    def record_task_listings(self) -> None:
        """List all tasks. The checker requires each result to be the same in every later listing."""
        with ThreadPoolExecutor(READER_COUNT) as executor:
            for pilot, tasks in zip(
                self.pilots, executor.map(self.client.list_tasks, self.pilots), strict=True
            ):
                self.history.task_listings.setdefault(format_owner("pilot", pilot), []).append(tasks)

    def stop_submitting(self) -> None:
        self._is_feeding_stopped.set()
        for refill in self._refills:
            refill.result()

    def finish(self, timeout_s: float = 120.0) -> Verdict:
        """Stop submitting, let all probes complete, collect the results and check the gate."""
        self.collect_results(self.history.urgent_calls, timeout_s)
        return check_gate(self.evidence, self.history)

    def collect_results(self, calls: Sequence[UrgentCall], timeout_s: float) -> None:
        """Stop submitting, let all probes complete, and record the tasks and the final state of `calls`."""
        self.stop_submitting()
        self.record_task_listings()
        self.evidence.finish_probes()
        deadline_s = read_clock_s() + timeout_s
        for pilot in self.pilots:
            with contextlib.suppress(WaitTimeoutError):  # The checker reports each unfinished task.
                self.client.wait_for_tasks(pilot, timeout_s=max(deadline_s - read_clock_s(), 0.1))
        self.record_task_listings()
        self._record_task_outputs()
        self._record_repeated_attempts()
        for call in calls:
            try:
                request = self.client.get_urgent(call.id)
                call.final_status, call.final_state = request.status, request.state
            except NotFoundError:
                call.final_status = "not_found"
        self._is_closed.set()
        if self._loan_observer is not None:
            self._loan_observer.result()

    def _record_task_outputs(self) -> None:
        """Read the output of the ended tasks with the most attempts."""

        def record_outputs(pilot: str) -> None:
            owner = format_owner("pilot", pilot)
            tasks = [
                task
                for task in self.history.task_listings[owner][-1]
                if task.state in ("succeeded", "failed")
            ]
            for task in heapq.nlargest(OUTPUT_SAMPLE_SIZE, tasks, key=lambda task: task.attempt_count):
                self.history.task_outputs[owner, task.id] = self.client.read_task_logs(pilot, task.id)

        with ThreadPoolExecutor(READER_COUNT) as executor:
            list(executor.map(record_outputs, self.pilots))

    def _record_repeated_attempts(self) -> None:
        self.evidence.read_new_records()
        pilots = {format_owner("pilot", pilot): pilot for pilot in self.pilots}
        for (owner, task_id), executions in self.evidence.group_attempts().items():
            if owner in pilots and any(execution.ended_at_s is not None for execution in executions[:-1]):
                for attempt in self.client.get_task(pilots[owner], task_id).attempts:
                    self.history.repeated_attempts[owner, task_id, attempt.attempt] = attempt

    def _raise_refill_errors(self) -> None:
        for refill in self._refills:
            if refill.done():
                refill.result()

    def _refill_queue(self, pilot: str, slot_count: int) -> None:
        """Keep `tasks_per_slot` unfinished tasks for each slot, or half a task less."""
        owner = format_owner("pilot", pilot)
        accepted_ids = self.history.accepted_task_ids[owner]
        generator = random.Random()
        with Client(self._config_path, timeout_s=CLIENT_TIMEOUT_S) as client:
            while not self._is_feeding_stopped.is_set():
                self.evidence.read_new_records()
                unfinished_count = len(accepted_ids) - len(self.evidence.completed_task_ids.get(owner, ()))
                missing_count = self.tasks_per_slot * slot_count - unfinished_count
                if missing_count >= slot_count / 2:
                    indexes = range(len(accepted_ids), len(accepted_ids) + missing_count)
                    tasks = [self._create_task(owner, generator, index < slot_count) for index in indexes]
                    receipt = client.submit_tasks(pilot, tasks, key=f"from-{indexes.start}")
                    task_ids = [id for first, last in receipt.id_ranges for id in range(first, last + 1)]
                    if len(task_ids) != len(tasks):
                        raise NodeleaseError(f"{pilot=} answered {len(tasks)} tasks with {receipt}")
                    accepted_ids += task_ids
                self._is_feeding_stopped.wait(REFILL_INTERVAL_S)

    def _create_task(self, owner: str, generator: random.Random, is_first_of_slot: bool) -> TaskSpec:
        sigma = self._duration_sigma
        duration_s = self._task_duration_s * generator.lognormvariate(-(sigma**2) / 2, sigma)
        if is_first_of_slot:
            duration_s *= generator.uniform(0.001, 1.0)
        [variant] = generator.choices(list(self._variant_weights), list(self._variant_weights.values()))
        command = self._create_task_command(owner, duration_s, variant)
        return TaskSpec(command=command, estimate_s=self._estimate_s or duration_s, working_directory="/")

    def _create_task_command(self, owner: str, duration_s: float, variant: Variant) -> tuple[str, ...]:
        return self.evidence.create_command(owner, duration_s, variant)
