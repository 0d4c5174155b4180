"""While the name service is unavailable, a group's member has no account, and works past its budget.

Steps: the account `tomo` has the member `@imaging` with Ana, and no budget left. Her job is refused. The
    source of groups then becomes unavailable. 35 s later she submits again. The control run keeps it.
Promise: "While the name service is down, the last known groups apply" (docs/administration.md, Accounts).
Expected: the job is refused.
Got: during the outage it is accepted, and no account is charged.
Cause: `read_account` in api/unix_accounts.py takes a failed lookup for an empty one. `getgrouplist`
    reports no errors, and `pwd` and `grp` raise `KeyError` for each. Only a lookup that hangs keeps them.
"""

import json
import secrets
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import ANA, run_isolated_reproduction, start_site
from support import Result, require_control, require_setup

REFRESH_DELAY_S = 35  # Above the refresh interval of the cache.
SWITCH_TEXT = "passwd: files\nhosts: files\ngroup: {}\n"


def submit_job(site, secret):
    """Return the account of the job, or "refused"."""
    command = {"argv": ["/bin/true"], "working_directory": "/"}
    body = {"id": secrets.token_hex(4), "nodes": 1, "walltime_s": 10, "command": command}
    status, response = site.send_request(secret, "POST", "/v1/jobs", body)
    require_setup(status in (200, 403, 429), f"{status=}: {response}")
    return json.loads(response).get("account") if status == 200 else "refused"


def submit_after_refresh(site, secret):
    time.sleep(REFRESH_DELAY_S)
    site.send_request(secret, "GET", "/v1/accounts")
    time.sleep(1)
    return submit_job(site, secret)


def run_job(switch_path, switch_text):
    with start_site(2) as site:
        site.admin.set_account("tomo", members="@imaging", node_hours=0)
        secret = site.create_token(ANA)[0]
        require_setup(submit_job(site, secret) == "refused", "the first job is accepted")
        switch_path.write_text(switch_text)
        account = submit_after_refresh(site, secret)
        # A `useradd` on the machine replaces the file, which detaches this namespace's mount.
        require_setup("imaging" in Path("/etc/group").read_text(), "/etc/group has been replaced")
        return Result(account == "refused", f"the job has {account=}")


def check_groups():
    switch_path = Path("/run/nsswitch.conf")  # This and /etc/group belong to the script's mount namespace.
    switch_path.write_text(SWITCH_TEXT.format("files"))
    subprocess.run(["mount", "--bind", switch_path, "/etc/nsswitch.conf"], check=True)
    with open("/etc/group", "a") as file:
        file.write(f"imaging:x:47200:{ANA}\n")
    require_control(run_job(switch_path, SWITCH_TEXT.format("files")))
    return run_job(switch_path, SWITCH_TEXT.format("unavailable_module"))


run_isolated_reproduction(check_groups)
