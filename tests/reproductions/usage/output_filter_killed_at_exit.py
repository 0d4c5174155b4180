"""A script that logs through a process substitution succeeds, and its output and its log file are lost.

Steps: a bash script starts with `exec > >(tee LOG)`, works for 0.3 s, prints 20,000 lines and exits with 0.
    It runs as 20 tasks. A second script prints one line in the same way, as 20 tasks and as an urgent
    request. The control runs use an ordinary pipeline into `tee`, and the first script runs once outside
    nodelease.
Promise: LIM-13 (default settings lose no data) and TASK-24 (saved output is never shortened). NODE-6 permits
    killing what a command leaves behind, but this process only has to copy what the command has already
    written.
Expected: each success has all of its output in `task logs` and in LOG, as under a reader that waits for the
    end of the pipe, or else the loss is reported.
Got (0.4.0): all are reported as succeeded with complete output. The one-line script has no output and no LOG,
    and the long one sometimes lacks the end of both.
Cause: agent/containment/supervisor.py:161 kills the attempt's process group as soon as the main process has
    exited, and agent/containment/pipes.py:71 reads only what is in the pipe by then.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    read_words,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
)
from usage._helpers import PILOT

TASK_COUNT = 20
LINE_COUNT = 20_000
LONG_BODY, LONG_OUTPUT = f"sleep 0.3; seq {LINE_COUNT}", "".join(f"{n}\n" for n in range(1, LINE_COUNT + 1))
SHORT_BODY, SHORT_OUTPUT = "echo result 42", "result 42\n"
SUBSTITUTION = 'exec > >(tee "log.$NODELEASE_TASK_ID"); {body}'
PIPELINE = '{{ {body}; }} | tee "log.$NODELEASE_TASK_ID"'


def check_tasks(cluster, script, expected_output):
    submission = run_cli(
        "--json",
        "task",
        "submit",
        "--pilot",
        PILOT,
        "--array",
        f"1-{TASK_COUNT}",
        "--",
        "bash",
        "-c",
        script,
        check=True,
    )
    ((first_id, last_id),) = json.loads(submission.stdout)["id_ranges"]
    summary = cluster.client.wait_for_tasks(PILOT, [(first_id, last_id)], timeout_s=60)
    export = json.loads(run_cli("--json", "task", "export", "--pilot", PILOT, "--stdout", check=True).stdout)
    rows = [row for row in export if row["id"] >= first_id and row["state"] == "succeeded"]
    short_output_count = sum(row["stdout"] != expected_output for row in rows)
    short_file_count = sum(read_words(f"log.{row['id']}") != expected_output.split() for row in rows)
    return Result(
        max(short_output_count, short_file_count) <= summary.incomplete_output_count,
        f"of {len(rows)} successes, {short_output_count} lack output, "
        f"{short_file_count} have a short log file, "
        f"and {summary.incomplete_output_count} are reported as incomplete",
    )


def check_output():
    local = subprocess.run(
        ["bash", "-c", SUBSTITUTION.format(body=LONG_BODY)], capture_output=True, text=True
    )
    require_setup(local.stdout == LONG_OUTPUT, "the script loses output outside nodelease")
    with start_cluster(3, slots=2) as cluster:
        cluster.start_pilot(PILOT, 2)
        require_control(check_tasks(cluster, PIPELINE.format(body=LONG_BODY), LONG_OUTPUT))
        long_result = check_tasks(cluster, SUBSTITUTION.format(body=LONG_BODY), LONG_OUTPUT)
        short_result = check_tasks(cluster, SUBSTITUTION.format(body=SHORT_BODY), SHORT_OUTPUT)
        request = run_cli(
            *[
                "urgent",
                "request",
                "--nodes",
                "1",
                "--deadline",
                "20s",
                "--walltime",
                "20s",
                "--wait",
                "--",
                "bash",
                "-c",
            ],
            SUBSTITUTION.format(body=SHORT_BODY),
        )
        is_request_correct = (
            request.returncode != 0 or SHORT_OUTPUT in request.stdout or "incomplete" in request.stdout
        )
        return Result(
            long_result.is_correct and short_result.is_correct and is_request_correct,
            f"{LINE_COUNT} lines: {long_result.message}; one line: "
            f"{short_result.message}; {is_request_correct=}",
        )


run_reproduction(check_output)
