"""One directory in PATH that the user cannot enter disables the check of an urgent request's program.

Steps: a pilot is busy on both nodes. The user `nobody` requests them for a misspelled program. The PATH of
    the request has a directory of another account with mode 0700, or only /usr/bin in the control run.
Promise: URG-20 (a request whose program is missing is rejected before any task is killed), URG-10.
Expected: the request is rejected, and no task is killed.
Got: it is `granted`, both tasks are killed, and every rank exits with 127. With that directory first in PATH,
    each valid request also waits 0.25 s for the check.
Cause: `_read_mode` in program_lookup.py raises `PermissionError`, although a search of PATH skips such a
    directory. `_write_answer` in agent/program_queries.py then sends no answer, and silence rejects nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, run_reproduction, start_cluster

from nodelease.protocol.errors import InvalidInputError


def check_request(cluster, search_path):
    client = create_user_client(cluster, "nobody", urgent_node_quota=2)
    options = {"working_directory": "/", "environment": {"PATH": search_path}}
    try:
        answer = client.request_urgent(["misspelled"], nodes=2, deadline_s=20, walltime_s=10, **options)
    except InvalidInputError as error:
        return Result(True, f"the request is rejected: {error}")
    cluster.wait_for_regrowth("p")
    killed_count = cluster.count_killed_attempts("p")
    return Result(False, f"a request for a missing program is {answer.status}, with {killed_count=}")


def check_unreadable_directory():
    with start_cluster(2) as cluster:
        cluster.start_busy_pilot("p", 2)
        (directory := Path("private").absolute()).mkdir(0o700)
        require_control(check_request(cluster, "/usr/bin"))
        return check_request(cluster, f"/usr/bin:{directory}")


run_reproduction(check_unreadable_directory)
