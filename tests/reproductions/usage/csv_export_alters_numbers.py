"""The CSV export puts an apostrophe before numeric output that starts with a minus sign.

Steps: tasks print "-1.5 2.5", "   -3.25" as Fortran does, "-1.5" with a CRLF, two negative numbers on two
    lines, and "-inf". `task export --format csv --stdout` is read with a CSV reader, and each cell is
    converted to numbers. The control tasks print the same without minus signs.
Promise: LIM-13 (default settings give no wrong result) and LIM-10 (CRLF gives the same result).
Expected: the numbers that the tasks printed. None of these cells can call a spreadsheet's function.
Got (0.4.0): each cell starts with an apostrophe, so only the negative results are no numbers. A reader that
    coerces or skips bad cells, and a spreadsheet's AVERAGE, silently drop them. The manual does not mention
    the apostrophe.
Cause: cli/task_export.py:19 exempts only a cell that is exactly one number without white space.
"""

import csv
import io
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster
from usage._helpers import PILOT

OUTPUTS = ("-1.5 2.5\n", "   -3.25\n", "-1.5\r\n", "-1.5\n-2.5\n", "-inf\n")


def check_cells(outputs):
    rows = "".join(json.dumps({"command": ["printf", "%s", output]}) + "\n" for output in outputs)
    Path("tasks.jsonl").write_text(rows)
    run_cli("task", "submit", "--pilot", PILOT, "--file", "tasks.jsonl", "--wait", check=True)
    export = run_cli("task", "export", "--pilot", PILOT, "--format", "csv", "--stdout", check=True).stdout
    exported_rows = sorted(csv.DictReader(io.StringIO(export)), key=lambda row: int(row["id"]))[
        -len(outputs) :
    ]
    cells = [row["stdout"] for row in exported_rows]
    altered_cells = [
        cell for cell, output in zip(cells, outputs, strict=True) if cell.split() != output.split()
    ]
    return Result(
        not altered_cells, f"{len(altered_cells)} of {len(outputs)} cells are altered: {altered_cells}"
    )


def check_export():
    with start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        require_control(check_cells([output.replace("-", "") for output in OUTPUTS]))
        return check_cells(OUTPUTS)


run_reproduction(check_export)
