"""`simulate --duration` reports a fifth of the trace's load and utilization if one job is longer than the
duration.

Steps: a trace keeps 80 of 100 nodes busy with one-hour jobs, and also has one job of 1 node and 5 days. It is
    replayed with `--duration 1d --pilots 0`. The control run leaves out the long job.
Promise: SIM-1 and SIM-3 (the report says how each rule changed the load).
Expected: a load and a utilization near 80%.
Got (0.4.0): "194 jobs over 5.0 days", "17.1% as the trace states it", and a utilization of 17.5%. With
    pilots, four days without arrivals count as their gain.
Cause: simulation/replay/scenario.py:137 extends the measured period to the longest run time, although line 97
    has dropped the jobs of that period.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction

DAY_S = 86400


def check_report(long_job_count):
    jobs = [(0, 5 * DAY_S, 1)] * long_job_count + [(time_s, 3600, 10) for time_s in range(0, 10 * DAY_S, 450)]
    lines = [
        f"{number} {submit_s} 0 {run_s} {size} -1 -1 {size} {run_s} -1 1 1 1 1 1 1 -1 -1"
        for number, (submit_s, run_s, size) in enumerate(jobs, start=1)
    ]
    Path("trace.swf").write_text("\n".join(["; MaxNodes: 100", "; MaxProcs: 100", *lines]))
    arguments = ["--json", "simulate", "trace.swf", "--duration", "1d", "--pilots", "0"]
    report = json.loads(run_cli(*arguments, check=True, timeout_s=120).stdout)
    load, utilization = report["trace"]["trace_load"], report["policies"][0]["utilization"]
    return Result(
        min(load, utilization) > 0.7, f"{load=:.1%} and {utilization=:.1%} for a trace with a load of 80%"
    )


def check_load():
    require_control(check_report(0))
    return check_report(1)


run_reproduction(check_load)
