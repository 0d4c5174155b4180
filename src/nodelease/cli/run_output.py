"""The output and the progress of an urgent request or a job, while a command waits for it."""

import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol

import typer

from nodelease.cli.common import is_json_output, print_hint, print_result
from nodelease.cli.display import format_nodes, format_time
from nodelease.client.client import Client
from nodelease.client.runs import ENDED_STATES, has_ended
from nodelease.output_files import get_latest_started_restart
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.resources import (
    MAX_LOG_RANK_COUNT,
    OPEN_RANK_STATES,
    ErrorBody,
    Job,
    Run,
    UrgentRequest,
)

INTERRUPTED_EXIT_CODE = 130
INTERRUPTED_LOOKUP_TIMEOUT_S = 2.0
MAX_PARTIAL_LINE_BYTES = 2**20  # A longer line is split, so that output without newlines needs no memory.
IDLE_TIME_FACTOR = 3  # After reading the logs, a wait does not read them for this many times as long.
PROGRESS_INTERVAL_S = 10.0  # Between the counts of ended ranks.


class ChunkReader(Protocol):
    def __call__(self, id: str, offsets: Mapping[int, int], *, restart: int | None) -> dict[int, bytes]: ...


class OutputReader:
    """Reads the logs of all ranks of one run, each from where the previous call has stopped."""

    def __init__(
        self,
        read_chunks: ChunkReader,
        run_id: str,
        *,
        rank: int | None = None,
        restart: int | None = None,
        always_prefixes: bool = False,
        is_rank_ordered: bool = False,
    ) -> None:
        """`rank` and `restart` select one each. `is_rank_ordered` completes each rank before the next."""
        self._batch_size = 1 if is_rank_ordered else MAX_LOG_RANK_COUNT
        self._rank, self._selected_restart = rank, restart
        self._read_chunks, self._run_id, self._always_prefixes = read_chunks, run_id, always_prefixes
        self._restart: int | None = None
        self._ranks = range(0)
        self._offsets: dict[int, int] = defaultdict(int)
        self._partial_lines: dict[int, bytes] = {}

    def read_output(self, run: Run, *, is_final: bool) -> Iterator[bytes]:
        """Yield the new output. With several nodes it comes in whole lines, each after its rank."""
        has_prefix = self._always_prefixes or (self._rank is None and len(run.nodes) > 1 and not run.is_once)
        if (restart := self._selected_restart) is None:
            restart = get_latest_started_restart(run.restart_count, has_ranks=bool(run.ranks))
        while self._restart is not None and self._restart < restart:
            yield from self._read_logs(has_prefix=has_prefix, is_final=True)
            self._restart += 1
            self._offsets.clear()
        if self._restart is None:
            self._restart = restart
        self._ranks = range(len(run.nodes)) if self._rank is None else range(self._rank, self._rank + 1)
        yield from self._read_logs(has_prefix=has_prefix, is_final=is_final)

    def _read_logs(self, *, has_prefix: bool, is_final: bool) -> Iterator[bytes]:
        for start in range(0, len(self._ranks), self._batch_size):
            ranks = self._ranks[start : start + self._batch_size]
            # The ranks that have been read least come first, because a response is bounded.
            while chunks := self._read_chunks(
                self._run_id,
                {rank: self._offsets[rank] for rank in sorted(ranks, key=self._offsets.__getitem__)},
                restart=self._restart,
            ):
                for rank, chunk in chunks.items():
                    self._offsets[rank] += len(chunk)
                    yield self._prefix_lines(rank, chunk) if has_prefix else chunk
            for rank in ranks if is_final else ():
                if partial_line := self._partial_lines.pop(rank, b""):
                    yield b"%d: %b\n" % (rank, partial_line)

    def _prefix_lines(self, rank: int, chunk: bytes) -> bytes:
        *lines, remainder = (self._partial_lines.pop(rank, b"") + chunk).split(b"\n")
        if len(remainder) > MAX_PARTIAL_LINE_BYTES:
            lines.append(remainder)
        elif remainder:
            self._partial_lines[rank] = remainder
        return b"".join(b"%d: %b\n" % (rank, line) for line in lines)


class RunMonitor:
    """Prints a run's progress on standard error and, with `reader`, its output. With --json it is silent."""

    def __init__(self, reader: OutputReader | None) -> None:
        self._reader = None if is_json_output() else reader
        self._phase = self._detail = ""
        self._printed_at_s = time.monotonic()
        self._next_read_s = 0.0
        self._has_open_line = self._has_failed = False

    @property
    def has_printed_output(self) -> bool:
        return self._reader is not None and not self._has_failed

    def update(self, run: Run) -> None:
        is_final = has_ended(run)
        if run.nodes and (is_final or (not self._has_failed and time.monotonic() >= self._next_read_s)):
            self._print_output(run, is_final=is_final)
        phase, detail = _describe_progress(run)
        is_due = detail != self._detail and time.monotonic() >= self._printed_at_s + PROGRESS_INTERVAL_S
        if (phase != self._phase or is_due) and (text := "; ".join(filter(None, (phase, detail)))):
            print_hint(f"{run.id}: {text}")
            self._detail, self._printed_at_s = detail, time.monotonic()
        self._phase = phase

    def _print_output(self, run: Run, *, is_final: bool) -> None:
        if self._reader is None:
            return
        started_at_s = time.monotonic()
        try:
            for data in filter(None, self._reader.read_output(run, is_final=is_final)):
                sys.stdout.buffer.write(data)
                sys.stdout.buffer.flush()
                self._has_open_line, started_at_s = not data.endswith(b"\n"), time.monotonic()
            self._has_failed = False
        except NodeleaseError as error:  # The run's result does not depend on its logs.
            print_hint(f"{run.id}: cannot show the output: {error}")
            self._has_failed = True
        self._next_read_s = time.monotonic() + IDLE_TIME_FACTOR * (time.monotonic() - started_at_s)
        if is_final and self._has_open_line:
            print(flush=True)


def _describe_progress(run: Run) -> tuple[str, str]:
    """Return what is printed when it changes, and what is printed at most every `PROGRESS_INTERVAL_S`."""
    if run.state in ENDED_STATES:
        return "", ""
    if run.state == "running":
        ended_count = sum(rank.state not in OPEN_RANK_STATES for rank in run.ranks)
        detail = f"the command has ended on {ended_count} of {len(run.nodes)} nodes" if ended_count else ""
        if run.restart_count:
            return f"restart {run.restart_count} runs on {format_nodes(run.nodes)}", detail
        return (f"running on {format_nodes(run.nodes)}" if isinstance(run, Job) else ""), detail
    if run.restart_count:
        return f"waiting for nodes for restart {run.restart_count}, after {run.reason}", ""
    if isinstance(run, UrgentRequest):
        start = (
            f"starts at {format_time(run.submit_time + run.start_after_s)}"
            if run.start_after_s
            else "pending"
        )
        reclaimed_count = sum(run.reclaimed_node_counts.values())
        detail = f"{reclaimed_count} nodes are taken from pilots" if reclaimed_count else ""
        return f"{start}, with an answer by {format_time(run.deadline_time)}", detail
    planned_time = run.planned_start_time if isinstance(run, Job) else None
    return (
        run.state,
        f"the planned start is {format_time(planned_time)}" if planned_time else run.reason or "",
    )


@contextmanager
def report_interruption(
    config_path: Path | None, noun: str, run_id: str, get_run: Callable[[Client, str], Run]
) -> Iterator[None]:
    """After Ctrl-C, say what the run still holds. It goes on, because only the wait was interrupted."""
    try:
        yield
    except KeyboardInterrupt:
        remedy = f"`nodelease {noun} {'release' if noun == 'urgent' else 'cancel'} {run_id}` ends it"
        try:
            with Client(config_path, timeout_s=INTERRUPTED_LOOKUP_TIMEOUT_S) as client:
                run = get_run(client, run_id)
            message = f"{_describe_holdings(run)}; {remedy}"
            if run.state in ENDED_STATES:
                message = f"{run_id} has ended as {run.state}, and holds no nodes"
        except NotFoundError:
            message = f"{run_id} is not recorded; if it is still in transit, {remedy}"
        except (NodeleaseError, KeyboardInterrupt):
            message = f"{run_id} may still hold nodes; {remedy}"
        message = f"interrupted: {message}"
        print_result(
            ErrorBody("interrupted", message), lambda: print(f"\nnodelease: {message}", file=sys.stderr)
        )
        raise typer.Exit(INTERRUPTED_EXIT_CODE) from None


def _describe_holdings(run: Run) -> str:
    if run.state != "running":
        return f"{run.id} is still {run.state}, and will take {run.requested_node_count} nodes"
    names = [rank.node for rank in run.ranks if rank.state in OPEN_RANK_STATES] if run.ranks else run.nodes
    return (
        f"{run.id} still holds {len(names)} nodes ({format_nodes(names)}) until {format_time(run.end_time)}"
    )
