import contextlib
import csv
import io
from types import SimpleNamespace

import pytest

from nodelease.cli import task_export
from nodelease.cli.main import run_command
from nodelease.protocol.tasks import Task, TaskResult

CASES = {  # Test ID: (stdout, expected_cell)
    "carriage_return": (b"10%\r=1+1\r100%\n", "10%\r=1+1\r100%"),
    "several_lines": (b'a,"b"\r\nc\n', 'a,"b"\r\nc'),
    "formula": (b"\r=1+1", "'\r=1+1"),
    "negative_number": (b"-1.5\n", "-1.5"),
    "negative_numbers": (b"-1.5 2.5\n", "-1.5 2.5"),
    "indented_number": (b"   -3.25\n", "   -3.25"),
    "number_with_crlf": (b"-1.5\r\n", "-1.5\r"),
    "numbers_on_two_lines": (b"-1.5\n-2.5\n", "-1.5\n-2.5"),
    "negative_infinity": (b"-inf\n", "-inf"),
}


@pytest.mark.parametrize(("stdout", "expected_cell"), CASES.values(), ids=CASES)
def test_output_of_a_task_is_one_csv_cell(stdout, expected_cell, monkeypatch, capsys):
    result = TaskResult(Task(1, "succeeded", 0, 1, "node1", None), stdout)
    client = SimpleNamespace(iterate_task_results=lambda pilot: [result])
    monkeypatch.setattr(task_export, "open_client", lambda config: contextlib.nullcontext(client))
    assert run_command(["task", "export", "--pilot", "p", "--format", "csv", "--stdout"]) == 0
    text = capsys.readouterr().out
    assert [row["stdout"] for row in csv.DictReader(io.StringIO(text, newline=""))] == [expected_cell]
    assert ",stdout\n1," in text
