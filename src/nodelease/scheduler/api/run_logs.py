"""The endpoints that read the output of urgent requests and jobs."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from nodelease.api.endpoints import Index
from nodelease.config import SiteConfig
from nodelease.directory_markers import require_mounted_directory
from nodelease.output_files import (
    RUN_LOG_PATTERN,
    format_loss_notice,
    get_latest_started_restart,
    read_output_file,
)
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.resources import OPEN_RANK_STATES, LogChunk, LogOffsets
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.runs import get_output_path

MAX_LOG_CHUNK_BYTES = 2**20  # Of one response.
MIN_RANK_CHUNK_BYTES = 2**14
READ_TIMEOUT_S = 5.0

ValueT = TypeVar("ValueT")


class _LogFile(NamedTuple):
    path: Path
    notice: bytes  # Follows its content.
    must_exist: bool
    # If not empty, a missing file is this error unless its directory has another log of the run.
    deletion_error: str = ""

    def read_chunk(self, config: SiteConfig, offset: int, max_bytes: int) -> bytes:
        try:
            return read_output_file(self.path, offset, max_bytes, self.notice)
        except OSError as error:
            cause = error.strerror
            if isinstance(error, FileNotFoundError | NotADirectoryError):
                self._require_mount(config)
                if self.deletion_error and self._lacks_all_logs():
                    cause = self.deletion_error
                elif not self.must_exist:
                    return self.notice[offset:]
                else:
                    cause = "it was deleted, or its node has not copied it yet"
            raise NodeleaseError(f"cannot read the output file {self.path}: {cause}") from None

    def _lacks_all_logs(self) -> bool:
        try:
            with os.scandir(self.path.parent) as entries:
                return not any(RUN_LOG_PATTERN.fullmatch(entry.name) for entry in entries)
        except OSError as error:  # An account other than root may be unable to list the user's directory.
            return isinstance(error, FileNotFoundError | NotADirectoryError)

    def _require_mount(self, config: SiteConfig) -> None:
        try:
            require_mounted_directory(Path(config.output_directory))
        except OSError as error:
            raise NodeleaseError(f"cannot read the output file {self.path}: {error}") from None


def _locate_log(call: Call, run: Run, rank: int, restart: int | None) -> _LogFile:
    record = run.record
    if record.spec.array is not None:
        raise NotFoundError(
            f"{run.owner} is an array; each of its jobs {record.spec.id}_INDEX has its own logs"
        )
    if restart is None:
        restart = get_latest_started_restart(record.restart_count, has_ranks=bool(record.rank_states))
    is_former = restart != record.restart_count  # It may have had more nodes.
    if rank >= ((record.urgent or record).spec.nodes if is_former else len(record.nodes)):
        raise NotFoundError(f"$rank does not exist: {run.owner} has {len(record.nodes)} ranks", rank=rank)
    if restart > record.restart_count:
        raise NotFoundError(
            f"$restart does not exist: {run.owner} has {record.restart_count} restarts", restart=restart
        )
    ledger = call.scheduler.ledger
    path = Path(get_output_path(ledger, run, rank, restart))
    if is_former:
        return _LogFile(path, b"", False, _explain_missing_logs(ledger, run, may_lack_file=False))
    # The file of an open rank can still grow, which would move the notice.
    if not record.rank_states or (state := record.rank_states[rank]) in OPEN_RANK_STATES:
        return _LogFile(path, b"", must_exist=False)
    if record.nodes[rank] in run.syncing_ranks:
        return _LogFile(path, b"", must_exist=False)
    notice = format_loss_notice(record.output_errors.get(rank, ""))
    if state == "not_started":
        return _LogFile(path, notice, must_exist=False)
    size_bytes = record.log_sizes_bytes.get(rank)  # Unknown for a lost rank, or from an agent of 0.5.0.
    may_lack_file = bool(notice) or size_bytes == 0 or (size_bytes is None and state in ("timed_out", "lost"))
    must_exist = not may_lack_file and (size_bytes is not None or state == "exited")
    return _LogFile(path, notice, must_exist, _explain_missing_logs(ledger, run, may_lack_file=may_lack_file))


def _explain_missing_logs(ledger: Ledger, run: Run, *, may_lack_file: bool) -> str:
    """Return "" if a log of `run` may still appear, or if it `may_lack_file` and has not expired."""
    if run.owner in ledger.open_runs or run.stopping_ranks or run.syncing_ranks:
        return ""
    retention_s = ledger.policy.run_log_retention_s
    if 0 < retention_s <= ledger.now_s - (run.record.end_time_s or 0.0):
        return f"the logs of {run.owner} have expired after run_log_retention_s={retention_s:g}"
    return "" if may_lack_file else f"{run.owner} has no logs; they were deleted, or no node has written one"


async def _read_in_thread(call: Call, read: Callable[[], ValueT]) -> ValueT:
    try:
        return await call.replica.log_reads.run_call(read, READ_TIMEOUT_S)
    except TimeoutError:
        output_directory = call.replica.config.output_directory
        raise NodeleaseError(f"{output_directory=} has not answered in {READ_TIMEOUT_S:g} s") from None


async def read_run_log(call: Call, rank: Index = 0, offset: Index = 0, restart: Index | None = None) -> bytes:
    log_file = _locate_log(call, call.get_run(), rank, restart)
    config = call.replica.config
    return await _read_in_thread(call, lambda: log_file.read_chunk(config, offset, MAX_LOG_CHUNK_BYTES))


async def read_run_logs(call: Call, body: LogOffsets) -> list[LogChunk]:
    run = call.get_run()
    log_files = [_locate_log(call, run, rank, body.restart) for rank, _ in body.offsets]
    rank_bytes = max(MIN_RANK_CHUNK_BYTES, MAX_LOG_CHUNK_BYTES // max(1, len(log_files)))

    def read_chunks() -> list[LogChunk]:
        chunks, remaining_bytes = [], MAX_LOG_CHUNK_BYTES
        for (rank, offset), log_file in zip(body.offsets, log_files, strict=True):
            if remaining_bytes > 0 and (data := log_file.read_chunk(call.replica.config, offset, rank_bytes)):
                chunks.append(LogChunk(rank, data))
                remaining_bytes -= len(data)
        return chunks

    return await _read_in_thread(call, read_chunks)
