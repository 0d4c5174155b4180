"""A `bytes` argument or variable of a `TaskSpec` reaches the program as Base64, and the task succeeds.

Steps: the SDK submits `echo` with b"quartz", as `subprocess.check_output` or h5py returns a string. No fault
    is needed. The control has a `str`.
Promise: LIM-13, LIM-10 (input is not silently misread).
Expected: the task prints "quartz", as with `subprocess`, or the submission raises, as for a plain list.
Got (28bc089): it succeeds and prints "cXVhcnR6".
Cause: `_resolve_task` in client/tasks.py validates no `TaskSpec`, and `encode_json` writes bytes as Base64,
    which the pilot accepts as a string.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import InvalidInputError, TaskSpec


def get_output(client, value):
    command = ("sh", "-c", 'echo "$1" "$SAMPLE"', "sh", value)
    try:
        receipt = client.submit_tasks("tomo", [TaskSpec(command=command, environment={"SAMPLE": value})])
    except (InvalidInputError, TypeError):
        return None
    client.wait_for_tasks("tomo", timeout_s=30)
    return client.read_task_logs("tomo", receipt.id_ranges[0][0]).decode().strip()


def check_argument():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        expected = "quartz quartz"
        require_setup(get_output(cluster.client, "quartz") == expected, "the control has another output")
        output = get_output(cluster.client, b"quartz")
        return Result(output in (None, expected), f"the task has {output=}, {expected=}")


run_reproduction(check_argument)
