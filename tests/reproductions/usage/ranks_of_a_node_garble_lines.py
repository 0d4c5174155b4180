"""With --ranks-per-node 2, the lines of two ranks are spliced, so the log has numbers that no rank printed.

Steps: an urgent request runs a Python program on 2 ranks of one node, with default buffering. Each rank
    prints 20,000 lines "RANK,INDEX,VALUE" over about 2 s. The control run has the 2 ranks on 2 nodes.
Promise: LIM-13 and CLI-10 (`--wait` prints the run's output). MPI-3 says that the ranks share a log, but not
    that their lines are cut. docs/beamline.md uses --ranks-per-node 2.
Expected: 40,000 whole lines, in any order.
Got (0.4.0): the run succeeds, and lines are cut wherever a rank's buffer ended. The saved log has the same
    damage.
Cause: agent/containment/pipes.py:47 gives all ranks of a node one capture, which appends each write as it
    comes.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster

LINE_COUNT = 20_000
PROGRAM = f"""
import os, time
for index in range({LINE_COUNT}):
    print(os.environ["NODELEASE_RANK"], index, index / 2, sep=",")
    if index % 100 == 0:
        time.sleep(0.01)
"""


def check_run(node_count, ranks_per_node):
    arguments = (
        f"urgent request --nodes {node_count} --ranks-per-node {ranks_per_node} --deadline 20s --walltime 2m"
    )
    output = run_cli(*arguments.split(), "--wait", "--", sys.executable, "-c", PROGRAM, check=True).stdout
    lines = {line.rpartition(" ")[2] for line in output.splitlines()[:-1]}  # Without a rank's prefix.
    expected_lines = {f"{rank},{index},{index / 2}" for rank in range(2) for index in range(LINE_COUNT)}
    missing_count, invented_lines = len(expected_lines - lines), sorted(lines - expected_lines)
    return Result(
        not missing_count, f"{missing_count} lines are missing; no rank printed {invented_lines[-3:]}"
    )


def check_lines():
    os.environ.pop("PYTHONUNBUFFERED", None)
    with start_cluster(2, slots=2):
        require_control(check_run(2, 1))
        return check_run(1, 2)


run_reproduction(check_lines)
