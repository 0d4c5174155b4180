"""Check epochs, leases and cluster time exhaustively, with larger bounds than the tests use."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.exhaustive.fence_model import CONFIGURATIONS, FenceModel
from tests.exhaustive.handoff_model import SCENARIOS
from tests.exhaustive.search import search_faults, search_states
from tests.exhaustive.time_model import TimeModel


def main():
    parser = argparse.ArgumentParser("python -m tests.exhaustive", description=__doc__)
    parser.add_argument("--faults", type=int, default=2, help="the most in one handoff (default: 2)")
    parser.add_argument("--depth", type=int, default=6, help="the most events of cluster time (default: 6)")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    part_count = options.processes
    with ProcessPoolExecutor(options.processes) as executor:
        futures = {"cluster time": [executor.submit(search_states, TimeModel(), options.depth)]}
        for name in CONFIGURATIONS:
            futures[f"fence, {name}"] = [executor.submit(search_states, FenceModel(name))]
        for name, run_scenario in SCENARIOS.items():
            parts = (slice(index, None, part_count) for index in range(part_count))
            futures[f"handoff, {name}"] = [
                executor.submit(search_faults, run_scenario, options.faults, part) for part in parts
            ]
        has_failed = False
        for name, part_futures in futures.items():
            results = [future.result() for future in part_futures]
            counterexample = next((result.counterexample for result in results if result.failed_check), None)
            unit = "executions" if name.startswith("handoff") else "states"
            print(f"{name}: {sum(result.count for result in results):,} {unit}", flush=True)
            if counterexample:
                has_failed = True
                print(counterexample, flush=True)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
