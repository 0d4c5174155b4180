"""Durations as users type them."""

import re

from nodelease.protocol.errors import InvalidInputError

_NUMBER = r"(?:\d+(?:\.\d*)?|\.\d+)"
_UNIT_SECONDS = {
    **dict.fromkeys(("ms", "msec"), 0.001),
    **dict.fromkeys(("s", "sec", "secs", "second", "seconds"), 1.0),
    **dict.fromkeys(("m", "min", "mins", "minute", "minutes"), 60.0),
    **dict.fromkeys(("h", "hr", "hrs", "hour", "hours"), 3600.0),
    **dict.fromkeys(("d", "day", "days"), 86400.0),
}
_TERM = rf"({_NUMBER})\s*({'|'.join(sorted(_UNIT_SECONDS, key=len, reverse=True))})\s*"
_CLOCK_FORMAT = r"(?:(\d+)-)?(\d+):([0-5]?\d):([0-5]?\d)"
MAX_DURATION_S = 10 * 366 * 86400.0


def parse_duration(parameter: str, value: str | float) -> float:
    """Return the seconds in `90`, `90s`, `2m`, `1h30m`, `01:30:00` or `2-00:00:00`."""
    text = str(value).strip().lower()
    if not isinstance(value, str):
        duration_s = float(value)
    elif re.fullmatch(_NUMBER, text):
        duration_s = float(text)
    elif clock_match := re.fullmatch(_CLOCK_FORMAT, text):
        days, hours, minutes, seconds = (float(group or 0) for group in clock_match.groups())
        duration_s = ((days * 24 + hours) * 60 + minutes) * 60 + seconds
    elif re.fullmatch(rf"(?:{_TERM})+", text):
        duration_s = sum(float(number) * _UNIT_SECONDS[unit] for number, unit in re.findall(_TERM, text))
    elif re.fullmatch(r"\d+:\d+", text):
        raise InvalidInputError(
            f"{parameter}={value!r} is ambiguous (HH:MM or MM:SS); write HH:MM:SS, or units such as 1h30m"
        )
    else:
        raise InvalidInputError(
            f"{parameter}={value!r} is not a duration; write 90, 90s, 2m, 1h30m or 01:30:00"
        )
    if not 0 <= duration_s <= MAX_DURATION_S:
        raise InvalidInputError(f"{parameter}={value!r} is not between 0 and {MAX_DURATION_S:.0f} seconds")
    return duration_s
