"""The output of a step with several ranks has short lines that are cut and joined with those of other ranks.

Steps: in a job on 2 nodes, `job exec ID --all` and `Client.run_step(all_nodes=True)` each run `cat` on a file
    of 1,000,000 lines of 11 bytes. The control step runs on one node.
Promise: MPI-6 (`job exec` and `Client.run_step` print the step's output). `StepClient` states that "with
    several ranks, the data are whole lines", unless a line is longer than 64 KiB.
Expected: each line of the file appears once for each rank.
Got (0.4.0): the exit code is 0, but several lines are missing, and the output has as many that no rank wrote.
    Each is the start of one rank's line and the end of another's.
Cause: `_follow_node` compares the whole buffer with `MAX_LINE_BYTES`, not its last line
    (launch/step_client.py:201). A full read of 64 KiB after any partial line exceeds it, so the buffer is
    written with its own partial line.
"""

import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import wait_for_running_ranks
from support import Result, require_control, require_setup, run_cli, run_reproduction, start_cluster

LINES = [f"row{index:07d}" for index in range(1_000_000)]


def compare_lines(interface, output, rank_count):
    expected_counts, counts = Counter(LINES * rank_count), Counter(output.splitlines())
    missing_counts, unexpected_counts = expected_counts - counts, counts - expected_counts
    return Result(
        counts == expected_counts,
        f"{interface} with {rank_count} ranks: {missing_counts.total()} lines are missing, "
        f"and {unexpected_counts.total()} are unexpected {list(unexpected_counts)[:3]}",
    )


def check_step_output():
    with start_cluster(3) as cluster:
        client = cluster.client
        Path("rows.txt").write_text("\n".join(LINES) + "\n")
        client.submit_job(["sleep", "600"], id="job", nodes=2, walltime_s=600, is_once=True)
        wait_for_running_ranks(client.get_job, "job")
        process = run_cli("job", "exec", "job", "--", "cat", "rows.txt", check=True)
        require_control(compare_lines("job exec", process.stdout, 1))
        process = run_cli("job", "exec", "job", "--all", "--", "cat", "rows.txt", check=True)
        step = client.run_step(client.get_job_access("job"), ["cat", "rows.txt"], all_nodes=True)
        require_setup(step.exit_code == 0, f"the step has failed: {step.failure}")
        results = [
            compare_lines("job exec", process.stdout, 2),
            compare_lines("run_step", step.stdout.decode(), 2),
        ]
        return Result(
            all(result.is_correct for result in results), "; ".join(result.message for result in results)
        )


run_reproduction(check_step_output)
