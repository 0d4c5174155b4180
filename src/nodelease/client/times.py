"""Points in time as users type them."""

import contextlib
import datetime
import re
import time

from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError

TimeLike = float | str | datetime.datetime


def parse_time(parameter: str, value: TimeLike | None) -> float | None:
    """Return the Unix time of `2027-01-08 14:30`, `14:30`, `10m ago` or a Unix time. No zone means local."""
    if not isinstance(value, str):
        return value.timestamp() if isinstance(value, datetime.datetime) else value
    text = value.strip().upper()
    if text == "NOW":
        return time.time()
    if text.endswith("AGO"):
        return time.time() - parse_duration(parameter, value.strip()[:-3].strip())
    if re.fullmatch(r"\d{9,11}(\.\d*)?", text):
        return float(text)
    if re.match(r"\d\d?:", text):
        text = f"{datetime.date.today()} {'0' if text[1] == ':' else ''}{text}"
    with contextlib.suppress(ValueError, OverflowError):
        return datetime.datetime.fromisoformat(text).timestamp()
    raise InvalidInputError(
        f"{parameter}={value!r} is not a time; write '2027-01-08 14:30', 2027-01-08T14:30Z, 14:30, "
        "'10m ago' or a Unix time"
    )
