"""Snapshots, the archive and purges under crashes and fences at any step, with pages of a few tasks."""

import contextlib
import itertools
import random
from collections import Counter
from unittest.mock import AsyncMock

import pytest

from nodelease.pilot import views
from nodelease.pilot.log import queue_log, segments, snapshots
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.queue import blocks, pages, results, selections, states, validation
from nodelease.pilot.queue import task_queue as queue_module
from nodelease.pilot.queue.entries import TaskStatus
from nodelease.pilot.queue.records import Admitted, Ended, Placed, Withdrawn
from nodelease.pilot.queue.submissions import Conditions, append_tasks, submit_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.attempts import AttemptId, Outcome, Output
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.tasks import Submission, TaskSelection, TaskSpec
from tests.pilot import calls
from tests.pilot.memory_storage import MemoryStorage, Site, Step

SMALL_CONSTANTS = [
    (blocks, "MAX_BLOCK_ENTRIES", 4),
    (snapshots, "ITEMS_PER_STEP", 10),
    (results, "BUCKET_SIZE", 4),
    (selections, "BUCKET_SIZE", 4),
    (selections, "CANCELLATION_BLOCK_COUNT", 2),
    (selections, "PURGE_ID_COUNT", 30),
    (states, "CHUNK_BITS", 3),
    (states, "CHUNK_SIZE", 8),
    (pages, "LIST_PAGE_BYTES", 20),
    (pages, "CACHE_BYTES", 1000),
    (segments, "PART_BYTES", 300),
    (queue_log, "SNAPSHOT_KEY_COUNT", 10),
    (queue_log, "MAX_PART_BYTES", 200),
    (queue_module, "JOB_SLICE_US", 40),
]


@pytest.fixture(autouse=True)
def use_small_pages(monkeypatch):
    for module, name, value in SMALL_CONSTANTS:
        monkeypatch.setattr(module, name, value)


def read_queue_state(task_queue):
    """Return all that a client can read."""
    statuses = [run_synchronously(views.find_status(task_queue, id)) for id in range(1, task_queue.next_id)]
    details = [status and (status.entry.spec, status.entry.submission, status.history) for status in statuses]
    finished, purged_ids, cursor = [], set(), 0
    while cursor < len(task_queue.finished_ids):
        page = run_synchronously(views.list_results(task_queue, cursor))
        finished += [(result.task.id, result.stdout) for result in page.results]
        finished += [(id, None) for first, last in page.cancelled_id_ranges for id in range(first, last + 1)]
        purged_ids.update(*(range(first, last + 1) for first, last in page.purged_id_ranges))
        cursor = page.next_cursor
    assert purged_ids == {id for id, status in enumerate(statuses, start=1) if status is None}
    tasks = calls.list_tasks(task_queue).tasks
    assert Counter(task.state for task in tasks) == +Counter(task_queue.counts)
    assert sorted(id for id, _ in finished) == [t.id for t in tasks if t.state not in ("queued", "running")]
    return tasks, details, sorted(finished), cursor, task_queue.counts, task_queue.used_directories.hashes


def list_ready_ranks(task_queue):
    """Return the ranks of the tasks that may be admitted by shape, computed without the queue's index."""
    ranks = {}
    for task_id in range(1, task_queue.next_id):
        if task_queue.get_state(task_id) == "queued":
            task = task_queue.tasks.get(task_id) or TaskStatus(task_id, task_queue.blocks.get_entry(task_id))
            ids = [id for first, last in task.entry.dependencies for id in range(first, last + 1)]
            codes = {task_queue.states.get_code(id) for id in ids}
            assert not any(states.IS_UNSUCCESSFUL[code] for code in codes), f"{task_id=} is not cancelled"
            if not any(states.IS_UNFINISHED[code] for code in codes):
                ranks.setdefault(task.entry.shape, []).append((task.phase, task.get_rank()))
    return ranks


def check_index(task_queue):
    ranks = list_ready_ranks(task_queue)
    waiting_counts = {shape: g.waiting_count for shape, g in task_queue.groups.items() if g.waiting_count}
    assert waiting_counts == {shape: len(items) for shape, items in ranks.items()}
    for shape, items in ranks.items():
        expected_rank = min((rank for phase, rank in items if phase == "queued"), default=None)
        assert task_queue.get_next_rank(task_queue.groups[shape]) == expected_rank


class Run:
    """Coroutines of several incarnations, advanced in a random order."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.site = Site(has_archive=seed % 4 > 0)
        self.committed_records = []
        self.receipts = []  # (submission, receipt) of each acknowledged one.
        self.deleted_paths = set()
        self.counts = Counter()
        self.coroutines = []
        self.stalled_coroutines = []  # They miss their steps, like a slow disk or a paused process.
        self.start_incarnation()

    def start_incarnation(self):
        storage = MemoryStorage(self.site, can_suspend=True)
        self.coroutines.append((storage, self.serve_queue(storage)))

    def step(self):
        storage, coroutine = item = self.random.choice(self.coroutines)
        try:
            coroutine.send(None)
        except StopIteration:
            self.coroutines.remove(item)
        except NodeleaseError as error:
            # Only a fenced incarnation may fail, apart from a read that overlaps a purge.
            assert storage.term < self.site.term or "a purge has deleted" in str(error)
            self.coroutines.remove(item)

    def stall_coroutines(self, is_stalled):
        self.coroutines += self.stalled_coroutines
        self.stalled_coroutines = list(filter(is_stalled, self.coroutines))
        self.coroutines = [item for item in self.coroutines if item not in self.stalled_coroutines]

    def kill_incarnations(self):
        self.stall_coroutines(lambda _: False)
        while self.coroutines:
            self.coroutines.pop()[1].close()

    def open_reader(self):
        return run_synchronously(QueueLog(MemoryStorage(self.site, is_reader=True), "q").recover_queue())

    async def serve_queue(self, storage):
        queue_log = QueueLog(storage, "q", snapshot_log_bytes=self.random.choice([100, 1500]))
        task_queue = await queue_log.recover_queue()
        for function in (self.run_tasks, self.submit_tasks, self.select_tasks):
            self.coroutines.append((storage, function(task_queue)))
        self.coroutines.append((storage, self.save_snapshots(queue_log)))
        while True:
            records, position = task_queue.take_records(), task_queue.position

            def record_batch(puts, delete_ranges, records=records):
                if not delete_ranges and any("/log/" in key and value[2] for key, value in puts.items()):
                    self.committed_records += records

            storage.on_commit = record_batch
            queue_log.capture_if_due(task_queue)
            await queue_log.write_batch(records)
            task_queue.committed_position = position

    async def save_snapshots(self, queue_log):
        while True:
            if queue_log.has_capture:
                await queue_log.save_snapshot()
                self.counts["snapshots"] += 1
            await Step()

    async def wait_for_commit(self, task_queue):
        task_queue.append_barrier()
        position = task_queue.position
        while task_queue.committed_position < position:
            await Step()

    async def run_tasks(self, task_queue):
        while True:
            await Step()
            task_queue.run_jobs()
            if not task_queue.jobs and self.random.random() < 0.05:
                check_index(task_queue)
            for group in list(task_queue.groups.values()):
                if self.random.random() < 0.2 and (rank := task_queue.get_next_rank(group)):
                    task_queue.append(Admitted(rank[2]))
            for task in list(task_queue.unfinished_tasks.values()):
                if task.phase == "admitted" and self.random.random() < 0.3:
                    is_placed = not task.is_cancel_requested and self.random.random() < 0.9
                    task_queue.append(Placed(task.id, "node", 1) if is_placed else Withdrawn(task.id))
                elif task.phase == "running" and self.random.random() < 0.3:
                    kind, exit_code = self.random.choice(
                        [("exited", 0)] * 8 + [("exited", 1), ("lost", None)]
                    )
                    output = Output(path=str(task.id)) if task.id % 5 == 0 else Output(b"%d" % task.id)
                    task_queue.append(
                        Ended(Outcome(AttemptId(task.id, task.attempt), 1, kind, exit_code, 1, output))
                    )

    def draw_submission(self, task_queue):
        random, specs = self.random, []
        earlier_specs = [
            spec for submission, _ in self.receipts[-3:] for spec in submission.tasks if spec.key
        ]
        for _ in range(random.choice([1, 1, 2, 8])):
            name, targets = str(random.random()), [spec.key for spec in specs + earlier_specs if spec.key]
            targets += range(1, task_queue.next_id)[-10:]
            spec = TaskSpec(
                command=("run", name),
                array=random.choice([None, None, None, ((1, 3, 1),), ((0, 40, 2),)]),
                key=random.choice([None, name]),
                priority=random.choice([0, 0, 1]),
                slots=random.choice([1, 1, 2]),
                retries=random.choice([0, 1]),
                after=tuple(random.sample(targets, min(len(targets), random.choice([0, 0, 0, 1, 2])))),
            )
            specs.append(random.choice(earlier_specs) if earlier_specs and random.random() < 0.1 else spec)
        return Submission(key=str(random.random()), tasks=specs)

    async def submit_tasks(self, task_queue):
        while True:
            for _ in range(1 + task_queue.counts["queued"]):
                await Step()
            submission = self.draw_submission(task_queue)
            validated = await validation.validate_submission(submission, task_queue.source)
            try:
                receipt = await submit_tasks(task_queue, validated, Conditions())
            except InvalidInputError as error:
                assert "not the key of an earlier entry" in str(error)  # It was purged.
                continue
            await self.wait_for_commit(task_queue)
            self.receipts.append((submission, receipt))

    async def select_tasks(self, task_queue):
        async def delete_outputs(paths):
            await self.wait_for_commit(task_queue)
            self.deleted_paths.update(paths)

        while True:
            await Step()
            if task_queue.next_id > 1 and self.random.random() < 0.02:
                first, last = sorted(self.random.randrange(1, task_queue.next_id) for _ in range(2))
                if self.random.random() < 0.5:
                    for record in selections.plan_cancellation(
                        task_queue, TaskSelection(id_ranges=[(last, last + 9)])
                    ):
                        task_queue.append(record)
                        await Step()
                else:
                    selection = TaskSelection(id_ranges=[(self.random.choice([1, first]), last // 2 + first)])
                    await selections.purge_tasks(task_queue, selection, delete_outputs)


def check_keys(run, task_queue):
    for submission, receipt in run.receipts:
        is_kept = [
            any(map(task_queue.get_state, range(first, last + 1))) for first, last in receipt.id_ranges
        ]
        if any(is_kept):
            repeat = calls.submit_tasks(task_queue, *submission.tasks, key=submission.key)
            assert (repeat.id_ranges, repeat.is_duplicate) == (receipt.id_ranges, True)
        for index, spec in enumerate(submission.tasks):
            if is_kept[index]:
                entry = run_synchronously(task_queue.blocks.load_entry(receipt.id_ranges[index][0]))
                assert (entry.spec, entry.ids[0], entry.ids[-1]) == (spec, *receipt.id_ranges[index])
                if spec.key and not any(isinstance(dependency, str) for dependency in spec.after):
                    repeat = calls.submit_tasks(task_queue, spec, key=f"{submission.key}/{index}")
                    assert repeat.id_ranges == [receipt.id_ranges[index]]


@pytest.mark.parametrize("seed", range(12))
def test_stored_queue_equals_its_committed_records_after_any_step(seed):
    run = Run(seed)
    for index in range(20):
        snapshot_count = run.counts["snapshots"]
        while index % 2 and run.counts["snapshots"] == snapshot_count:
            run.step()
        if run.random.random() < 0.4:  # A commit takes long, or the pilot dies before it.
            run.stall_coroutines(lambda item: item[1].__name__ == "serve_queue" and len(run.coroutines) > 4)
        for _ in range(run.random.randrange(600)):
            run.step()
        run.stall_coroutines(lambda _: False)
        reader, reference = run.open_reader(), TaskQueue()  # The reference never takes a snapshot.
        # A recovery cancels the dependents of a failed task if the log has not yet done so.
        reference.replay(run.committed_records + reader.take_records())
        assert read_queue_state(reader) == read_queue_state(reference)
        run.site.is_archive_writable = run.random.random() < 0.8
        if (draw := run.random.random()) < 0.2:
            run.kill_incarnations()
        if draw < 0.4:
            run.start_incarnation()  # A predecessor that was not killed continues until a commit fails.
    run.kill_incarnations()
    check_index(reader)
    check_keys(run, reader)
    for task in reference.tasks.values():
        if reference.get_state(task.id) is None:
            assert set(results.list_output_paths(task.history)) <= run.deleted_paths


def test_finished_tasks_leave_memory_and_a_purge_frees_their_keys():
    site = Site()
    queue_log = QueueLog(MemoryStorage(site), "q", snapshot_log_bytes=0)
    task_queue = run_synchronously(queue_log.recover_queue())

    def save_snapshot():
        queue_log.capture_if_due(task_queue)
        run_synchronously(queue_log.write_batch(task_queue.take_records()))
        run_synchronously(queue_log.save_snapshot())

    specs = [TaskSpec(command=("true", str(index)), key=str(index)) for index in range(20)]
    calls.submit_tasks(task_queue, *specs)
    run_synchronously(task_queue.finish_jobs())
    for task_id in range(1, 21):
        task_queue.append(Admitted(task_id))
        task_queue.append(Ended(Outcome(AttemptId(task_id, 1), 1, "exited", task_id // 20, 1.0)))
    save_snapshot()
    assert not (task_queue.tasks or task_queue.blocks.resident or task_queue.finished_ids.tail)
    assert calls.submit_tasks(task_queue, specs[3], key="other").id_ranges == [(4, 4)]

    run_synchronously(selections.purge_tasks(task_queue, TaskSelection(), AsyncMock()))
    save_snapshot()
    assert not site.files
    assert (
        task_queue.entry_keys.list_candidates("3") == task_queue.submission_keys.list_candidates("key") == []
    )
    dependents = [TaskSpec(command=("true",), after=(task_id,)) for task_id in (19, 20)]
    assert calls.submit_tasks(task_queue, specs[3], *dependents).id_ranges == [(21, 21), (22, 22), (23, 23)]
    run_synchronously(task_queue.finish_jobs())
    assert [task.state for task in calls.list_tasks(task_queue).tasks] == ["queued", "queued", "cancelled"]
    with pytest.raises(UnavailableError, match="fenced"):
        MemoryStorage(site)
        save_snapshot()


def finish_task(queue_log, task_queue, *, is_cleanup=True):
    """Commit a new task with its result, and capture the queue."""
    task_id = task_queue.next_id
    append_tasks(task_queue, Submission(key=str(task_id), tasks=[TaskSpec(command=("true",))]))
    task_queue.append(Admitted(task_id))
    task_queue.append(Ended(Outcome(AttemptId(task_id, 1), 1, "exited", 0, 1.0)))
    task_queue.is_cleanup_requested |= is_cleanup
    queue_log.capture_if_due(task_queue)
    run_synchronously(queue_log.write_batch(task_queue.take_records()))


def test_each_backup_opens_with_the_archive_of_later_snapshots_and_restores():
    site, backups = Site(), []
    for _ in range(2):
        for _ in range(6):
            log = QueueLog(MemoryStorage(site), "q")
            task_queue = run_synchronously(log.recover_queue())
            while not log.has_capture:
                finish_task(log, task_queue, is_cleanup=False)
            run_synchronously(log.save_snapshot())
            backups.append((dict(site.values), read_queue_state(task_queue)))
        site.values = dict(backups[0][0])  # A restore. The terms of the new generation are higher.
    assert len(site.files) == 12
    for site.values, expected_state in backups:
        reader = run_synchronously(QueueLog(MemoryStorage(site), "q").recover_queue())
        assert read_queue_state(reader) == expected_state


def test_incarnation_that_pauses_at_any_step_of_a_cleanup_deletes_only_committed_purges():
    for step_count in itertools.count():
        site = Site()
        old_log = QueueLog(storage := MemoryStorage(site), "q")
        old_queue = run_synchronously(old_log.recover_queue())
        finish_task(old_log, old_queue)
        run_synchronously(old_log.save_snapshot())
        finish_task(old_log, old_queue)
        run_synchronously(selections.purge_tasks(old_queue, TaskSelection(), AsyncMock()))  # Never committed.
        storage.can_suspend = True
        steps = old_log.save_snapshot().__await__()
        is_complete = len(list(itertools.islice(steps, step_count))) < step_count

        new_log = QueueLog(MemoryStorage(site), "q")
        finish_task(new_log, run_synchronously(new_log.recover_queue()))
        run_synchronously(new_log.save_snapshot())
        with contextlib.suppress(UnavailableError):
            list([] if is_complete else steps)
        reader = run_synchronously(QueueLog(MemoryStorage(site), "q").recover_queue())
        assert [(task.id, task.exit_code) for task in read_queue_state(reader)[0]] == [(1, 0), (2, 0), (3, 0)]
        if is_complete:
            break


def test_cleanup_after_a_restore_keeps_the_files_of_newer_data():
    def run_incarnation():
        log = QueueLog(MemoryStorage(site), "q")
        finish_task(log, run_synchronously(log.recover_queue()))
        run_synchronously(log.save_snapshot())

    site = Site()
    run_incarnation()
    run_incarnation()
    newer_values, site.values, site.term = site.values, {}, 1 << GENERATION_SHIFT
    run_incarnation()
    site.values = newer_values
    reader = run_synchronously(QueueLog(MemoryStorage(site), "q").recover_queue())
    assert [(task.id, task.exit_code) for task in read_queue_state(reader)[0]] == [(1, 0), (2, 0)]
