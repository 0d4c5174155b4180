"""A task that saves its progress when its pilot's signal arrives. Its next attempt resumes from there.

nodelease pilot start long --nodes 1 --signal USR1 --notice 90s
nodelease task submit --pilot long -- python examples/checkpoint_task.py --steps 600 --write-time 60
nodelease urgent request --nodes 1 --deadline 2m --grace 90s --walltime 1m -- hostname
"""

import argparse
import json
import os
import signal
import time
from pathlib import Path

STEP_S = 0.1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=100, help=f"of {STEP_S} s each")
    parser.add_argument("--write-time", type=float, default=0.0, help="seconds that a checkpoint takes")
    options = parser.parse_args()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])  # It is taken between two steps.

    # All attempts of a task share this name, and never run at once. All nodes must share the directory.
    path = Path(f"checkpoint-{os.environ['NODELEASE_OWNER']}-{os.environ['NODELEASE_TASK_ID']}.json")
    first_step, total = json.loads(path.read_text()) if path.exists() else (0, 0)
    print(f"attempt {os.environ['NODELEASE_ATTEMPT']} starts at step {first_step}", flush=True)
    for step in range(first_step, options.steps):
        time.sleep(STEP_S)
        total += step
        if signal.SIGUSR1 in signal.sigpending():
            time.sleep(options.write_time)
            partial_path = path.with_suffix(".partial")  # SIGKILL may come first, so replace it atomically.
            partial_path.write_text(json.dumps([step + 1, total]))
            partial_path.replace(path)
            return  # An attempt that ends after the signal is queued again, whatever its exit code.
    print(f"total: {total}")


if __name__ == "__main__":
    main()
