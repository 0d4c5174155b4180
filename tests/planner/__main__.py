"""Run random traffic against the scheduler on virtual time, and check its decisions with an oracle."""

import argparse
import os
import signal
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.planner.driver import run_seed
from tests.planner.traffic import FEATURES

COMMAND = "python -m tests.planner"
EXAMPLE_COUNT = 3


def create_parser():
    parser = argparse.ArgumentParser(COMMAND, description=__doc__)
    parser.add_argument("--seeds", type=int, default=1000, help="the number of seeds (default: 1000)")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=min(8, len(os.sched_getaffinity(0))))
    parser.add_argument("--trace", type=int, metavar="SEED", help="run only this seed, and print every event")
    parser.add_argument(
        "--without", nargs="+", default=(), choices=FEATURES, metavar="FEATURE", help=", ".join(FEATURES)
    )
    return parser


def main():
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # A trace is often piped into `head`.
    parser = create_parser()
    options = parser.parse_args()
    if min(options.seeds, options.processes) < 1:
        parser.error(f"--seeds={options.seeds} and --processes={options.processes} must be positive")
    counts, failures = Counter(), defaultdict(list)
    with ProcessPoolExecutor(options.processes) as executor:
        if options.trace is None:
            seeds = range(options.first_seed, options.first_seed + options.seeds)
            results = executor.map(partial(run_seed, excluded_features=options.without), seeds, chunksize=20)
        else:
            results = [run_seed(options.trace, options.without, print)]
        for result in results:
            counts.update(result.counts, seeds=1, failed_seeds=bool(result.violations))
            for check, detail in result.violations.items():
                failures[check].append((result.counts["steps"], result.seed, detail))
    for check, examples in sorted(failures.items()):
        print(f"{check}: {len(examples)} seeds; the shortest:")
        for _, seed, detail in sorted(examples)[:EXAMPLE_COUNT]:
            print(f"  --trace {seed}  {detail}")
    print(", ".join(f"{name}={count:.0f}" for name, count in sorted(counts.items())))
    print(f"{counts['failed_seeds']:d} of {counts['seeds']} seeds failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
