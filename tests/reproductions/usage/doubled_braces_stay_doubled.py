"""`{{text}}` does not become `{text}` unless the text looks like a column's name, and never with --each-line.

Steps: with --each-row, one task counts the four-digit lines of a file with the pattern `^[0-9]{{4}}$`, and
    others print escaped JSON, an awk program and a format string. With --each-line, a task prints `{{text}}`.
    The control run prints `{{text}}` with --each-row.
Promise: LIM-11 (docs/tasks.md: "`{{text}}` is a literal `{text}`").
Expected: single braces, or a rejection with exit code 2. The count is 2.
Got (0.4.0): the braces stay doubled, with no message. The counting task succeeds and prints 0.
Cause: client/task_template.py:130 keeps the whole match unless `_is_placeholder` accepts the text, and
    `expand_lines` at line 38 has no escape.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster
from usage._helpers import PILOT, run_task

ROW, LINE = ("--each-row", "rows.csv", "--"), ("--each-line", "lines.txt", "--")
COUNT_SCRIPT = "import re, sys\nprint(sum(bool(re.match(sys.argv[1], line)) for line in open(sys.argv[2])))\n"
# (arguments, expected output)
CASES = [
    ((*ROW, sys.executable, "count.py", "^[0-9]{{4}}$", "{path}"), "2"),
    ((*ROW, "echo", "{path}", '{{"bins": 2}}'), 'frames.txt {"bins": 2}'),
    ((*ROW, "echo", "{path}", "{{print $1}}"), "frames.txt {print $1}"),
    ((*ROW, "echo", "{path}", "slice_{{index:04d}}.tif"), "frames.txt slice_{index:04d}.tif"),
    ((*LINE, "echo", "{}", "{{text}}"), "frames.txt {text}"),
]


def check_escapes():
    Path("rows.csv").write_text("path,energy\nframes.txt,12.4\n")
    Path("lines.txt").write_text("frames.txt\n")
    Path("frames.txt").write_text("0041\n0042\ndark\n")
    Path("count.py").write_text(COUNT_SCRIPT)
    directory = Path.cwd()
    with start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        control = run_task(*ROW, "echo", "{path}", "{{text}}", cwd=directory)
        require_setup(control.stdout == "frames.txt {text}\n", f"the control run gave {control}")
        errors = []
        for arguments, expected_output in CASES:
            outcome = run_task(*arguments, cwd=directory)
            if outcome.state != "rejected" and outcome.stdout.strip() != expected_output:
                errors.append(
                    f"{outcome.state} with {outcome.stdout.strip()!r}, expected {expected_output!r}"
                )
        return Result(
            not errors, f"{len(errors)} of {len(CASES)} tasks have a wrong output: {'; '.join(errors)}"
        )


run_reproduction(check_escapes)
