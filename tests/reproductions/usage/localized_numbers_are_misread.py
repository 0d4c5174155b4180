"""Numbers with a comma are silently misread in --array, and reach programs unconverted from a semicolon CSV
file.

Steps: arrays are submitted as 1-1,500 and 1-2,500. A CSV file as a German spreadsheet saves it, with
    semicolons, has the energy 12,4, and another has 1,24E-03. awk prints each as a number. The control runs
    use 1-1500 and a file with commas and decimal points.
Promise: LIM-12 (a thousands separator is not silently misread), LIM-10 and LIM-13 (a warning is no fix).
Expected: the result of the clean value, or a rejection with exit code 2.
Got (0.4.0): the arrays have 2 and 3 tasks. The CSV tasks succeed with 12 and 1. Only 12,4 gets a warning.
Cause: client/specs.py:93 detects a separator only before a group that starts with 0.
    client/task_template.py:69 only warns, and its pattern at line 27 has no exponent.
"""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster
from usage._helpers import INVALID_INPUT_EXIT_CODE, PILOT, run_task


def check_array(text, expected_count):
    process = run_cli("--json", "task", "submit", "--pilot", PILOT, "--array", text, "--", "true")
    if process.returncode == INVALID_INPUT_EXIT_CODE:
        return Result(True, "rejected")
    task_count = json.loads(process.stdout)["task_count"]
    run_cli("task", "cancel", "--pilot", PILOT, "--all", check=True)
    return Result(task_count == expected_count, f"--array {text} has {task_count=}")


def check_row(delimiter, text, expected_output):
    Path("rows.csv").write_text(f"sample{delimiter}energy\r\nquartz{delimiter}{text}\r\n")
    outcome = run_task("--each-row", "rows.csv", "--", "awk", "-f", "print.awk", "{energy}")
    is_correct = outcome.stdout.strip() == expected_output or (
        outcome.state == "rejected" and delimiter == ";"
    )
    return Result(is_correct, f"{text} has {outcome.state} as {outcome.stdout.strip()}")


def check_numbers():
    os.environ["LC_ALL"] = "C.UTF-8"
    with start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        Path("print.awk").write_text("BEGIN { print ARGV[1] + 0 }\n")
        require_control(check_array("1-1500", 1500))
        require_control(check_row(",", "1.24E-03", "0.00124"))
        results = [check_array("1-1,500", 1500), check_array("1-2,500", 2500)]
        results += [check_row(";", "12,4", "12.4"), check_row(";", "1,24E-03", "0.00124")]
        errors = [result.message for result in results if not result.is_correct]
        return Result(not errors, f"{len(errors)} of 4 values are misread: {errors}")


run_reproduction(check_numbers)
