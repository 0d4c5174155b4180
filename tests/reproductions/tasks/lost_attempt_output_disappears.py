"""The saved output of an attempt whose agent was killed reads as empty, and no purge deletes it.

Steps: a task prints 100,000 bytes and sleeps. `task logs` returns them, and they are in `output_directory`.
    Its agent is killed and started again, and attempt 2 succeeds. `task logs --attempt 1` is read, and the
    task is purged. The control run ends attempt 1 with `node drain` instead.
Promise: TASK-24, TASK-26.
Expected: `task logs --attempt 1` has the 100,000 bytes, or reports their loss. The purge deletes the file.
Got (0.4.0): it prints nothing, with exit code 0, although the file is complete. The file outlives the purge.
Cause: pilot/dispatch/dispatcher.py:480 records the lost attempt without `stdout`, and both
    pilot/output.py:30 and pilot/queue/results.py:37 know only the files that an outcome names.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until

BYTE_COUNT = 100_000
SCRIPT = f'[ "$NODELEASE_ATTEMPT" != 1 ] || {{ yes progress | head -c {BYTE_COUNT}; exec sleep 900; }}'


def check_first_attempt(*, kills_agent):
    with start_cluster(2) as cluster:

        def read_first_attempt():
            return run_cli("task", "logs", "--pilot", "tomo", 1, "--attempt", 1)

        def list_file_sizes():
            return [path.stat().st_size for path in cluster.get_output_directory().glob("tasks/*/*")]

        cluster.start_pilot("tomo", 1)
        cluster.start_tasks("tomo", [["sh", "-c", SCRIPT]], 1)
        wait_until(lambda: len(read_first_attempt().stdout) == BYTE_COUNT, "the output was readable")
        wait_until(lambda: list_file_sizes() == [BYTE_COUNT], "the output was saved")
        node = cluster.client.get_task("tomo", 1).node
        if kills_agent:
            os.kill(cluster.get_pid(node), signal.SIGKILL)
            wait_until(lambda: all(p["name"] != node for p in cluster.list_processes()), f"{node} exited")
            cluster.run_local("start", node)
        else:
            run_cli("node", "drain", node, "--grace", "1s", check=True)
        run_cli("task", "wait", "--pilot", "tomo", 1, "--timeout", "90s", check=True, timeout_s=100)
        logs = read_first_attempt()
        run_cli("task", "purge", "--pilot", "tomo", 1, check=True)
        remaining_sizes = list_file_sizes()
    is_reported = logs.returncode != 0 or "incomplete" in logs.stdout + logs.stderr
    return Result(
        (len(logs.stdout) >= BYTE_COUNT or is_reported) and not remaining_sizes,
        f"`task logs --attempt 1` has {len(logs.stdout)} of {BYTE_COUNT} "
        f"bytes, exit code {logs.returncode} and "
        f"{is_reported=}; files after the purge: {remaining_sizes=}",
    )


def check_output():
    require_control(check_first_attempt(kills_agent=False))
    return check_first_attempt(kills_agent=True)


run_reproduction(check_output)
