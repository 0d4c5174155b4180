"""Beside Slurm a loan ignores `max_loan_s`, so it delays the waiting job by up to `holder_time_limit_s`.

Steps: `max_loan_s` is 30 (300 by default). A Slurm job with a limit of 3 hours runs on 2 of 5 nodes, and a
    job for those and 2 more waits. A pilot with a backlog of short tasks borrows the idle nodes. The first
    job then ends early. The control run has no `loan_partition`.
Promises: LOAN-6, "If the jobs ahead end early, the waiting job starts at most max_loan_s later than it
    could"; LOAN-1, the return time is at most `max_loan_s` away.
Expected: the waiting job starts within `max_loan_s`, plus 100 s for Slurm's whole minutes and its scheduling.
Got (0.4.0): it does not start; the loan's holders have almost 3 hours left.
Cause: integrations/slurm/holders.py:181 makes a holder as long as the whole window, and
    scheduler/planning/loans.py:94 lends it firmly until its end.
"""

import time

from _helpers import read_job, run_command, run_slurm_reproduction, start_site
from support import Result, poll_until, require_control, run_cli, wait_until

MAX_LOAN_S = 30
SCHEDULER_LINE = "SchedulerParameters=sched_min_interval=200000,bf_interval=2,sched_interval=5"


def measure_delay(**pool):
    policy = {"max_loan_s": MAX_LOAN_S, "urgent_headroom_nodes": 0, "reclaim_grace_s": 5}
    with start_site(5, [SCHEDULER_LINE], policy, poll_interval_s=2, plan_interval_s=4, **pool) as site:
        sbatch = ("sbatch", "--parsable", "--exclusive", "--time=3:00:00", "--wrap=sleep 900")
        first_id = run_command(*sbatch, "--nodelist=n[1-2]")
        wait_until(lambda: read_job(first_id)["JobState"] == "RUNNING", "the first job ran")
        waiting_id = run_command(*sbatch, "--nodelist=n[1-4]")
        wait_until(lambda: read_job(waiting_id)["StartTime"].isdecimal(), "Slurm planned the waiting job")
        run_cli("pilot", "start", "work", "--nodes", 1, "--max-nodes", 3, "--wait", check=True)
        run_cli(
            *[
                "task",
                "submit",
                "--pilot",
                "work",
                "--array",
                "1-100000",
                "--estimate",
                "2s",
                "--",
                "sleep",
                "2",
            ],
            check=True,
        )
        if pool:
            wait_until(
                lambda: site.client.get_pilot("work").node_count == 3, "the pilot borrowed 2 nodes", 60
            )
        run_command("scancel", first_id)
        end_time_s = time.monotonic()
        has_started = poll_until(lambda: read_job(waiting_id)["JobState"] == "RUNNING", MAX_LOAN_S + 100)
        loan_times_left = run_command("squeue", "--noheader", "--name=nodelease-loan", "--format=%L").split()
        return Result(
            has_started, f"{has_started=} after {time.monotonic() - end_time_s:.0f} s, {loan_times_left=}"
        )


def check_delay():
    require_control(measure_delay())
    return measure_delay(loan_partition="loan")


run_slurm_reproduction(check_delay)
