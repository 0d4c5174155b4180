"""An immediate refusal counts a silent node, and a partly new file is reported as accepted for all of its
ids.

Steps: a file with the key "a" is submitted, and then one with the keys "a" and "b". One of 2 agents is paused
    for 3 s, and requests ask for 3 nodes and then for 2. The control run asks for 3 nodes before the pause.
Promise: URG-6 (`secured_node_count` is the number that could really be had) and TASK-9.
Expected: both refusals during the pause state the same count, and the receipt tells the new task from the old
    one.
Got (0.4.0): the counts are 2 and 1, and the receipt is "accepted 2 tasks: 1-2".
Cause: the immediate refusal probes no node. pilot/queue/submissions.py:54 has one `is_duplicate` for all
    entries.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_cli, run_reproduction, start_cluster
from usage._helpers import PILOT


def get_secured_count(node_count):
    process = run_cli(
        *f"--json urgent request --nodes {node_count} --deadline 3s --walltime 5s -- true".split()
    )
    require_setup(process.returncode == 3, f"{node_count=} has exit code {process.returncode}")
    return json.loads(process.stdout)["secured_node_count"]


def check_answers():
    with start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        for keys in ("a", "ab"):
            Path("tasks.jsonl").write_text(
                "\n".join(json.dumps({"command": ["true"], "key": key}) for key in keys)
            )
            receipt = run_cli("task", "submit", "--pilot", PILOT, "--file", "tasks.jsonl", check=True)
        run_cli("pilot", "stop", PILOT, "--wait", check=True)
        require_setup(get_secured_count(3) == 2, "the control run does not count 2 nodes")
        os.kill(cluster.get_pid("node0002"), signal.SIGSTOP)
        time.sleep(3)
        secured_counts = [get_secured_count(3), get_secured_count(2)]
        receipt_text = (receipt.stdout + receipt.stderr).strip()
        is_correct = secured_counts == [1, 1] and receipt_text != "accepted 2 tasks: 1-2"
        return Result(is_correct, f"{secured_counts=}, {receipt_text=}")


run_reproduction(check_answers)
