"""Races a loan's acceptance against an urgent request with random delays, on several local clusters."""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from command_line import create_parser, parse_count

from nodelease.verify.temporary_cluster import start_temporary_cluster

sys.path.append(str(Path(__file__).parent.parent))

from tests.loans.offer_race import NODE_COUNT, POLICY, run_races


def run_cluster(race_count: int) -> Counter:
    with start_temporary_cluster(NODE_COUNT, 1, policy=POLICY) as (cluster, _):
        return run_races(cluster, ["random"] * race_count)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--count", type=parse_count, default=10_000, help="races")
    parser.add_argument("--clusters", type=parse_count, default=max(1, len(os.sched_getaffinity(0)) // 4))
    options = parser.parse_args()
    started_at_s = time.monotonic()
    race_counts = [len(range(index, options.count, options.clusters)) for index in range(options.clusters)]
    with ProcessPoolExecutor(options.clusters) as executor:
        counts = sum(executor.map(run_cluster, race_counts), Counter())
    print(
        f"{counts.total()} races in {time.monotonic() - started_at_s:.0f} s without a violation: the pilot "
        f"won {counts['random', 'pilot']}, the urgent request {counts['random', 'urgent']}"
    )
