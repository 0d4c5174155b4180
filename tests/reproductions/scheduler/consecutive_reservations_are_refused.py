"""A reservation that starts exactly when another ends is refused at random, as if the two overlapped.

Steps: on an idle cluster of 4 nodes, an administrator reserves 3 nodes for each of 21 consecutive shifts of 8
    hours. In the control run, each reservation is one second shorter.
Promise: URG-19 (only a reservation that cannot be kept is refused).
Expected: every reservation is created.
Got: some are refused, because the previous shift "has booked 3".
Cause: `create_reservation` in scheduler/core.py converts each start to cluster time with the present
    `unix_offset_s`, which differs from call to call. So adjacent periods overlap by up to microseconds, and
    the timeline has no tolerance.
"""

import datetime
import getpass
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, get_last_line, require_control, run_cli, run_reproduction, start_cluster

SHIFT_COUNT, SHIFT_S = 21, 8 * 3600


def reserve_shifts(duration_s):
    with start_cluster(4):
        first_start = datetime.datetime.now(datetime.UTC).replace(minute=0, second=0, microsecond=0)
        errors = []
        for index in range(1, SHIFT_COUNT + 1):
            start = first_start + datetime.timedelta(seconds=index * SHIFT_S)
            process = run_cli(
                *("reservation", "create", f"shift-{index}", "--user", getpass.getuser(), "--nodes", 3),
                *("--start", start.isoformat(), "--duration", f"{duration_s}s"),
            )
            if process.returncode != 0:
                errors.append(f"shift-{index}: {get_last_line(process.stderr)}")
        return Result(not errors, f"{len(errors)} of {SHIFT_COUNT} reservations are refused: {errors[:1]}")


def check_reservations():
    require_control(reserve_shifts(SHIFT_S - 1))
    return reserve_shifts(SHIFT_S)


run_reproduction(check_reservations)
