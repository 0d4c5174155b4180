"""A CSV number with a decimal comma reaches the program if a space or an apostrophe groups its digits.

Steps: `--each-row` passes a column to awk. Its value is `1 234,5`, `1'234.5` or `1.234.567`. The control is
    `1234,5`, which is refused.
Promise: LIM-10 and LIM-13.
Expected: each is refused, or read as the number that it stands for.
Got: the tasks succeed with 1, 1 and 1.234.
Cause: `_LOCALIZED_NUMBER` in client/task_template.py knows only the comma and two non-breaking spaces as
    thousands separators.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster
from usage._helpers import PILOT, run_task


def read_value(text):
    Path("rows.csv").write_text(f"energy;name\n{text};a\n")
    Path("print.awk").write_text("BEGIN { print x + 0 }\n")
    outcome = run_task("--each-row", "rows.csv", "--", "awk", "-v", "x={energy}", "-f", "print.awk")
    return outcome.stdout.strip() if outcome.state == "succeeded" else outcome.state


def check_numbers():
    with start_cluster(1) as cluster:
        cluster.start_pilot(PILOT, 1)
        require_setup(read_value("1234,5") == "rejected", "the control was not refused")
        require_setup(read_value("1234.5") == "1234.5", "a plain number was not read")
        values = {text: read_value(text) for text in ("1 234,5", "1'234.5", "1.234.567")}
        return Result(set(values.values()) <= {"rejected", "1234.5", "1234567"}, f"awk has read {values=}")


run_reproduction(check_numbers)
