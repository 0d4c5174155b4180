import datetime

import pytest

from nodelease import InvalidInputError, TaskSpec
from nodelease.cli.task_submit import _parse_dependencies
from nodelease.client.specs import parse_ranges
from nodelease.client.task_file import read_task_file
from nodelease.client.task_template import expand_rows
from nodelease.client.times import parse_time


@pytest.mark.parametrize("text", ["1-1,500", "1,500", "12,345", "1-2,500:2", "1,100-200,500", "1 - 1,500"])
def test_range_with_a_possible_thousands_separator_is_refused(text):
    with pytest.raises(InvalidInputError, match="thousands separator"):
        parse_ranges("array", text)


@pytest.mark.parametrize("text", ["100,200", "1, 500", "1-10, 500", "100-199,300-399", "1,5", "1,1500"])
def test_unambiguous_list_is_accepted(text):
    assert len(parse_ranges("array", text)) == 2


@pytest.mark.parametrize(
    "text",
    [
        *("2028-03-02 14.30", "2028-03-02 14,30", "2028-03-02 14:30.5", "2028-03-02T14-10", "08:00-12:00"),
        *("2028-03-02 08:00-12:00", "2028-03-02T08:00-16:00", "2028-03-02-14:30", "2028030208"),
    ],
)
def test_ambiguous_time_is_refused(text):
    with pytest.raises(InvalidInputError, match="write"):
        parse_time("start", text)


@pytest.mark.parametrize(
    "text",
    [
        *("2028-03-02T14:30Z", "2028-03-02t09:30-05:00", "2028-03-02 09:30:00-05:00", "20280302T143000Z"),
        *("2028-03-02 15:30+01:00", "2028-03-02 15:30:00 +0100", "1835620200"),
    ],
)
def test_time_with_a_zone_is_read(text):
    assert parse_time("start", text) == datetime.datetime(2028, 3, 2, 14, 30, tzinfo=datetime.UTC).timestamp()


@pytest.mark.parametrize("ids", [[1, 500], [99, 100]])
def test_ids_that_a_script_joins_with_a_comma_are_a_list_of_dependencies(ids):
    assert _parse_dependencies([",".join(map(str, ids))]) == ids


def test_line_adds_its_dependencies_to_those_of_the_submission(tmp_path):
    (path := tmp_path / "tasks").write_text('{"command": ["true"], "after": ["a", 7]}')
    assert read_task_file(path, after=[7, "b"])[0].after == ("a", 7, "b")


def test_empty_array_is_refused(tmp_path):
    (path := tmp_path / "tasks").write_text('{"command": ["true"], "array": []}')
    with pytest.raises(InvalidInputError, match=r"line 1: array=\[\] has no index"):
        read_task_file(path)


def test_column_in_three_braces_is_refused(tmp_path):
    (path := tmp_path / "rows.csv").write_text("a\n1\n")
    with pytest.raises(InvalidInputError, match="is ambiguous"):
        list(expand_rows(path, TaskSpec(command=("echo", "{a}", "{{{a}}}"))))


def test_range_of_dependencies_with_a_possible_thousands_separator_is_refused():
    with pytest.raises(InvalidInputError, match="thousands separator"):
        _parse_dependencies(["1-1,500"])
