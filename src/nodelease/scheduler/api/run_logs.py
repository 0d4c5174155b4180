"""The endpoints that read the output of urgent requests and jobs."""

import asyncio
from pathlib import Path
from typing import NamedTuple

from nodelease.api.endpoints import Index
from nodelease.output_files import format_loss_notice, read_output_file
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.resources import OPEN_RANK_STATES, LogChunk, LogOffsets
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.entities import Run
from nodelease.scheduler.owners.runs import get_output_path

MAX_LOG_CHUNK_BYTES = 2**20  # Of one response.
MIN_RANK_CHUNK_BYTES = 2**14


class _LogFile(NamedTuple):
    path: Path
    notice: bytes  # Follows its content.
    must_exist: bool

    def read_chunk(self, offset: int, max_bytes: int) -> bytes:
        try:
            return read_output_file(self.path, offset, max_bytes, self.notice)
        except OSError as error:
            if isinstance(error, FileNotFoundError | NotADirectoryError) and not self.must_exist:
                return self.notice[offset:]
            raise NodeleaseError(f"cannot read the output file {self.path}: {error.strerror}") from None


def _locate_log(call: Call, run: Run, rank: int, restart: int | None) -> _LogFile:
    record = run.record
    if rank >= len(record.nodes):
        raise NotFoundError(f"$rank does not exist: {run.owner} has {len(record.nodes)} ranks", rank=rank)
    if restart is not None and restart > record.restart_count:
        raise NotFoundError(
            f"$restart does not exist: {run.owner} has {record.restart_count} restarts", restart=restart
        )
    path = Path(get_output_path(call.scheduler.ledger, run, rank, restart))
    # The file of an open rank can still grow, which would move the notice.
    if (
        run.transfer
        or restart not in (None, record.restart_count)
        or record.rank_states[rank] in OPEN_RANK_STATES
    ):
        return _LogFile(path, b"", must_exist=False)
    notice = format_loss_notice(record.output_errors.get(rank, ""))
    return _LogFile(path, notice, must_exist=record.rank_states[rank] == "exited" and not notice)


async def read_run_log(call: Call, rank: Index = 0, offset: Index = 0, restart: Index | None = None) -> bytes:
    log_file = _locate_log(call, call.get_run(), rank, restart)
    return await asyncio.to_thread(log_file.read_chunk, offset, MAX_LOG_CHUNK_BYTES)


async def read_run_logs(call: Call, body: LogOffsets) -> list[LogChunk]:
    run = call.get_run()
    log_files = [_locate_log(call, run, rank, body.restart) for rank, _ in body.offsets]
    rank_bytes = max(MIN_RANK_CHUNK_BYTES, MAX_LOG_CHUNK_BYTES // max(1, len(log_files)))

    def read_chunks() -> list[LogChunk]:
        chunks, remaining_bytes = [], MAX_LOG_CHUNK_BYTES
        for (rank, offset), log_file in zip(body.offsets, log_files, strict=True):
            if remaining_bytes > 0 and (data := log_file.read_chunk(offset, rank_bytes)):
                chunks.append(LogChunk(rank, data))
                remaining_bytes -= len(data)
        return chunks

    return await asyncio.to_thread(read_chunks)
