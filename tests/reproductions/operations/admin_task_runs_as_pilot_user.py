"""An administrator's task in a user's pilot runs under that user's account, who can read its environment.

Steps: `nobody` has a pilot of one node. The administrator, whose account is `daemon`, submits a task to it
    from a shell that has a secret variable. A task of `nobody` then reads /proc/PID/environ of its
    neighbors. In the control run, the administrator's task is in the administrator's own pilot.
Promise: SEC-1 (a command runs under the account of its token's user), SEC-6 (no other user can read an
    inherited environment).
Expected: the submission is refused, as a step in another user's run is, or it inherits no variable.
Got: the secret is in the output of the user's task.
Cause: `_serve_request` in pilot/task_routes.py accepts any `admin` token for a submission, and the task keeps
    its submitter's inheritance.
"""

import contextlib
import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Client, Result, require_control, run_reproduction, wait_until

SCRIPT = "sleep 2; cat /proc/[0-9]*/environ | tr '\\0' '\\n' | grep ^ADMIN_SECRET=; true"


def check_environment(site, user_client, pilot):
    os.environ["ADMIN_SECRET"] = "test-value"
    options = ("--pilot", pilot, "--working-directory", "/")
    process = site.run_cli("task", "submit", *options, "--", "sleep", 60, check=pilot == "admin")
    del os.environ["ADMIN_SECRET"]
    if process.returncode == 0:
        wait_until(lambda: site.client.get_task_summary(pilot).counts["running"], "the task ran")
    with contextlib.chdir("/"):
        task_id = user_client.submit_tasks("user", [["sh", "-c", SCRIPT]]).id_ranges[0][0]
    wait_until(lambda: user_client.get_task("user", task_id).state == "succeeded", "the user's task ended")
    output = user_client.read_task_logs("user", task_id).decode()
    return Result(not output, f"with the administrator's task in {pilot=}, the user's task has {output=}")


def check_isolation():
    with start_site(2, slots=2, store_count=1, admin_user="daemon") as site:
        secret, _ = site.client.create_token("nobody", "user")
        path = site.client_config_path.with_name("user.toml")
        path.write_text(
            re.sub(r"(?m)^token = .*", f'token = "{secret}"', site.client_config_path.read_text())
        )
        user_client = Client(path)
        user_client.start_pilot("user", 1)
        site.start_pilot("admin", 1)
        require_control(check_environment(site, user_client, "admin"))
        return check_environment(site, user_client, "user")


run_reproduction(check_isolation)
