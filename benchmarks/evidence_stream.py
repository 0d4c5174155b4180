"""Copies the probes' records from each compute machine to the benchmark's machine, on the latter's clock.

The stream is plain TCP without authentication: use it on a private network. The reply to each `Batch` is the
collector's clock, and whether the run has finished.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import os
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import Struct

from nodelease.daemon import run_daemon
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import split_address
from nodelease.verify.checker import Violation
from nodelease.verify.evidence import Evidence, Record

BATCH_INTERVAL_S = 0.25
CLOCK_SAMPLE_COUNT = 40  # The offset comes from the shortest of this many latest round trips.
MAX_BATCH_BYTES = 2**30
OVERLAP_TOLERANCE_S = 0.1  # For the clock offsets.
LOCK_TIMEOUT_S = 1.0  # A probe takes its lock after its start record, and /proc/locks can skip a line.
OBSERVATIONS_FILE_NAME = "attempt-observations.jsonl"
PROGRESS_FILE_NAME = "forwarder-progress.json"  # Each sender's latest `complete_until_s`.
FORWARDER_TIMEOUT_S = 30.0  # A machine that was destroyed sends no last batch.

_logger = logging.getLogger(__name__)


class AttemptObservation(Struct, array_like=True):
    """The last time at which an attempt without an end record was seen alive."""

    owner: str
    task_id: int
    attempt: int
    time_s: float


@dataclass
class RunningAttempt:
    start_record: Record
    alive_at_s: float
    lock_id: str | None = None  # The device and inode of its task's lock, as in /proc/locks.


class Batch(Struct):
    sender: str
    sequence: int  # A repeated batch is ignored.
    records: list[Record]
    observations: list[AttemptObservation]
    complete_until_s: float = 0.0  # A reading of the collector's clock that preceded the batch's creation.


class Reply(Struct):
    clock_s: float
    is_finished: bool


class Forwarder:
    """`real_nodes` are those nodes of `evidence` whose probes hold locks."""

    def __init__(self, evidence: Evidence, real_nodes: list[str], collector_address: str) -> None:
        self._evidence, self._real_nodes = evidence, frozenset(real_nodes)
        self._collector_address = split_address(collector_address)
        self._clock_samples: deque[tuple[float, float]] = deque(maxlen=CLOCK_SAMPLE_COUNT)
        self._attempts: dict[Path, RunningAttempt] = {}  # By the path of the task's lock.
        self._observations: list[AttemptObservation] = []
        self._records_file = (evidence.directory / "records.jsonl").open("rb")
        self._partial_line = b""
        self._unsent_records: list[Record] = []
        self._batch = Batch(min(evidence.executions_by_node), 0, [], [])

    async def run(self) -> None:
        await asyncio.gather(self._maintain_stream(), self._observe_attempts())

    async def _maintain_stream(self) -> None:
        while True:
            try:
                reader, writer = await asyncio.open_connection(*self._collector_address)
                with contextlib.closing(writer):
                    await self._send_batches(reader, writer)
            except (OSError, asyncio.IncompleteReadError) as error:
                _logger.debug("no connection to the collector: %r", error)
            await asyncio.sleep(1.0)

    async def _send_batches(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        is_finished = False
        while True:
            line, sent_at_s = msgspec.json.encode(self._batch) + b"\n", read_clock_s()
            writer.write(line)
            reply = msgspec.json.decode(await reader.readuntil(), type=Reply)
            round_trip_s = read_clock_s() - sent_at_s
            self._clock_samples.append((round_trip_s, reply.clock_s - sent_at_s - round_trip_s / 2))
            if reply.is_finished and not is_finished:
                is_finished = True
                self._evidence.finish_probes()
            await asyncio.sleep(BATCH_INTERVAL_S)
            self._batch = self._create_batch(reply.clock_s)

    def _read_new_records(self) -> None:
        """Unlike `Evidence`, it keeps no record that is sent, so its memory does not grow."""
        lines, _, self._partial_line = (self._partial_line + self._records_file.read()).rpartition(b"\n")
        records = decode_records(lines)
        self._unsent_records += records
        for record in records:
            if record.task_id >= 0 and record.kind in ("start", "end") and record.node in self._real_nodes:
                path = self._evidence.directory / "tasks" / f"{record.owner}.{record.task_id}"
                if record.kind == "end":
                    self._attempts.pop(path, None)
                else:
                    self._end_observation(path)
                    self._attempts[path] = RunningAttempt(record, record.time_s)

    def _create_batch(self, complete_until_s: float) -> Batch:
        self._read_new_records()
        records, self._unsent_records = self._unsent_records, []
        observations, self._observations = self._observations, []
        _, offset_s = min(self._clock_samples)
        return Batch(
            self._batch.sender,
            self._batch.sequence + 1,
            [msgspec.structs.replace(record, time_s=record.time_s + offset_s) for record in records],
            [msgspec.structs.replace(each, time_s=each.time_s + offset_s) for each in observations],
            complete_until_s,
        )

    async def _observe_attempts(self) -> None:
        while True:
            await asyncio.sleep(BATCH_INTERVAL_S)
            await self._observe_locks()

    async def _observe_locks(self) -> None:
        """It continues while the machine is cut off, which is when attempts could overlap.

        An attempt and its descendants hold their task's lock. Testing it could make a new attempt fail to
        take it, so this reads the kernel's list.
        """
        now_s = read_clock_s()
        locks = await asyncio.to_thread(Path("/proc/locks").read_text)  # It takes seconds on a busy machine.
        locked_files = {line.split()[-3] for line in locks.splitlines()}
        self._read_new_records()
        for path, attempt in list(self._attempts.items()):
            if attempt.lock_id is None and path.exists():
                status = path.stat()
                attempt.lock_id = (
                    f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}:{status.st_ino}"
                )
            if attempt.lock_id in locked_files:
                attempt.alive_at_s = max(attempt.alive_at_s, now_s)
            elif now_s > attempt.alive_at_s + LOCK_TIMEOUT_S:
                self._end_observation(path)

    def _end_observation(self, path: Path) -> None:
        if attempt := self._attempts.pop(path, None):
            start = attempt.start_record
            self._observations.append(
                AttemptObservation(start.owner, start.task_id, start.attempt, attempt.alive_at_s)
            )


def run_collector(address: str, directory: Path) -> None:
    """Append what the forwarders send to the evidence in `directory`, until SIGTERM."""
    sequences: dict[str, int] = {}
    progress: dict[str, float] = {}
    encoder = msgspec.json.Encoder()

    async def receive_batches(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                line = await reader.readuntil()
                writer.write(encoder.encode(Reply(read_clock_s(), (directory / "finished").exists())) + b"\n")
                batch = msgspec.json.decode(line, type=Batch)
                if batch.sequence > sequences.get(batch.sender, -1):
                    sequences[batch.sender] = batch.sequence
                    for name, lines in (
                        ("records.jsonl", batch.records),
                        (OBSERVATIONS_FILE_NAME, batch.observations),
                    ):
                        if lines:
                            with open(directory / name, "ab") as file:
                                file.write(encoder.encode_lines(lines))
                    if batch.complete_until_s:  # A recorder only samples the clock.
                        progress[batch.sender] = batch.complete_until_s

    def write_progress() -> None:
        path = directory / f"{PROGRESS_FILE_NAME}.new"
        path.write_bytes(encoder.encode(progress))
        path.replace(directory / PROGRESS_FILE_NAME)

    async def serve_forwarders() -> None:
        (directory / OBSERVATIONS_FILE_NAME).touch()
        host, port = split_address(address)
        server = await asyncio.start_server(receive_batches, host, port, limit=MAX_BATCH_BYTES, backlog=4096)
        with contextlib.closing(server):
            while True:
                write_progress()
                await asyncio.sleep(BATCH_INTERVAL_S)

    run_daemon(serve_forwarders)


def decode_records(lines: bytes) -> list[Record]:
    """SIGKILL can end a probe's write at a page boundary. The next record then follows on the same line."""
    decoder = msgspec.json.Decoder(Record)
    try:
        return decoder.decode_lines(lines)
    except msgspec.DecodeError:
        return [decoder.decode(line[line.rfind(b'["') :]) for line in lines.splitlines()]


def wait_for_last_records(directory: Path) -> None:
    """Return when every forwarder has delivered the records that preceded this call."""
    called_at_s = read_clock_s()
    while True:
        progress = msgspec.json.decode((directory / PROGRESS_FILE_NAME).read_bytes(), type=dict[str, float])
        late_senders = [sender for sender, time_s in progress.items() if time_s < called_at_s]
        if progress and not late_senders:
            return
        if read_clock_s() > called_at_s + FORWARDER_TIMEOUT_S:
            _logger.warning("no last batch from %s within %s s", late_senders, FORWARDER_TIMEOUT_S)
            return
        time.sleep(BATCH_INTERVAL_S)


def check_remote_attempts(evidence: Evidence) -> Iterator[Violation]:
    """Find attempts of one task that overlapped on different machines, where the probes share no lock."""
    lines = (evidence.directory / OBSERVATIONS_FILE_NAME).read_bytes()
    observations = msgspec.json.Decoder(AttemptObservation).decode_lines(lines)
    seen_times_s = {(each.owner, each.task_id, each.attempt): each.time_s for each in observations}
    for attempts in evidence.group_attempts().values():
        for earlier, later in itertools.pairwise(attempts):
            key = (earlier.owner, earlier.task_id, earlier.attempt)
            alive_at_s = earlier.ended_at_s or seen_times_s.get(key, -math.inf)
            if earlier.node != later.node and alive_at_s > later.started_at_s + OVERLAP_TOLERANCE_S:
                yield Violation(
                    "concurrent_attempts", f"{earlier} had {alive_at_s=} after the start of {later}"
                )
