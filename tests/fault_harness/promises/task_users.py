"""The owner of one pilot, who submits, cancels, reads and purges tasks."""

import contextlib
import itertools
import time
from dataclasses import dataclass

from msgspec.structs import replace

from nodelease import Client
from nodelease.protocol.errors import ConflictError, NotFoundError
from nodelease.protocol.tasks import TaskSpec
from tests.fault_harness.promises.interfaces import INTERFACES
from tests.fault_harness.promises.record import AcceptedTask, SeenResult, retry_call

BEHAVIOR_WEIGHTS = {
    "plain": 66,
    "flaky": 10,
    "fails": 4,
    "leaves_daemon": 6,
    "leaves_forking_daemon": 6,
    "ignores_sigterm": 8,
}
# None, inline, inline and near the limit, and a file. Inline output fills the log, so snapshots are frequent.
OUTPUT_SIZE_WEIGHTS = {0: 30, 200: 20, 3900: 45, 9000: 5}
PURGE_DELAY_S = 20.0  # A purge frees keys, so no copy of their submission may still be in transit.


@dataclass(frozen=True)
class PilotProfile:
    name: str
    node_count: int
    interface: str
    mean_duration_s: float
    batch_size: int
    notice_s: float
    has_result_directory: bool
    extra_node_count: int = 4  # From `nodes` to `max_nodes`.
    is_heavy: bool = False  # Its plain tasks fill 200 MiB and use their core.


class TaskUser:
    def __init__(self, config_path, record, profile):
        self.profile = profile
        self._config_path, self._record = config_path, record
        self._pilot, self._queue = profile.name, record.queues[profile.name]
        self._result_directory = record.get_result_directory(profile.name)
        self._cursor = 0

    def start_pilot(self, client):
        node_count = self.profile.node_count
        retry_call(
            client.start_pilot,
            self._pilot,
            node_count,
            max_nodes=node_count + self.profile.extra_node_count,
            notice_s=self.profile.notice_s,
        )

    def start_threads(self, threads):
        threads.start_seeded(self.submit_batches)
        threads.start_seeded(self.maintain_queue)
        threads.start(self.follow_results)

    def submit_batches(self, generator, is_finished):
        with contextlib.closing(INTERFACES[self.profile.interface](self._config_path)) as interface:
            self._submit_batches(interface, generator, is_finished)

    def _submit_batches(self, interface, generator, is_finished):
        result_directory = self._result_directory if self.profile.has_result_directory else None

        def submit(specs, key):
            sent_time = time.time()
            receipt = retry_call(
                interface.submit_tasks, self._pilot, specs, key=key, result_directory=result_directory
            )
            if not receipt.is_pilot_active:
                self._record.inactive_receipts.append((self._pilot, sent_time, time.time()))
            return receipt

        for batch_index in itertools.count():
            while len(self._queue.accepted) - len(self._queue.results) > 3 * self.profile.batch_size:
                if is_finished.wait(0.05):
                    return
            if is_finished.is_set():
                return
            key = f"b{batch_index}"
            entries = [self._create_entry(generator, f"{key}e{index}") for index in range(10)]
            specs = [spec for spec, _ in entries]
            receipt = submit(specs, key)
            if generator.random() < 0.3:
                repeated = submit(specs, key)
                # `check_receipts` judges `is_pilot_active`, which is no part of the submission.
                if repeated != replace(receipt, is_duplicate=True, is_pilot_active=repeated.is_pilot_active):
                    self._record.wrong_answers.append(f"{self._pilot} {key}: {receipt}, then {repeated}")
                with contextlib.suppress(ConflictError):
                    changed = submit([replace(specs[0], retries=9), *specs[1:]], key)
                    self._record.wrong_answers.append(f"{self._pilot} {key}: other content got {changed}")
            task_ids = [i for first, last in receipt.id_ranges for i in range(first, last + 1)]
            tasks = [task for _, copies in entries for task in copies]
            for task_id, task in zip(task_ids, tasks, strict=True):
                if self._queue.accepted.setdefault(task_id, task) is not task:
                    self._record.wrong_answers.append(f"{self._pilot} {key}: {task_id=} is used twice")

    def _create_entry(self, generator, label):
        (behavior,) = generator.choices(list(BEHAVIOR_WEIGHTS), BEHAVIOR_WEIGHTS.values())
        behavior = "heavy" if behavior == "plain" and self.profile.is_heavy else behavior
        (output_bytes,) = generator.choices(list(OUTPUT_SIZE_WEIGHTS), OUTPUT_SIZE_WEIGHTS.values())
        duration_s = self.profile.mean_duration_s * generator.uniform(0, 2)
        retries, task_count = generator.choice((0, 0, 2)), generator.randint(1, self.profile.batch_size // 5)
        parent_id, required_path = None, ""
        if (last_id := len(self._queue.accepted)) and generator.random() < 0.25:
            parent_id = generator.randint(max(1, last_id - 6 * self.profile.batch_size), last_id)
            if self.profile.has_result_directory:
                required_path = self._result_directory / str(parent_id) / "identity"
        spec = TaskSpec(
            command=self._record.create_command(
                f"pilot:{self._pilot}", label, duration_s, behavior, output_bytes, required_path
            ),
            array=((1, task_count, 1),) if task_count > 1 else None,
            key=generator.choice((None, label)),
            estimate_s=generator.choice((None, duration_s + 0.05)),
            retries=retries,
            priority=int(generator.random() < 0.1),
            slots=2 if generator.random() < 0.05 else 1,
            after=(parent_id,) if parent_id else (),
        )
        fields = (label, retries, output_bytes, parent_id, self.profile.has_result_directory)
        return spec, [AcceptedTask(*fields) for _ in range(task_count)]

    def follow_results(self, is_finished):
        with Client(self._config_path) as client:
            while not is_finished.wait(0.05):
                self.read_results(client, wait_s=0.5)

    def read_results(self, client, wait_s=0.0):
        """Record the next page, and return False if there is none."""
        page = retry_call(client.read_task_results, self._pilot, self._cursor, wait_s=wait_s)
        seen_time = time.time()
        results = [(r.task.id, r) for r in page.results]
        results += [(i, None) for first, last in page.cancelled_id_ranges for i in range(first, last + 1)]
        seen = [(i, SeenResult(seen_time, result, self.read_identity(i))) for i, result in results]
        for task_id, seen_result in seen:
            if (result := seen_result.result) is not None and result.stdout is None:
                result.stdout = retry_call(client.read_task_logs, self._pilot, task_id)
            if result is not None and result.task.attempt_count > 1:
                self._queue.details.append(retry_call(client.get_task, self._pilot, task_id))
            self._queue.results[task_id].append(seen_result)
        has_advanced, self._cursor = page.next_cursor != self._cursor, page.next_cursor
        return has_advanced

    def read_identity(self, task_id):
        with contextlib.suppress(FileNotFoundError):
            return (self._result_directory / str(task_id) / "identity").read_text()
        return None

    def maintain_queue(self, generator, is_finished):
        """Cancel recent tasks, read old results again, and purge the oldest."""
        with Client(self._config_path) as client:
            while not is_finished.wait(generator.uniform(0.2, 1.5)):
                if last_id := len(self._queue.accepted):
                    first_id = generator.randint(max(1, last_id - 4 * self.profile.batch_size), last_id)
                    task_ids = range(first_id, min(last_id, first_id + generator.randint(0, 2)) + 1)
                    for task_id in task_ids:
                        self._queue.accepted[task_id].is_cancel_sent = True
                    retry_call(client.cancel_tasks, self._pilot, [(task_ids[0], task_ids[-1])])
                finished_ids = list(self._queue.results)
                for task_id in generator.sample(finished_ids, min(5, len(finished_ids))):
                    self._read_finished_task(client, task_id)
                if generator.random() < 0.25:
                    self._purge_tasks(client, generator, finished_ids)

    def _read_finished_task(self, client, task_id):
        is_purged = task_id in self._queue.purged_ids
        try:
            self._queue.details.append(retry_call(client.get_task, self._pilot, task_id))
            is_found = True
        except NotFoundError:
            is_found = False
        summary = retry_call(client.wait_for_tasks, self._pilot, [task_id])
        if is_found == is_purged or (summary.purged_count, sum(summary.counts.values())) != (
            is_purged,
            is_found,
        ):
            self._record.wrong_answers.append(
                f"{self._pilot} {task_id=}: {is_purged=}, {is_found=}, {summary}"
            )

    def _purge_tasks(self, client, generator, finished_ids):
        old_ids = sorted(
            task_id
            for task_id in set(finished_ids) - self._queue.purged_ids
            if self._queue.results[task_id][0].seen_time < time.time() - PURGE_DELAY_S
        )
        start = generator.choice((0, generator.randint(0, len(old_ids))))
        if task_ids := old_ids[start : start + generator.randint(1, 1 + len(old_ids) // 2)]:
            retry_call(client.purge_tasks, self._pilot, task_ids)
            self._queue.purged_ids.update(task_ids)
