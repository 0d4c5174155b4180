"""A pilot's notice is silently cut to a quarter of its walltime, so a checkpoint is killed half-way.

Steps: a pilot has `--notice 8 --walltime 18`, or `--walltime 32` in the control run. Its task needs 5 s to
    write a checkpoint after the signal. There is no fault.
Promise: TASK-19. docs/guarantees.md: "Only a grace shortens the notice."
Expected: the task gets 8 s, or `pilot start` refuses the options.
Got: it gets 4.5 s, and the checkpoint is lost. No page, help text or warning states that limit.
Cause: `PilotSpec.get_end_notice_s` in protocol/resources.py, which also applies to the end of a loan.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_cli, run_reproduction, start_cluster, wait_until

SCRIPT = "trap 'echo begun >> checkpoint; sleep 5; echo complete >> checkpoint; exit' TERM; sleep 900 & wait"


def check_checkpoint(walltime_s):
    with start_cluster(1) as cluster:
        if run_cli("pilot", "start", "p", "--nodes", 1, "--notice", 8, "--walltime", walltime_s).returncode:
            return Result(walltime_s < 32, "`pilot start` has refused the options")
        cluster.start_tasks("p", [["sh", "-c", SCRIPT]], 1)
        wait_until(lambda: cluster.client.get_pilot("p").state == "ended", "the pilot ended", 60)
        steps = read_words("checkpoint")
        return Result("complete" in steps, f"with a notice of 8 s, a checkpoint of 5 s has the {steps=}")


def check_short_walltime():
    require_control(check_checkpoint(32))
    return check_checkpoint(18)


run_reproduction(check_short_walltime)
