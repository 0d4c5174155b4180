"""Values as people read them, progress bars, and the output of commands."""

import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

from nodelease.cli.common import create_console, is_json_output, print_result
from nodelease.protocol.resources import UrgentRequest

FOLLOW_INTERVAL_S = 0.5
_DAY_S = 86_400


def format_time(unix_time: float | None) -> str | None:
    """Return the local time in a form that the options accept. One that occurs twice has its UTC offset."""
    if unix_time is None:
        return None
    local = time.localtime(unix_time)
    shifts_s = {local.tm_gmtoff - time.localtime(unix_time + days * _DAY_S).tm_gmtoff for days in (-1, 1)}
    is_repeated = any(time.localtime(unix_time + shift_s)[:6] == local[:6] for shift_s in shifts_s - {0})
    return time.strftime("%Y-%m-%d %H:%M:%S%z" if is_repeated else "%Y-%m-%d %H:%M:%S", local)


def format_duration(duration_s: float | None) -> str | None:
    """Return a duration in a form that the options accept."""
    if duration_s is None:
        return None
    if duration_s < 60:
        return f"{round(duration_s, 3):g}s"
    minutes, seconds = divmod(round(duration_s), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    counts = {"d": days, "h": hours, "m": minutes, "s": seconds}
    return "".join(f"{count}{unit}" for unit, count in counts.items() if count)


def format_counts(counts: Mapping[Any, int]) -> str:
    return ", ".join(f"{count} {state}" for state, count in counts.items() if count)


def format_assignments(assignments: Mapping[str, object]) -> str:
    return ", ".join(f"{key}={value}" for key, value in assignments.items())


def format_loss(request: UrgentRequest) -> str:
    """Return what the victims have measured, never the estimate."""
    slot_s = sum(request.lost_slot_s.values())
    return format_work(slot_s, "{:.1f} slot-seconds", is_complete=request.is_loss_complete)


def format_work(measured_amount: float, template: str, *, is_complete: bool) -> str:
    text = template.format(measured_amount)
    return text if is_complete else f"at least {text}" if measured_amount else "not measured"


def format_nodes(names: Sequence[str]) -> str:
    if len(names) <= 1:
        return "".join(names)
    from nodelease.protocol.host_lists import format_host_list  # Imports ClusterShell, which costs 30 ms.

    return format_host_list(names)


@contextmanager
def show_progress() -> Iterator[Callable[[str, int, int], None]]:
    """Yield `update(description, completed, total)`, which draws a bar if standard error is a terminal."""
    if is_json_output() or not sys.stderr.isatty():
        yield lambda description, completed, total: None
        return
    from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

    columns = (BarColumn(), MofNCompleteColumn(), TimeElapsedColumn(), TextColumn("{task.description}"))
    with Progress(*columns, console=create_console(is_stderr=True), transient=True) as progress:
        bar = progress.add_task("", total=None)
        yield lambda description, completed, total: progress.update(
            bar, description=description, completed=completed, total=total
        )


def read_chunks(read_chunk: Callable[[int], bytes], is_finished: Callable[[], bool]) -> Iterator[bytes]:
    """Yield `read_chunk(offset)` until it is empty and the writer has finished."""
    offset = 0
    while True:
        was_finished = is_finished()  # Before the read, so that the last bytes are not missed.
        while chunk := read_chunk(offset):
            offset += len(chunk)
            yield chunk
        if was_finished:
            return
        time.sleep(FOLLOW_INTERVAL_S)


def print_chunks(chunks: Iterator[bytes]) -> None:
    if is_json_output():
        print_result({"output": b"".join(chunks).decode(errors="replace")}, "")
        return
    for chunk in chunks:
        sys.stdout.buffer.write(chunk)
        sys.stdout.buffer.flush()
