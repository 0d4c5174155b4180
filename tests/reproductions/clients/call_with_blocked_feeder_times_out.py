"""A call that has returned its value fails after 30 s if a daemon thread still feeds a child's input.

Steps: a call starts a shell pipeline, feeds it from a daemon thread, reads its output up to the first match,
    terminates the child, waits for it and returns the match. The control's child is a single program.
Promise: docs/integrations.md: a successful call that leaves threads "ends as a program does". A program
    does not wait for a daemon thread, and the call succeeded at 0063adee.
Expected: the future has the match.
Cause: `_flush_pipe` in functions/open_files.py waits for the lock that the blocked thread holds. The
    shell's children still have the pipe open, and the node kills them only after the worker's exit.
"""

import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def find_first_match(command):
    child = subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def write_rows():
        for index in range(10**7):
            child.stdin.write(f"{index}\n")

    threading.Thread(target=write_rows, daemon=True).start()
    match = next(row for row in child.stdout if row.startswith("77"))
    time.sleep(0.5)  # The pipes fill while the call processes the match.
    child.terminate()
    child.wait()
    return match


def check_call(command):
    with Executor("calls") as executor:
        future = executor.submit(find_first_match, command)
        outcome = future.exception() or future.result()
    return Result(outcome == "77\n", f"the call with {command=} has {outcome=}")


def check_feeder():
    with start_cluster(1) as cluster:
        cluster.start_pilot("calls", 1)
        require_control(check_call("exec grep -v x"))
        return check_call("grep -v x | cat")


run_reproduction(check_feeder)
