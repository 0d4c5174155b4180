"""The names of the reproduction scripts, such as `operations/accepted_tasks_fill_store`."""

import functools
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent


def list_scripts():
    return sorted(f"{path.parent.name}/{path.stem}" for path in DIRECTORY.glob("*/[a-z]*.py"))


def list_open_bugs():
    return (DIRECTORY / "open_bugs.txt").read_text().split()


@functools.cache
def read_marks():
    """Return the marks of each script in marks.txt, whose lines are `NAME MARK[=COUNT]...`."""
    marks = {}
    for name, *words in map(str.split, (DIRECTORY / "marks.txt").read_text().splitlines()):
        pairs = (word.split("=") for word in words)
        marks[name] = [getattr(pytest.mark, mark)(*map(int, counts)) for mark, *counts in pairs]
    return marks
