"""The HTTP API accepts a submission with a repeated JSON key, and silently drops the first value.

Steps: a body has the key `after` twice in one task, first with a failed task and then with a succeeded one.
    No fault is needed. The control has both ids in one list. `task submit --file` refuses such a line.
Promise: LIM-12 (no repeated JSON key is silently misread), TASK-10.
Expected: status 400.
Got (747385b): status 200, and the task runs although a task in its `after` has failed.
Cause: the servers decode bodies with msgspec, which keeps the last value. Only client/task_file.py:65 checks.
"""

import http.client
import json
import ssl
import sys
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster


def submit_task(cluster, key, fields):
    """Return the task's final state, or "rejected"."""
    config = tomllib.loads(cluster.config_path.read_text())
    context = ssl.create_default_context(cafile=cluster.config_path.parent / config["ca_file"])
    address = cluster.client.get_pilot("tomo").endpoint.removeprefix("https://")
    connection = http.client.HTTPSConnection(address, context=context)
    body = f'{{"key": "{key}", "tasks": [{{"command": ["/bin/true"], {fields}}}]}}'
    connection.request("POST", "/v1/pilots/tomo/tasks", body, {"Authorization": f"Bearer {config['token']}"})
    if (response := connection.getresponse()).status == http.HTTPStatus.BAD_REQUEST:
        return "rejected"
    ((task_id, _),) = json.load(response)["id_ranges"]
    cluster.client.wait_for_tasks("tomo")
    return cluster.client.get_task("tomo", task_id).state


def check_repeated_key():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        cluster.client.submit_tasks("tomo", [["false"], ["true"]])
        state = submit_task(cluster, "control", '"after": [1, 2]')
        require_setup(state == "cancelled", f"the control task is {state}")
        state = submit_task(cluster, "repeated", '"after": [1], "after": [2]')
        return Result(state != "succeeded", f"the dependent of the failed task is {state}")


run_reproduction(check_repeated_key)
