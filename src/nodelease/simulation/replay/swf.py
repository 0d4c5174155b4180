"""The reader of the Standard Workload Format (SWF)."""

import gzip
import math
import re
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from nodelease.protocol.durations import MAX_DURATION_S
from nodelease.protocol.errors import InvalidInputError

FIELD_COUNT = 18
PARTIAL_EXECUTION_STATUSES = (2, 3, 4)  # Such a line repeats a part of a job that has its own line.
_GZIP_MAGIC = b"\x1f\x8b"
_SIZE_HEADER = re.compile(r";+\s*(MaxNodes|MaxProcs)\s*:\s*([1-9]\d{0,11})\b", re.IGNORECASE)


class TraceJob(NamedTuple):
    submit_time_s: float
    run_time_s: float
    requested_time_s: float
    processor_count: int


@dataclass(slots=True)
class Trace:
    jobs: list[TraceJob] = field(default_factory=list)  # By submit time; the first is at 0.
    skipped_line_count: int = 0
    node_count: int | None = None  # From the header, as is the next.
    processor_count: int | None = None


def read_trace(path: Path) -> Trace:
    """Read a plain or gzip file. Failed and cancelled jobs are kept if they ran, since they held nodes."""
    trace = Trace()
    try:
        content = path.read_bytes()
        if content.startswith(_GZIP_MAGIC):
            content = gzip.decompress(content)
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(f"trace {path}: {error}") from None
    # Only comments can hold other characters than ASCII.
    for line_number, line in enumerate(content.decode("utf-8-sig", "replace").splitlines(), 1):
        try:
            _parse_line(trace, line.strip())
        except ValueError as error:
            raise InvalidInputError(f"trace {path}, line {line_number}: {error}") from None
    if not trace.jobs:
        raise InvalidInputError(
            f"trace {path} has no job with a submit time (field 2), a run time (4) and processors (5 or 8)"
        )
    trace.jobs.sort(key=lambda job: job.submit_time_s)
    first_time_s = trace.jobs[0].submit_time_s
    trace.jobs = [job._replace(submit_time_s=job.submit_time_s - first_time_s) for job in trace.jobs]
    if (span_s := trace.jobs[-1].submit_time_s) > MAX_DURATION_S:
        raise InvalidInputError(
            f"trace {path}: the submit times (field 2) span {span_s:.0f} s; the limit is {MAX_DURATION_S:.0f}"
        )
    return trace


def _parse_line(trace: Trace, line: str) -> None:
    if header := _SIZE_HEADER.match(line):
        if header[1].lower() == "maxnodes":
            trace.node_count = int(header[2])
        else:
            trace.processor_count = int(header[2])
    if not (fields := line.partition(";")[0].split()):
        return
    if len(fields) != FIELD_COUNT:
        raise ValueError(
            f"expected {FIELD_COUNT} numbers separated by white space, or a ';' comment, in UTF-8; "
            f"found {len(fields)} fields in {line[:60]!r}"
        )
    submit_time_s, run_time_s, allocated_count, requested_count, requested_time_s, status = (
        _parse_field(fields, number) for number in (2, 4, 5, 8, 9, 11)
    )
    processor_count = math.ceil(allocated_count if allocated_count > 0 else requested_count)
    if submit_time_s < 0 or run_time_s <= 0 or processor_count <= 0 or status in PARTIAL_EXECUTION_STATUSES:
        trace.skipped_line_count += 1
        return
    if run_time_s > MAX_DURATION_S:
        raise ValueError(f"field 4={fields[3]!r} is a run time above {MAX_DURATION_S:.0f} s")
    requested_time_s = min(requested_time_s, MAX_DURATION_S) if requested_time_s > 0 else run_time_s
    trace.jobs.append(TraceJob(submit_time_s, run_time_s, requested_time_s, processor_count))


def _parse_field(fields: list[str], number: int) -> float:
    try:
        value = float(fields[number - 1])
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise ValueError(f"field {number}={fields[number - 1][:60]!r} is not a number; unknown is written -1")
    return value
