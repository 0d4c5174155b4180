"""Common spellings of a time are silently read as another time.

Steps: with TZ=Europe/Berlin's rules, `reservation create --start` gets a time with a point or a comma between
    the hour and the minute, a shift written as a range, a time from a file name, and a compact date with an
    hour. The control run writes 14:30.
Promise: CLI-4, LIM-10 (the same result as a clean value, or a message that names the cause) and LIM-13.
Expected: the reservation starts at the time that was written, or the option is rejected with exit code 2.
Got (0.4.0): exit code 0. '14.30' and '14,30' start at 14:00, '08:00-16:00' and '_14-20' on the next day, and
    YYYYMMDDHH in 2034.
Cause: client/times.py:28 passes the text to `datetime.fromisoformat`, which takes .30 for a fraction of a
    second, and -16:00 and -20 for UTC offsets that no zone has. Line 23 takes any 10 digits for a Unix time.
"""

import datetime
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_cli, run_reproduction, start_cluster
from usage._helpers import INVALID_INPUT_EXIT_CODE

TIME_ZONE = "CET-1CEST,M3.5.0,M10.5.0/3"
YEAR = datetime.date.today().year + 1
# The hour and the minute by text.
CONTROL_TIMES = {f"{YEAR}-03-02 14:30": (14, 30)}
TIMES = {
    f"{YEAR}-03-02 14.30": (14, 30),
    f"{YEAR}-03-02 14,30": (14, 30),
    f"{YEAR}-03-02 08:00-16:00": (8, 0),
    f"{YEAR}-03-02_14-20": (14, 20),
    f"{YEAR}030208": (8, 0),
}


def check_times(times):
    errors = []
    for text, (hour, minute) in times.items():
        arguments = [
            "--json",
            "reservation",
            "create",
            "shift",
            "--user",
            "ana",
            "--nodes",
            "1",
            "--duration",
            "8h",
            "--start",
        ]
        process = run_cli(*arguments, text)
        if process.returncode == INVALID_INPUT_EXIT_CODE and times is not CONTROL_TIMES:
            continue
        require_setup(
            process.returncode == 0, f"{text=} has exit code {process.returncode}: {process.stdout}"
        )
        start = datetime.datetime.fromtimestamp(round(json.loads(process.stdout)["start_time"]))
        if abs(start - datetime.datetime(YEAR, 3, 2, hour, minute)) > datetime.timedelta(seconds=2):
            errors.append(f"{text!r} starts at {start}")
        run_cli("reservation", "delete", "shift", check=True)
    return Result(not errors, f"{len(errors)} of {len(times)} times are misread: {errors}")


def check_reservations():
    os.environ["TZ"] = TIME_ZONE
    time.tzset()
    with start_cluster(4):
        require_control(check_times(CONTROL_TIMES))
        return check_times(TIMES)


run_reproduction(check_reservations)
