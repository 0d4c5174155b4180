"""Beside Slurm, a request with `--start-after 1h` kills tasks at once.

Promise: URG-10, a task is signalled or killed no earlier than one notice before its node is needed.
Steps: slurm.conf has the manual's lines. A pilot runs tasks of 40 s on the preemptible holders of both nodes.
    A command asks for both nodes in an hour. In the control the holders are guaranteed ones, through
    `min_nodes`.
Expected: the tasks finish in their first attempt.
Got (bc6dc483, Slurm 22.05.8): all four are killed after about 16 s, and start again on the same nodes 4 s
    later.
Cause: scheduler/batch_pool/guarantees.py asks for the nodes without the request's earliest start, so the
    bridge preempts at once, and pool.py ends the grace a quarter of the window later.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import run_slurm_reproduction, start_site
from support import CLI, Result, poll_until, require_control, require_setup, run_cli, wait_until

NODE_COUNT, TASK_COUNT = 2, 4


def check_tasks(min_nodes):
    with start_site(NODE_COUNT, min_nodes=min_nodes) as site:
        run_cli("pilot", "start", "work", "--nodes", NODE_COUNT, "--wait", check=True, timeout_s=90)
        run_cli(
            "task", "submit", "--pilot", "work", "--array", f"1-{TASK_COUNT}", "--", "sleep", 40, check=True
        )
        wait_until(lambda: site.count_tasks("work", "running") == TASK_COUNT, "the tasks ran")
        options = ("--nodes", NODE_COUNT, "--start-after", "1h", "--deadline", "61m", "--walltime", "1m")
        site.slurm.start_process("request", *CLI, "urgent", "request", *options, "--", "true")
        poll_until(
            lambda: site.count_killed_attempts("work") or site.count_tasks("work", "succeeded") == TASK_COUNT,
            50,
        )
        require_setup(
            site.slurm.processes["request"].poll() is None, "the request has ended before its start"
        )
        attempts = [
            attempt for attempt in site.list_attempts("work") if attempt.outcome not in ("running", "exited")
        ]
        return Result(not attempts, f"killed after {[round(attempt.duration_s) for attempt in attempts]} s")


def check_announced_request():
    require_control(check_tasks(min_nodes=NODE_COUNT))
    return check_tasks(min_nodes=0)


run_slurm_reproduction(check_announced_request)
