"""Two designs of a deep queue: packed blocks with snapshots, and SQLite as a rebuildable index.

Both take the same validated commands, run a share of them, and then fail over to another machine. SQLite gets
its best case: a local file, no journal, no fsync, and one statement for each batch. Times are CPU seconds.
"""

import argparse
import asyncio
import contextlib
import gc
import sqlite3
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from deep_queues import create_spec
from figures import parse_count

from nodelease.pilot import selections, views
from nodelease.pilot.blocks import SPEC_DECODER
from nodelease.pilot.log import QueueLog
from nodelease.pilot.records import Admitted, Ended, Placed
from nodelease.pilot.submissions import Conditions, submit_tasks
from nodelease.pilot.validation import validate_submission
from nodelease.protocol.attempts import AttemptId, Outcome, Output
from nodelease.protocol.tasks import Submission, TaskSelection, TaskSpec

sys.path.append(str(Path(__file__).parent.parent))
from tests.pilot.memory_storage import MemoryStorage, Site

SUBMISSION_SIZE = 100_000
BATCH_SIZE = 200
SCHEMA = """
    PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -65536;
    CREATE TABLE task (id INTEGER PRIMARY KEY, state INT, shape INT, rank INT, key, spec, result);
    CREATE INDEX ready ON task (shape, rank, id) WHERE state = 0;
    CREATE UNIQUE INDEX by_key ON task (key) WHERE key IS NOT NULL;
    CREATE TABLE finished (cursor INTEGER PRIMARY KEY, id INT);
"""


@contextlib.contextmanager
def measure_step(totals_s: dict[str, float], name: str) -> Iterator[None]:
    started_at_s = time.process_time()
    yield
    totals_s[name] = totals_s.get(name, 0.0) + time.process_time() - started_at_s


def iterate_submissions(task_count: int) -> Iterator[tuple[int, list[TaskSpec]]]:
    for start in range(1, task_count + 1, SUBMISSION_SIZE):
        ids = range(start, min(start + SUBMISSION_SIZE, task_count + 1))
        yield start, [create_spec("keyed", ("./reconstruct", "--mode", "fast"), task_id) for task_id in ids]


def create_outcome(task_id: int) -> Outcome:
    return Outcome(AttemptId(task_id, 1), 7, "exited", 0, 120 + task_id % 977 / 97, Output(b"%d\n" % task_id))


async def run_blocks(task_count: int, run_count: int, totals_s: dict[str, float]) -> int:
    """Return the stored bytes. The times include the log, which SQLite would need too."""
    site = Site()
    log = QueueLog(MemoryStorage(site), "queue")
    queue = await log.recover_queue()

    async def commit_records() -> None:
        records = queue.take_records()
        log.capture_if_due(queue)
        await log.write_batch(records)
        if log.has_capture:
            await log.save_snapshot()

    for start, specs in iterate_submissions(task_count):
        with measure_step(totals_s, "submit"):
            validated = await validate_submission(Submission(key=str(start), tasks=specs), queue.source)
            await submit_tasks(queue, validated, Conditions())
            await commit_records()
    with measure_step(totals_s, "run"):
        (group,) = queue.groups.values()
        for index in range(1, run_count + 1):
            _, _, task_id = queue.get_next_rank(group)
            for record in (Admitted(task_id), Placed(task_id, "node", 7), Ended(create_outcome(task_id))):
                queue.append(record)
            if index % BATCH_SIZE == 0:
                await commit_records()
        await commit_records()
    with measure_step(totals_s, "failover"):
        queue = await QueueLog(MemoryStorage(site), "queue").recover_queue()
    with measure_step(totals_s, "page of 10,000"):
        page = await views.list_tasks(queue, run_count // 2, 10_000, None)
    with measure_step(totals_s, "cancel"):
        for record in selections.plan_cancellation(queue, TaskSelection()):
            queue.append(record)
    require_counts(
        queue.counts["succeeded"], queue.counts["cancelled"], len(page.tasks), task_count, run_count
    )
    return sum(map(len, [*site.values.values(), *site.files.values()]))


async def run_sqlite(task_count: int, run_count: int, totals_s: dict[str, float]) -> int:
    """Return the file's bytes. A successor either rebuilds it (submit and run), or starts from a copy."""
    with tempfile.TemporaryDirectory() as directory:
        database = sqlite3.connect(Path(directory, "index"))
        database.executescript(SCHEMA)
        for start, specs in iterate_submissions(task_count):
            with measure_step(totals_s, "validate"):
                await validate_submission(Submission(key=str(start), tasks=specs), MemoryStorage(Site()))
            with measure_step(totals_s, "submit"), database:
                rows = ((start + i, spec.key, msgspec.msgpack.encode(spec)) for i, spec in enumerate(specs))
                database.executemany("INSERT INTO task VALUES (?, 0, 1, 0, ?, ?, NULL)", rows)
        with measure_step(totals_s, "run"):
            for start in range(0, run_count, BATCH_SIZE):
                query = "SELECT id, spec FROM task WHERE state = 0 AND shape = 1 ORDER BY rank, id LIMIT ?"
                rows = database.execute(query, (min(BATCH_SIZE, run_count - start),))
                specs_by_id = {task_id: SPEC_DECODER.decode(spec) for task_id, spec in rows}
                ids = [(task_id,) for task_id in specs_by_id]
                with database:
                    database.executemany("UPDATE task SET state = 1 WHERE id = ?", ids)
                with database:
                    results = [(msgspec.msgpack.encode(create_outcome(id)), id) for id in specs_by_id]
                    database.executemany("UPDATE task SET state = 2, result = ? WHERE id = ?", results)
                    database.executemany("INSERT INTO finished (id) VALUES (?)", ids)
        with (
            measure_step(totals_s, "copy"),
            contextlib.closing(sqlite3.connect(Path(directory, "copy"))) as copy,
        ):
            database.backup(copy)
        with measure_step(totals_s, "page of 10,000"):
            rows = database.execute(
                "SELECT spec, result FROM task WHERE id > ? LIMIT 10000", (run_count // 2,)
            )
            page = [
                (SPEC_DECODER.decode(spec), result and msgspec.msgpack.decode(result))
                for spec, result in rows
            ]
        with measure_step(totals_s, "cancel"), database:
            cancelled_count = database.execute("UPDATE task SET state = 3 WHERE state = 0").rowcount
        (succeeded_count,) = database.execute("SELECT count(*) FROM task WHERE state = 2").fetchone()
        require_counts(succeeded_count, cancelled_count, len(page), task_count, run_count)
        database.close()
        return Path(directory, "index").stat().st_size


def require_counts(succeeded: int, cancelled: int, listed: int, task_count: int, run_count: int) -> None:
    if (succeeded, cancelled, listed) != (run_count, task_count - run_count, 10_000):
        sys.exit(
            f"queue_designs: {succeeded=}, {cancelled=} and {listed=} with {task_count=} and {run_count=}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=("blocks", "sqlite"))
    parser.add_argument("--tasks", type=parse_count, default=2_000_000, help="half of them run")
    options = parser.parse_args()
    gc.set_threshold(20_000)
    times_s: dict[str, float] = {}
    run_design = run_blocks if options.design == "blocks" else run_sqlite
    byte_count = asyncio.run(run_design(options.tasks, options.tasks // 2, times_s))
    steps = ", ".join(f"{name} {seconds:.3f} s" for name, seconds in times_s.items())
    print(f"{options.design}: {steps}; {byte_count / 2**20:.0f} MiB stored")
