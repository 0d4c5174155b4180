"""The reader of the Standard Workload Format (SWF)."""

import gzip
import re
import zlib
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from nodelease.protocol.durations import MAX_DURATION_S
from nodelease.protocol.errors import InvalidInputError

FIELD_COUNT = 18
PARTIAL_EXECUTION_STATUSES = (2, 3, 4)  # Such a line repeats a part of a job that has its own line.
_GZIP_MAGIC = b"\x1f\x8b"
UNKNOWN = -1
_SIZE_HEADER = re.compile(r";+\s*(MaxNodes|MaxProcs)\s*[:=]\s*(.*)", re.IGNORECASE)
# The sizes of partitions may follow in parentheses, and a remark that starts with a word.
_SIZE_VALUE = re.compile(r"([1-9][0-9]{0,11})(\s*\(.*|\s+[a-z]{3}.*)?", re.IGNORECASE)
_NUMBER = re.compile(r"[0-9]{1,18}(\.[0-9]+)?|-1(\.0+)?")
_GROUPED_NUMBER = re.compile(r"[1-9][0-9]{0,2}\.[0-9]{3}")  # 3.600 is 3.6, or 3600 in many locales.


class TraceJob(NamedTuple):
    submit_time_s: float
    run_time_s: float
    requested_time_s: float | None
    processor_count: int

    @property
    def walltime_s(self) -> float:
        return self.requested_time_s or self.run_time_s


@dataclass(slots=True)
class Trace:
    jobs: list[TraceJob] = field(default_factory=list)  # By submit time; the first is at 0.
    skipped_line_counts: Counter[str] = field(default_factory=Counter)  # By cause.
    node_count: int | None = None  # From the header, as is the next.
    processor_count: int | None = None


def read_trace(path: Path) -> Trace:
    """Read a plain or gzip file. Failed and cancelled jobs are kept if they ran, since they held nodes."""
    parser = _Parser()
    trace = parser.trace
    try:
        content = path.read_bytes()
        if content.startswith(_GZIP_MAGIC):
            content = gzip.decompress(content)
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(f"trace {path}: {error}") from None
    # Only comments can hold other characters than ASCII.
    for line_number, line in enumerate(content.decode("utf-8-sig", "replace").splitlines(), 1):
        try:
            parser.parse_line(line.strip(), line_number)
        except ValueError as error:
            raise InvalidInputError(f"trace {path}, line {line_number}: {error}") from None
    if parser.ambiguous_field and not parser.has_decimal_points:
        raise InvalidInputError(
            f"trace {path}, {parser.ambiguous_field} may have a thousands separator; write whole seconds"
        )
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


class _Parser:
    def __init__(self) -> None:
        self.trace = Trace()
        self.ambiguous_field = ""  # The first time that `_GROUPED_NUMBER` matches.
        self.has_decimal_points = False  # Another time has a point that is no thousands separator.

    def parse_line(self, line: str, line_number: int) -> None:
        if header := _SIZE_HEADER.match(line):
            self._parse_size_header(header[1], header[2])
        if not (fields := line.partition(";")[0].split()):
            return
        if len(fields) != FIELD_COUNT:
            raise ValueError(
                f"expected {FIELD_COUNT} numbers separated by white space, or a ';' comment, in UTF-8; "
                f"found {len(fields)} fields in {line[:60]!r}"
            )
        submit_time_s, run_time_s, requested_time_s = (
            self._parse_time(fields, n, line_number) for n in (2, 4, 9)
        )
        allocated_count, requested_count, status = (_parse_integer(fields, number) for number in (5, 8, 11))
        processor_count = allocated_count if allocated_count > 0 else requested_count
        for is_skipped, cause in (
            (status in PARTIAL_EXECUTION_STATUSES, "a partial execution"),
            (submit_time_s == UNKNOWN, "no submit time"),
            (run_time_s <= 0, "no run time"),
            (processor_count <= 0, "no processors"),
        ):
            if is_skipped:
                self.trace.skipped_line_counts[cause] += 1
                return
        if run_time_s > MAX_DURATION_S:
            raise ValueError(f"field 4={fields[3]!r} is a run time above {MAX_DURATION_S:.0f} s")
        # Logs write "unlimited" as a very large number.
        time_limit_s = requested_time_s if 0 < requested_time_s <= MAX_DURATION_S else None
        self.trace.jobs.append(TraceJob(submit_time_s, run_time_s, time_limit_s, processor_count))

    def _parse_size_header(self, name: str, text: str) -> None:
        if text in ("", str(UNKNOWN)):
            return
        if not (match := _SIZE_VALUE.fullmatch(text)):
            raise ValueError(f"{name}={text[:60]!r} is not a positive integer without separators")
        attribute = "node_count" if name.lower() == "maxnodes" else "processor_count"
        if (previous := getattr(self.trace, attribute)) not in (None, int(match[1])):
            raise ValueError(f"{name}={match[1]} conflicts with an earlier {name}={previous}")
        setattr(self.trace, attribute, int(match[1]))

    def _parse_time(self, fields: list[str], number: int, line_number: int) -> float:
        value, text = _parse_number(fields, number), fields[number - 1]
        if _GROUPED_NUMBER.fullmatch(text):
            self.ambiguous_field = self.ambiguous_field or f"line {line_number}: field {number}={text!r}"
        elif "." in text:
            self.has_decimal_points = True
        return value


def _parse_integer(fields: list[str], number: int) -> int:
    value, text = _parse_number(fields, number), fields[number - 1]
    if not value.is_integer() or _GROUPED_NUMBER.fullmatch(text):
        raise ValueError(f"field {number}={text[:60]!r} is not an integer without separators")
    return int(value)


def _parse_number(fields: list[str], number: int) -> float:
    """An exponent is an error, because a spreadsheet that writes 1.64E+09 has dropped digits."""
    if not _NUMBER.fullmatch(text := fields[number - 1]):
        raise ValueError(
            f"field {number}={text[:60]!r} is not a number without a sign, an exponent or separators; "
            f"unknown is written {UNKNOWN}"
        )
    return float(text)
