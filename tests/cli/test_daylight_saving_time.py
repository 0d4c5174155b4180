"""Local times that a change of the UTC offset skips or repeats."""

import datetime
import time

import pytest

from nodelease import InvalidInputError
from nodelease.cli.display import format_time
from nodelease.client.times import parse_time

BERLIN = "CET-1CEST,M3.5.0,M10.5.0/3"
NEW_YORK = "EST5EDT,M3.2.0,M11.1.0"
LORD_HOWE = "<+1030>-10:30<+11>-11,M10.1.0,M4.1.0"  # It shifts by 30 minutes.


@pytest.fixture
def set_zone(monkeypatch):
    with monkeypatch.context() as context:
        yield lambda zone: (context.setenv("TZ", zone), time.tzset())
    time.tzset()


@pytest.mark.parametrize(
    ("value", "expected_message"),
    [
        ("2028-03-26 02:30", "does not exist, because daylight saving time"),
        (datetime.datetime(2028, 3, 26, 2, 30), "does not exist, because daylight saving time"),
        ("2028-10-29 02:30", r"occurs twice.*'2028-10-29 02:30:00\+02:00' or '2028-10-29 02:30:00\+01:00'"),
    ],
)
def test_skipped_or_repeated_time_is_refused(set_zone, value, expected_message):
    set_zone(BERLIN)
    with pytest.raises(InvalidInputError, match=f"--start=.*{expected_message}"):
        parse_time("--start", value)


def test_offset_or_fold_selects_an_occurrence(set_zone):
    set_zone(BERLIN)
    for fold, offset in enumerate(("+02:00", "+01:00")):
        expected_time = parse_time("at", f"2028-10-29T0{fold}:30Z")
        assert parse_time("at", f"2028-10-29 02:30:00{offset}") == expected_time
        assert parse_time("at", datetime.datetime.fromtimestamp(expected_time)) == expected_time


@pytest.mark.parametrize(("zone", "repeated_count"), [(BERLIN, 8), (NEW_YORK, 8), (LORD_HOWE, 4)])
def test_every_printed_time_is_read_as_the_same_instant(set_zone, zone, repeated_count):
    set_zone(zone)
    start_time = int(parse_time("at", "2028-01-01T00:00Z"))
    texts = {
        unix_time: format_time(unix_time) for unix_time in range(start_time, start_time + 366 * 86400, 900)
    }
    assert [text for unix_time, text in texts.items() if parse_time("at", text) != unix_time] == []
    assert sum(len(text) > len("2028-01-01 00:00:00") for text in texts.values()) == repeated_count
