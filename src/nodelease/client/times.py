"""Points in time as users type them."""

import contextlib
import datetime
import re
import time

from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError

TimeLike = float | str | datetime.datetime

# `fromisoformat` also takes 14.30 for 14:00:00.3, and the end of the period 08:00-12:00 for a UTC offset.
_ISO_PATTERN = re.compile(
    r"""
    \d{4}-?\d\d-?\d\d
    ( (?![ _]\d\d:?\d\d\ *-) [T _] \d\d
      ( :?\d\d (:?\d\d([.,]\d+)?)? (\ ?[+-](0\d|1[0-4])(:?[0-5]\d)?)? )? \ ?Z?
    )?
    """,
    re.VERBOSE,
)
_DATE_AND_HOUR_PATTERN = re.compile(r"20\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])([01]\d|2[0-4])")


def parse_time(parameter: str, value: TimeLike | None) -> float | None:
    """Return the Unix time of `2027-01-08 14:30`, `14:30`, `10m ago` or a Unix time. No zone means local."""
    if not isinstance(value, str):
        return value.timestamp() if isinstance(value, datetime.datetime) else value
    text = value.strip().upper()
    if text == "NOW":
        return time.time()
    if text.endswith("AGO"):
        return time.time() - parse_duration(parameter, value.strip()[:-3].strip())
    if _DATE_AND_HOUR_PATTERN.fullmatch(text):
        raise InvalidInputError(
            f"{parameter}={value!r} is ambiguous; write {text[:8]}T{text[8:]} for a date and an hour, or "
            f"{text}.0 for a Unix time"
        )
    if re.fullmatch(r"\d{9,10}(\.\d*)?", text):
        return float(text)
    if re.match(r"\d\d?:", text):
        text = f"{datetime.date.today()} {'0' if text[1] == ':' else ''}{text}"
    if _ISO_PATTERN.fullmatch(text):
        with contextlib.suppress(ValueError, OverflowError):
            return datetime.datetime.fromisoformat(text).timestamp()
    raise InvalidInputError(
        f"{parameter}={value!r} is not a time; write '2027-01-08 14:30', 2027-01-08T14:30Z, 14:30, "
        "'10m ago' or a Unix time"
    )
