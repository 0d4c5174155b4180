"""A task that saves its progress periodically and at its pilot's signal, and resumes from there.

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

import nodelease

STEP_S = 0.1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=100, help=f"of {STEP_S} s each")
    parser.add_argument("--write-time", type=float, default=0.0, help="seconds that a checkpoint takes")
    parser.add_argument("--interval", type=int, default=3000, help="steps between two checkpoints")
    options = parser.parse_args()
    signals: list[int] = []  # The handler only records the signal, which is acted on between two steps.
    signal.signal(signal.SIGUSR1, lambda signal_number, _: signals.append(signal_number))

    # All attempts of a task share this name, and never run at once. All nodes must share the directory.
    # Task ids repeat after `pilot delete`, so the name also has every input that the result depends on.
    owner, task_id = os.environ["NODELEASE_OWNER"], os.environ["NODELEASE_TASK_ID"]
    path = Path(f"checkpoint-{owner}-{task_id}-steps-{options.steps}.json")
    first_step, total = json.loads(path.read_text()) if path.exists() else (0, 0)
    print(f"attempt {os.environ['NODELEASE_ATTEMPT']} starts at step {first_step}", flush=True)
    for step in range(first_step, options.steps):
        time.sleep(STEP_S)
        total += step
        is_signalled = bool(signals)
        if is_signalled or (step + 1) % options.interval == 0:
            time.sleep(options.write_time)
            partial_path = path.with_suffix(".partial")  # SIGKILL may come first, so replace it atomically.
            partial_path.write_text(json.dumps([step + 1, total]))
            partial_path.replace(path)
            # The work so far no longer counts as lost. In a shell script:
            # echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE
            nodelease.report_checkpoint()
        if is_signalled:
            return  # An attempt that ends after the signal is queued again, whatever its exit code.
    print(f"total: {total}")
    path.unlink(missing_ok=True)


if __name__ == "__main__":
    main()
