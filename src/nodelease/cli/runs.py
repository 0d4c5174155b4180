"""What `nodelease urgent` and `nodelease job` share."""

import shlex
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Annotated

import typer

from nodelease.cli.common import print_fields, print_hint, print_result, print_table
from nodelease.cli.connection import create_duration_option
from nodelease.cli.display import (
    FOLLOW_INTERVAL_S,
    format_duration,
    format_nodes,
    format_time,
    print_chunks,
    read_chunks,
)
from nodelease.client.runs import ENDED_STATES
from nodelease.protocol.errors import InvalidInputError, RefusedError
from nodelease.protocol.resources import Job, Run

IdArgument = Annotated[str, typer.Argument(metavar="ID")]
IdOption = Annotated[
    str | None, typer.Option("--id", help="Sending this id again starts nothing new. Default: a random one.")
]
WalltimeOption = Annotated[str, create_duration_option("The command is killed this long after its start.")]
RankOption = Annotated[
    int | None, typer.Option(min=0, metavar="N", help="The rank whose output is printed. Default: 0.")
]
AllRanksOption = Annotated[bool, typer.Option("--all", help="Print every rank's lines, after its number.")]


def print_runs(runs: Iterable[Run]) -> None:
    print_table(
        ("ID", "USER", "STATE", "NODES", "SUBMITTED", "END", "COMMAND"),
        (
            (
                run.id,
                run.user,
                run.state,
                len(run.nodes) or run.requested_node_count,
                format_time(run.submit_time),
                format_time(run.end_time),
                shlex.join(run.argv)[:60],
            )
            for run in runs
        ),
    )


def print_run_details(run: Run, extra_fields: dict[str, object]) -> None:
    print_fields(
        {
            "id": run.id,
            "user": run.user,
            "state": run.state,
            "reason": run.reason,
            "command": shlex.join(run.argv),
            "requested nodes": run.requested_node_count,
            "nodes": format_nodes(run.nodes),
            "walltime": format_duration(run.walltime_s),
            "submitted": format_time(run.submit_time),
            "start": format_time(run.start_time),
            "end": format_time(run.end_time),
            **extra_fields,
            "ranks": _describe_ranks(run),
        }
    )


def print_run_state(run: Run) -> None:
    def print_text() -> None:
        is_repeated = run.state == "failed" and len(run.ranks) == 1 and not run.ranks[0].output_error
        details = "; ".join(filter(None, (run.reason, "" if is_repeated else _describe_ranks(run))))
        print(f"{run.id}: {run.state}" + (f" ({details})" if details else ""))

    print_result(run, print_text)


def print_run_logs(
    get_run: Callable[[], Run],
    read_chunk: Callable[[int, int], bytes],
    rank: int | None,
    *,
    all_ranks: bool,
    follow: bool,
) -> None:
    """`read_chunk` takes a rank and an offset."""
    if all_ranks and rank is not None:
        raise InvalidInputError(f"--rank={rank} and --all exclude each other; remove one")
    while follow and get_run().state in ("queued", "starting"):  # It has no ranks yet.
        time.sleep(FOLLOW_INTERVAL_S)

    def is_finished() -> bool:
        return not follow or get_run().state in ENDED_STATES

    if all_ranks:
        print_chunks(_read_all_ranks(len(get_run().nodes), read_chunk, is_finished))
    else:
        print_chunks(read_chunks(partial(read_chunk, rank or 0), is_finished))


def _read_all_ranks(
    rank_count: int, read_chunk: Callable[[int, int], bytes], is_finished: Callable[[], bool]
) -> Iterator[bytes]:
    """Yield whole lines, each after its rank."""
    offsets, partial_lines = [0] * rank_count, [bytearray() for _ in range(rank_count)]
    while True:
        was_finished = is_finished()  # Before the reads, so that the last bytes are not missed.
        for rank, partial_line in enumerate(partial_lines):
            while chunk := read_chunk(rank, offsets[rank]):
                offsets[rank] += len(chunk)
                *lines, remainder = chunk.split(b"\n")
                if lines:
                    lines[0] = bytes(partial_line) + lines[0]
                    partial_line.clear()
                    yield b"".join(b"%d: %b\n" % (rank, line) for line in lines)
                partial_line += remainder
            if was_finished and partial_line:
                yield b"%d: %b\n" % (rank, bytes(partial_line))
        if was_finished:
            return
        time.sleep(FOLLOW_INTERVAL_S)


def report_ended_run(run: Run) -> None:
    print_run_state(run)
    if run.state == "failed" and run.ranks:
        noun = "job" if isinstance(run, Job) else "urgent"
        print_hint(f"`nodelease {noun} logs {run.id} --all` shows the output")
    if run.state != "succeeded":
        raise typer.Exit(RefusedError.exit_code if run.state == "refused" else 1)


def _describe_ranks(run: Run) -> str:
    nodes_by_outcome = defaultdict(list)
    for rank in run.ranks:
        outcome = f"exit code {rank.exit_code}" if rank.state == "exited" else rank.state
        if rank.output_error:
            outcome += f" with incomplete output ({rank.output_error})"
        nodes_by_outcome[outcome].append(rank.node)
    return ", ".join(f"{outcome} on {format_nodes(nodes)}" for outcome, nodes in nodes_by_outcome.items())
