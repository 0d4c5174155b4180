"""Run the production state machines under simulated faults, and check every promise."""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.simulation.faults.runner import SeedResult, run_seed

COMMAND = "python -m tests.simulation.faults"


def _parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def _print_failure(result: SeedResult) -> None:
    print(f"seed {result.seed} ({result.profile}) failed at {result.duration_s:.3f} s: {result.detail}")
    print(f"  reproduce with: {COMMAND} --trace {result.seed}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(COMMAND, description=__doc__)
    parser.add_argument("--seeds", type=_parse_count, default=100, help="the number of seeds (default: 100)")
    parser.add_argument("--first-seed", type=int, default=0, help="default: 0")
    parser.add_argument(
        "--jobs", type=_parse_count, default=min(8, len(os.sched_getaffinity(0))), help="worker processes"
    )
    parser.add_argument("--trace", type=int, metavar="SEED", help="run only this seed, and print every event")
    options = parser.parse_args()
    counts: Counter[str] = Counter()
    with ProcessPoolExecutor(options.jobs) as executor:
        seeds = range(options.first_seed, options.first_seed + options.seeds)
        results = executor.map(run_seed, seeds) if options.trace is None else [run_seed(options.trace, print)]
        for result in results:
            counts.update(result.counts, seeds=1, virtual_seconds=round(result.duration_s))
            if result.failed_check is not None:
                counts["failed_seeds"] += 1
                _print_failure(result)
    print(", ".join(f"{name}={count}" for name, count in sorted(counts.items())))
    print(f"{counts['failed_seeds']} of {counts['seeds']} seeds failed")
    return 1 if counts["failed_seeds"] else 0


if __name__ == "__main__":
    sys.exit(main())
