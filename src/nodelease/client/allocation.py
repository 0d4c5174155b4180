"""The allocation API: a program's hold on a pilot's nodes, with callbacks for reclaims and offers."""

import contextlib
import itertools
import logging
import os
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Self

from msgspec.structs import replace

from nodelease.client.client import QueueClient
from nodelease.client.inheritance import Export
from nodelease.client.specs import DurationLike, PathLike, create_spec
from nodelease.client.waiting import WaitTimeoutError
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import NotFoundError, UnavailableError
from nodelease.protocol.workers import (
    REPORT_INTERVAL_S,
    NodeOffer,
    Work,
    Worker,
    WorkerCost,
    WorkerPoolReport,
    WorkerPoolStatus,
)

DEFAULT_LEASE_S = 60.0

WorkerCallback = Callable[[Worker], object]
_logger = logging.getLogger(__name__)


class Allocation:
    """Keeps `command` running on each node of `pilot` while this process renews its lease.

    A worker has the whole node, unless `slots` is set. `worker_count` is the first value for
    `set_worker_count`. A loan shorter than `min_loan_s` (default 60) is declined. A thread renews the lease,
    and the workers are killed after `lease_s` (at least 5) without a renewal. Another allocation of the same
    pilot is refused until this one has been silent for 5 s.

    A worker is a task, whose id is its `NODELEASE_TASK_ID`; it also gets `NODELEASE_SLOTS`. After a worker
    exits by itself, its node starts the next one after 1 s, doubling up to 60 s.

    on_start, on_exit: The worker was launched; all of its processes are dead.
    on_reclaim: The worker gets the pilot's signal in its `remaining_s`, or has got it if that is 0.
    on_resume: The reclaim was withdrawn, or the loan extended.
    on_offer: Returns the nodes to accept, or None for `offer.default_nodes`. The pilot accepts those by
        itself after half of `offer_timeout_s`.
    on_poll: Called after each of the above, and at least twice a second.

    The callbacks run one at a time in a thread of this object, and their exceptions are only logged. They
    report changes of state, so a worker that is killed without grace may get `on_exit` without `on_reclaim`.
    Every method is safe to call from a callback and from any thread.
    """

    def __init__(
        self,
        pilot: str,
        command: Sequence[str],
        config_path: PathLike | None = None,
        *,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
        slots: int | None = None,
        memory_mb: int = 0,
        gpus: int = 0,
        worker_count: int | None = None,
        min_loan_s: DurationLike | None = None,
        lease_s: DurationLike = DEFAULT_LEASE_S,
        on_start: WorkerCallback | None = None,
        on_reclaim: WorkerCallback | None = None,
        on_resume: WorkerCallback | None = None,
        on_exit: WorkerCallback | None = None,
        on_offer: Callable[[NodeOffer], Iterable[str] | None] | None = None,
        on_poll: Callable[["Allocation"], object] | None = None,
    ) -> None:
        self.pilot = pilot
        self.error: Exception | None = None  # Set if the allocation ends without `close`.
        self.status = WorkerPoolStatus((0, 0), [], [], is_pilot_active=True)  # Of the latest poll.
        self._on_start, self._on_reclaim, self._on_resume = on_start, on_reclaim, on_resume
        self._on_exit, self._on_offer, self._on_poll = on_exit, on_offer, on_poll
        self._client = QueueClient(config_path)
        self._condition = threading.Condition()  # Guards the attributes below.
        self._workers: dict[int, Worker] = {}
        self._worker_count = worker_count
        self._costs: dict[int, tuple[WorkerCost, float]] = {}  # By worker id, with the time of publication.
        self._changed_worker_ids: set[int] = set()
        self._accepted_nodes: dict[str, list[str]] = {}
        self._is_report_due = False
        self._is_closed = False
        self._id = self._client.start_workers(
            pilot,
            command,
            id=os.urandom(16).hex(),
            working_directory=working_directory,
            environment=environment,
            export=export,
            slots=slots,
            memory_mb=memory_mb,
            gpus=gpus,
            worker_count=worker_count,
            min_loan_s=min_loan_s,
            lease_s=lease_s,
            answers_offers=on_offer is not None,
        ).id
        for loop in (self._send_reports, self._run_callbacks):
            threading.Thread(
                target=self._run_thread, args=(loop,), name="nodelease-allocation", daemon=True
            ).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Kill the workers. If the pilot cannot be reached, they die when the lease expires."""
        with self._condition:
            if self._is_closed:
                return
            self._is_closed = True
            self._condition.notify_all()
        with self._client, contextlib.suppress(UnavailableError, NotFoundError):
            self._client.stop_workers(self.pilot, self._id)

    def list_workers(self) -> list[Worker]:
        """Return the running workers as of the latest poll, or raise the error that ended the allocation."""
        with self._condition:
            if self.error is not None:
                raise self.error
            return list(self._workers.values())

    def wait_for_workers(self, worker_count: int, *, timeout_s: DurationLike | None = None) -> list[Worker]:
        """Wait until `worker_count` workers are running and not reclaimed, and return them."""

        def list_kept_workers() -> list[Worker]:
            return [worker for worker in self.list_workers() if not worker.is_reclaimed]

        limit_s = None if timeout_s is None else parse_duration("timeout_s", timeout_s)
        with self._condition:
            self._condition.wait_for(
                lambda: self._is_closed or len(list_kept_workers()) >= worker_count, limit_s
            )
            if len(workers := list_kept_workers()) < worker_count:
                raise WaitTimeoutError(
                    f"pilot {self.pilot} runs {len(workers)} of {worker_count=} workers after {timeout_s=}"
                )
            return workers

    def set_worker_count(self, worker_count: int | None) -> None:
        """State the demand. None asks for every node that the pilot may hold. No worker is killed for it."""
        create_spec(WorkerPoolReport, id=self._id, sequence=0, worker_count=worker_count)
        with self._condition:
            self._is_report_due |= worker_count != self._worker_count
            self._worker_count = worker_count
            self._condition.notify_all()

    def publish_cost(self, worker_id: int, work: Iterable[Work] = (), *, penalty_s: float = 0.0) -> None:
        """State what the kill of a worker would lose. Its times keep running until the next call."""
        items = [
            {"elapsed_s": max(0.0, item.elapsed_s), "slots": item.slots}
            | ({} if item.remaining_s is None else {"remaining_s": max(0.0, item.remaining_s)})
            for item in work
        ]
        cost = create_spec(WorkerCost, worker_id=worker_id, work=items, penalty_s=penalty_s)
        with self._condition:
            self._costs[worker_id] = (cost, read_clock_s())
            self._changed_worker_ids.add(worker_id)

    def stop_worker(self, worker_id: int) -> None:
        """Kill a worker. A reclaimed node goes once it is empty; on another, a worker may start again."""
        self._client.cancel_tasks(self.pilot, [worker_id])

    def _run_thread(self, loop: Callable[[], None]) -> None:
        try:
            loop()
        except Exception as error:
            with self._condition:
                if not self._is_closed and self.error is None:
                    self.error = error
                    _logger.error("the allocation on pilot %s has ended: %s", self.pilot, error)
                self._condition.notify_all()

    def _is_running(self) -> bool:
        return not self._is_closed and self.error is None

    def _send_reports(self) -> None:
        incarnation = None
        for sequence in itertools.count():
            with self._condition:
                self._condition.wait_for(lambda: self._is_report_due, REPORT_INTERVAL_S)
                if not self._is_running():
                    return
                report = self._take_report(sequence)
            previous_incarnation, incarnation = incarnation, None
            with contextlib.suppress(UnavailableError):
                incarnation = self._client.report_workers(self.pilot, report).incarnation
            if incarnation is None or incarnation != previous_incarnation:
                with self._condition:
                    self._changed_worker_ids.update(self._costs)

    def _take_report(self, sequence: int) -> WorkerPoolReport:
        costs, now_s = [], read_clock_s()
        for worker_id in self._changed_worker_ids & self._costs.keys():
            cost, published_at_s = self._costs[worker_id]
            costs.append(replace(cost, work=[_age_work(item, now_s - published_at_s) for item in cost.work]))
        self._changed_worker_ids.clear()
        self._is_report_due = False
        return WorkerPoolReport(
            id=self._id,
            sequence=sequence,
            worker_count=self._worker_count,
            costs=costs,
            accepted_nodes=dict(self._accepted_nodes),
        )

    def _run_callbacks(self) -> None:
        while self._is_running():
            try:
                status = self._client.get_workers(
                    self.pilot, self._id, version=self.status.version, wait_s=REPORT_INTERVAL_S
                )
            except UnavailableError:
                continue
            if status.last_failed_worker_id not in (None, self.status.last_failed_worker_id):
                command = f"nodelease task logs {status.last_failed_worker_id} --pilot {self.pilot} --stderr"
                _logger.warning("a worker has failed and is restarted; see `%s`", command)
            self.status = status
            self._apply_workers(status)
            self._answer_offers(status.offers)
            self._call(self._on_poll, self)

    def _apply_workers(self, status: WorkerPoolStatus) -> None:
        workers = {worker.id: worker for worker in status.workers}
        with self._condition:
            previous_workers, self._workers = self._workers, workers
            for worker_id in previous_workers.keys() - workers.keys():
                self._costs.pop(worker_id, None)
            self._condition.notify_all()
        for worker in previous_workers.values():
            if worker.id not in workers:
                self._call(self._on_exit, worker)
        for worker in workers.values():
            if (previous := previous_workers.get(worker.id)) is None:
                self._call(self._on_start, worker)
            if worker.is_reclaimed != (previous is not None and previous.is_reclaimed):
                self._call(self._on_reclaim if worker.is_reclaimed else self._on_resume, worker)

    def _answer_offers(self, offers: list[NodeOffer]) -> None:
        answers = {}
        for offer in offers:
            if (nodes := self._accepted_nodes.get(offer.id)) is None:
                nodes = self._call(self._review_offer, offer)
            answers[offer.id] = offer.default_nodes if nodes is None else nodes
        with self._condition:
            self._is_report_due |= not answers.keys() <= self._accepted_nodes.keys()
            self._accepted_nodes = answers
            self._condition.notify_all()

    def _review_offer(self, offer: NodeOffer) -> list[str] | None:
        """A lazy result of `on_offer` runs the program's code only in `list`, so that is part of the call."""
        nodes = None if self._on_offer is None else self._on_offer(offer)
        return None if nodes is None else list(nodes)

    def _call(self, callback: Callable[[Any], Any] | None, argument: object) -> Any:
        """Return None if `callback` raises. The lease and the other callbacks do not depend on it."""
        if callback is not None and self._is_running():
            try:
                return callback(argument)
            except Exception:
                _logger.exception("the callback %r has failed for %r", callback, argument)
        return None


def _age_work(work: Work, age_s: float) -> Work:
    remaining_s = None if work.remaining_s is None else max(0.0, work.remaining_s - age_s)
    return replace(work, elapsed_s=work.elapsed_s + age_s, remaining_s=remaining_s)
