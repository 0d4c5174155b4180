"""The retry of a call that has taken effect runs its task again, or starts a deleted pilot again.

Steps: an HTTP client sends a call with `?call_id=ID&copy=0`, and later `copy=1`, as after a lost answer.
    (a) It submits a task. In between, the task finishes and another client purges the finished tasks.
    (b) It starts a pilot. In between, another client stops and deletes that pilot.
    The controls have no purge and no deletion.
Promise: CALL-3 and TASK-2. docs/api.md: "A retry of a call that has taken effect changes nothing".
Expected: the task runs once, and the pilot stays deleted.
Got: the task runs twice under two ids, and the pilot runs again.
Cause: the submission in pilot/task_routes.py relies on its key, which a purge frees, and logs no
    `CallLimited`. `_submit_pilot` in scheduler/api/routes.py keeps the `call_id` only in the pilot's record,
    and saves no receipt.
"""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_cli, run_reproduction, start_cluster


def send_copy(cluster, path, call_id, copy, body):
    config = tomllib.loads(cluster.config_path.read_text())
    url = f"{config['endpoints'][0]}{path}?call_id={call_id}&copy={copy}"
    options = ["-sS", "--location-trusted", "--cacert", cluster.state_directory / config["ca_file"]]
    options += ["-H", f"Authorization: Bearer {config['token']}", "-d", json.dumps(body)]
    subprocess.run(["curl", *options, url], check=True, capture_output=True)


def check_retries(cluster, name, has_trigger):
    client = cluster.client
    pilot = {"name": name, "nodes": 1}
    task = {"command": ["/bin/sh", "-c", f"echo $NODELEASE_TASK_ID >> {name}.log"]}
    submission = {"key": "scan", "tasks": [task], "working_directory": str(Path.cwd())}
    send_copy(cluster, "/v1/pilots", f"start-{name}", 0, pilot)
    client.wait_for_pilot(name, node_count=1, timeout_s=30)
    for copy in range(2):
        send_copy(cluster, f"/v1/pilots/{name}/tasks", "submit", copy, submission)
        client.wait_for_tasks(name, timeout_s=30)
        if has_trigger:
            client.purge_tasks(name, None)
    run_cli("pilot", "stop", name, "--wait", check=True)
    if has_trigger:
        run_cli("pilot", "delete", name, check=True)
    send_copy(cluster, "/v1/pilots", f"start-{name}", 1, pilot)
    states = [each.state for each in client.list_pilots() if each.spec.name == name and each.state != "ended"]
    task_ids = read_words(f"{name}.log")
    return Result(len(task_ids) == 1 and not states, f"the task ran as {task_ids=}; the pilot has {states=}")


def check_calls():
    with start_cluster(3) as cluster:
        require_control(check_retries(cluster, "control", has_trigger=False))
        return check_retries(cluster, "tomo", has_trigger=True)


run_reproduction(check_calls)
