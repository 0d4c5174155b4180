"""The background load of a very large cluster: busy pilots, a deep queue of jobs, and loans.

Jobs run on model agents only, so every real agent belongs to a pilot. Two kinds of job alternate: a long one
on a part of the batch nodes, and a short one on all of them. The rest is lent while the short one waits.
"""

import argparse
import contextlib
import functools
import itertools
import math
import random
import threading
import time
from bisect import bisect_right
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from model_agents import MODEL_LABELS

from nodelease import Client
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NotFoundError, RefusedError
from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.evidence import VARIANT_WEIGHTS, Execution
from nodelease.verify.history import LoanedNode
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import CLIENT_TIMEOUT_S, Workload, compute_pilot_sizes

BATCH_NODE_FRACTION = 0.06
LONG_JOB_NODE_FRACTION = 0.6  # Of the batch nodes.
SHORT_JOB_DURATION_FRACTION = 0.1
JOB_WALLTIME_MARGIN_S = 10.0
GROWTH_FACTOR = 1.25  # A pilot's `max_nodes`, relative to its `nodes`.
QUEUED_WORK_S = (100.0, 160.0)  # For each slot. A queue below the first is filled to the second.
SHORT_TASK_DURATION_FRACTION = 0.15  # Of a long job. Only such tasks fit into a loan.
SHORT_TASKS_PER_SLOT = 0.12  # At the start. Their priority is low, so they wait for loans.
ARRAYS_PER_SUBMISSION = 40  # The tasks of one array have one duration and one variant.
MIN_BUSY_FRACTION = 0.95  # The pilots' counts lag, and loans change hands.
POLL_INTERVAL_S = 2.0
POLLS_PER_ROUND = 10  # In which every pilot's queue is read once.
SUBMITTER_COUNT = 8
CALLER_COUNT = 64  # Their calls to the scheduler share commits.
ORDERED_JOB_COUNT = 50  # Later jobs are submitted in parallel, so their two kinds may not alternate.


class ListedLoan(NamedTuple):
    id: str  # It changes with each extension.
    listed_at_s: float
    return_times_s: tuple[float, ...]  # One for each id, the current one last.


def describe_job(number: int, batch_node_count: int, long_duration_s: float) -> tuple[int, float, float]:
    """Return its nodes, its duration and its walltime, with which a short job fits into no gap."""
    walltime_s = long_duration_s + JOB_WALLTIME_MARGIN_S
    if number % 2:
        return batch_node_count, SHORT_JOB_DURATION_FRACTION * long_duration_s, walltime_s
    return math.ceil(LONG_JOB_NODE_FRACTION * batch_node_count), long_duration_s, walltime_s


class ScaleWorkload(Workload):
    def __init__(
        self,
        options: argparse.Namespace,
        config_path: Path,
        evidence_directory: Path,
        node_names: Sequence[str] = (),
    ) -> None:
        # An array of failing tasks would look like a fault of the node that runs it.
        weights = {variant: weight for variant, weight in VARIANT_WEIGHTS.items() if variant != "fails"}
        super().__init__(
            config_path,
            evidence_directory,
            task_duration_s=options.task_duration,
            variant_weights=weights,
            node_names=node_names,
        )
        self.loan_counts: list[tuple[float, int]] = []  # The nodes on loan, by time.
        self._options = options
        self._job_lock, self._has_jobs = threading.Lock(), True
        self._queued_tasks_per_slot = [work_s / options.task_duration for work_s in QUEUED_WORK_S]
        self._slot_counts: dict[str, int] = {}
        self._job_numbers, self._poll_numbers = itertools.count(), itertools.count()
        self._batch_node_count = math.ceil(BATCH_NODE_FRACTION * options.nodes)
        self._short_duration_s = SHORT_TASK_DURATION_FRACTION * options.job_duration
        self._open_loans: dict[tuple[str, str], ListedLoan] = {}  # By node and owner.
        self._ended_loans: list[tuple[str, str, ListedLoan]] = []

    def start_load(self, real_nodes: list[str], timeout_s: float) -> None:
        """The real nodes join last, so that they are spread over the pilots."""
        options, client, started_at_s = self._options, self.client, read_clock_s()
        if real_nodes:
            client.drain_nodes(real_nodes)
        node_count = options.nodes - self._batch_node_count - len(real_nodes)
        sizes = compute_pilot_sizes(node_count, options.pilots)
        self.pilots += (f"pilot{index + 1:03d}" for index in range(len(sizes)))
        with ThreadPoolExecutor(SUBMITTER_COUNT) as executor:
            list(executor.map(client.start_pilot, self.pilots, sizes))
        for name, size in zip(self.pilots, sizes, strict=True):
            self.history.accepted_task_ids[format_owner("pilot", name)] = []
            self._slot_counts[name] = size * self.slots
        with ThreadPoolExecutor(SUBMITTER_COUNT) as executor:
            list(executor.map(self._submit_first_tasks, self.pilots))
        print(f"the first tasks are submitted after {read_clock_s() - started_at_s:.0f} s", flush=True)
        self._submit_jobs(client, min(options.jobs, ORDERED_JOB_COUNT))
        # A node above a pilot's `nodes` would be spare for the waiting job, and then nothing is lent.
        for index, (name, size) in enumerate(zip(self.pilots, sizes, strict=True)):
            if real_count := len(real_nodes[index :: len(sizes)]):
                self._submit_tasks(client, name, real_count * self.slots, min_fraction=0.001)
                size += real_count
                self._slot_counts[name] = size * self.slots
            sizes[index] = size

        def resize_pilot(name: str, size: int) -> None:
            client.resize_pilot(name, nodes=size, max_nodes=math.ceil(GROWTH_FACTOR * size))

        with ThreadPoolExecutor(CALLER_COUNT) as executor:
            list(executor.map(resize_pilot, self.pilots, sizes))
        if real_nodes:
            client.resume_nodes(real_nodes)
        self._start_polling(self._refill_queues, self._record_loans)
        self._submit_jobs(client, max(options.jobs - ORDERED_JOB_COUNT, 0))
        print(f"the jobs are submitted after {read_clock_s() - started_at_s:.0f} s", flush=True)
        self._start_polling(self._refill_jobs)

        check_numbers = itertools.count(1)

        def is_busy() -> bool:
            time.sleep(POLL_INTERVAL_S)
            self._raise_refill_errors()
            status = client.get_status()
            owned_count = options.nodes - self._batch_node_count
            busy_fraction = status.task_counts.get("running", 0) / (self.slots * owned_count)
            if next(check_numbers) % POLLS_PER_ROUND == 0:
                print(f"{busy_fraction:.0%} of the slots are busy in term {status.term}", flush=True)
            return busy_fraction >= MIN_BUSY_FRACTION

        wait_until(is_busy, timeout_s, "busy pilots")

    def _start_polling(self, *functions: Callable[[Client], None]) -> None:
        self._refills += (start_thread(functools.partial(self._poll, function)) for function in functions)

    def _poll(self, function: Callable[[Client], None]) -> None:
        with Client(self._config_path, timeout_s=CLIENT_TIMEOUT_S) as client:
            while not self._is_feeding_stopped.wait(POLL_INTERVAL_S):
                function(client)

    def _submit_jobs(self, client: Client, job_count: int) -> None:
        def submit_job(number: int) -> None:
            node_count, duration_s, walltime_s = describe_job(
                number, self._batch_node_count, self._options.job_duration
            )
            client.submit_job(
                self.evidence.create_command(format_owner("job", f"job{number}"), duration_s),
                id=f"job{number}",
                nodes=node_count,
                walltime_s=walltime_s,
                labels=MODEL_LABELS,
                working_directory="/",
            )

        numbers = list(itertools.islice(self._job_numbers, job_count))
        with ThreadPoolExecutor(1 if job_count <= ORDERED_JOB_COUNT else CALLER_COUNT) as executor:
            list(executor.map(submit_job, numbers))

    def _submit_first_tasks(self, pilot: str) -> None:
        """The first task of each slot is cut at a random point, so the ends are spread from the start."""
        slot_count = self._slot_counts[pilot]
        with Client(self._config_path, timeout_s=CLIENT_TIMEOUT_S) as client:
            self._submit_tasks(client, pilot, slot_count, min_fraction=0.001)
            self._submit_tasks(client, pilot, math.ceil(self._queued_tasks_per_slot[0] * slot_count))
            self._submit_tasks(client, pilot, math.ceil(SHORT_TASKS_PER_SLOT * slot_count), is_short=True)

    def _submit_tasks(
        self,
        client: Client,
        pilot: str,
        task_count: int,
        min_fraction: float = 1.0,
        *,
        is_short: bool = False,
    ) -> None:
        owner, generator = format_owner("pilot", pilot), random.Random()
        accepted_ids, tasks = self.history.accepted_task_ids[owner], []
        array_size = math.ceil(task_count / ARRAYS_PER_SUBMISSION)
        mean_duration_s = self._short_duration_s if is_short else self._task_duration_s
        for first_index in range(0, task_count, array_size):
            duration_s = mean_duration_s * generator.uniform(0.5, 1.5)
            duration_s *= generator.uniform(min_fraction, 1.0)
            [variant] = generator.choices(list(self._variant_weights), list(self._variant_weights.values()))
            array = ((first_index, min(first_index + array_size, task_count) - 1, 1),)
            command = self.evidence.create_command(owner, duration_s, variant)
            tasks.append(
                TaskSpec(
                    command=command,
                    array=array,
                    estimate_s=duration_s,
                    priority=-is_short,
                    working_directory="/",
                )
            )
        receipt = client.submit_tasks(pilot, tasks, key=f"from-{len(accepted_ids)}")
        accepted_ids += (id for first, last in receipt.id_ranges for id in range(first, last + 1))

    def _refill_jobs(self, client: Client) -> None:
        with self._job_lock:
            if self._has_jobs:
                counts = client.get_status().job_counts
                waiting_count = counts.get("queued", 0) + counts.get("starting", 0)
                with contextlib.suppress(RefusedError):  # The queue may be full.
                    self._submit_jobs(client, max(self._options.jobs - waiting_count, 0))

    def _refill_queues(self, client: Client) -> None:
        for name in self.pilots[next(self._poll_numbers) % POLLS_PER_ROUND :: POLLS_PER_ROUND]:
            pilot = client.get_pilot(name)
            if loaned_slot_s := pilot.loaned_node_count * self.slots * POLLS_PER_ROUND * POLL_INTERVAL_S:
                task_count = math.ceil(1.3 * loaned_slot_s / self._short_duration_s)
                self._submit_tasks(client, name, task_count, is_short=True)
            min_count, max_count = (
                share * self._slot_counts[pilot.name] for share in self._queued_tasks_per_slot
            )
            if (queued_count := pilot.task_counts.get("queued", 0)) < min_count:
                self._submit_tasks(client, pilot.name, math.ceil(max_count - queued_count))

    def _record_loans(self, client: Client) -> None:
        """Keep, by node and owner, when each loan was last listed and its return times.

        The poll interval is shorter than the time from a loan's last extension until its former return time.
        """
        sent_at_s = read_clock_s()
        loans = client.list_loans()
        offset_s = read_clock_s() - time.time()
        previous_loans, self._open_loans = self._open_loans, {}
        for loan in loans:
            owner = format_owner("pilot", loan.pilot)
            for node in loan.nodes:
                previous = previous_loans.get((node, owner), ListedLoan("", 0.0, ()))
                times_s = previous.return_times_s[: -1 if previous.id == loan.id else None]
                times_s += (loan.return_time + offset_s,)
                self._open_loans[node, owner] = ListedLoan(loan.id, sent_at_s, times_s)
        self.loan_counts.append((sent_at_s, len(self._open_loans)))
        for key, previous in previous_loans.items():
            if key not in self._open_loans:
                self._ended_loans.append((*key, previous))

    def stop_submitting(self) -> None:
        super().stop_submitting()
        self.stop_jobs()

    def stop_jobs(self) -> None:
        """Cancel the waiting jobs, the last first. Otherwise each would run, as a finished probe."""
        with self._job_lock:
            self._has_jobs = False
        job_ids = [job.id for job in reversed(self.client.list_jobs()) if job.state == "queued"]

        def cancel_job(job_id: str) -> None:
            with contextlib.suppress(NotFoundError):  # It has run meanwhile, and has left the history.
                self.client.cancel_job(job_id)

        with ThreadPoolExecutor(CALLER_COUNT) as executor:
            list(executor.map(cancel_job, job_ids))

    def add_loans_to_history(self) -> None:
        """A model agent records the end of each process of a loan, so one without a record is alive."""
        notices_s = {
            format_owner("pilot", pilot.name): pilot.spec.get_end_notice_s()
            for pilot in self.client.list_pilots()
        }
        for node, owner, (_, listed_at_s, times_s) in self._ended_loans:
            executions = self.evidence.executions_by_node[node]
            index = bisect_right(executions, listed_at_s, key=lambda execution: execution.started_at_s)
            if index and (last := executions[index - 1]).owner == owner:
                is_alive = any(each.epoch == last.epoch and _is_open(each) for each in executions)
                loan = LoanedNode(
                    node, owner, last.epoch, times_s[-1], is_alive, notices_s[owner], times_s[:-1]
                )
                self.history.loaned_nodes[node, last.epoch] = loan


def _is_open(execution: Execution) -> bool:
    return execution.ended_at_s is None and not execution.is_signalled
