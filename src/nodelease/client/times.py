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
    if isinstance(value, datetime.datetime):  # Its `fold` selects an occurrence, as in `datetime.now()`.
        return _convert_datetime(parameter, value, has_fold=True)
    if not isinstance(value, str):
        return value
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
            return _convert_datetime(parameter, datetime.datetime.fromisoformat(text), has_fold=False)
    raise InvalidInputError(
        f"{parameter}={value!r} is not a time; write '2027-01-08 14:30', 2027-01-08T14:30Z, 14:30, "
        "'10m ago' or a Unix time"
    )


def _convert_datetime(parameter: str, value: datetime.datetime, *, has_fold: bool) -> float:
    # By PEP 495, the two ascend if `value` is repeated, and descend if it is skipped.
    first_time, second_time = (value.replace(fold=fold).timestamp() for fold in (0, 1))
    if first_time > second_time:
        raise InvalidInputError(
            f"{parameter}='{value}' does not exist, because daylight saving time skips it; write another time"
        )
    if first_time < second_time and not has_fold:
        first, second = (value.replace(fold=fold).astimezone() for fold in (0, 1))
        raise InvalidInputError(
            f"{parameter}='{value}' occurs twice, because daylight saving time ends; "
            f"write '{first}' or '{second}'"
        )
    return value.timestamp()
