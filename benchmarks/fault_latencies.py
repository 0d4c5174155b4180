"""The start latencies of the requests that overlap a fault, from scale_shift.py --calls and head_faults.py.

A request overlaps a fault if it has not started when the fault begins, and is sent at most --window later.
"""

import csv
import json
from collections import defaultdict
from pathlib import Path

from command_line import create_parser, run_main
from figures import format_distribution


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("calls", type=Path, help="the file of scale_shift.py --calls")
    parser.add_argument("faults", type=Path, nargs="+", help="the outputs of head_faults.py")
    parser.add_argument("--window", type=float, default=0.5, help="seconds")
    parser.add_argument("--agents", choices=("model", "real"), help="only the requests for these")
    options = parser.parse_args()
    with options.calls.open() as calls_file:
        rows = [row for row in csv.DictReader(calls_file) if options.agents in (None, row["agents"])]
    calls = [(float(row["send_time"]), float(row["start_latency_s"])) for row in rows]
    faults = [json.loads(line) for path in options.faults for line in path.read_text().splitlines()]
    samples: dict[str, list[float]] = defaultdict(list)
    for fault in sorted(faults, key=lambda fault: fault["time"]):
        overlapping = [
            (send_time, latency_s)
            for send_time, latency_s in calls
            if fault["time"] - latency_s < send_time <= fault["time"] + options.window
        ]
        if not (latencies_s := [latency_s for _, latency_s in overlapping]):
            continue
        start_times = [time + latency_s for time, latency_s in overlapping if time >= fault["time"]]
        delay_s = min(start_times, default=float("nan")) - fault["time"]
        print(f"{fault['time']:.1f} {fault['fault']}: a later request starts after {delay_s:.3f} s; ", end="")
        print(format_distribution(latencies_s))
        for name in ("all", *fault["fault"].split()):
            samples[name] += latencies_s
    for name, latencies_s in samples.items():
        print(f"{name}: {format_distribution(latencies_s)}")
    return bool(samples)


if __name__ == "__main__":
    run_main(main)
