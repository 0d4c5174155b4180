"""A dedicated agent does not end the logins of an ordinary account whose user id is from 61184 to 65535.

Steps: one node has an agent with `--dedicated`. A user's job runs on it, and a process of that account starts
    outside the containment, as `sshd` would start it. The job is cancelled, and another user's job gets the
    node. The account has the user id 62000, and in the control 61000.
Promises: NODE-4 (only root, ids below `min_user_id` and `exempt_users` are spared) and OWN-1.
Expected: the process is dead when the next owner's job runs.
Got (0.4.0): it ran on beside the next owner's job. No setting changes that, and no page of the manual names
    it.
Cause: agent/logins.py:23,91 treats the range as systemd's dynamic users, but a directory service can assign
    it.
"""

import subprocess
import time

from _helpers import ANA, add_account, get_account_options, run_isolated_reproduction, start_site
from support import Result, require_control, wait_until


def start_job(client):
    job_id = client.submit_job(["sleep", "60"], nodes=1, walltime_s=60).id
    wait_until(lambda: [rank.state for rank in client.get_job(job_id).ranks] == ["running"], "the job ran")
    return job_id


def check_handoff(site, user_id):
    add_account(user := f"access_{user_id}", user_id)
    former_owner, next_owner = site.create_client(user), site.create_client(ANA)
    job_id = start_job(former_owner)
    login = subprocess.Popen(["sleep", "100"], **get_account_options(user))
    former_owner.cancel_job(job_id)
    job_id = start_job(next_owner)
    time.sleep(3)
    is_alive = login.poll() is None
    login.kill()
    next_owner.cancel_job(job_id)
    return Result(not is_alive, f"under the next owner, the login of {user_id=} has {is_alive=}")


def check_sweep():
    with start_site(
        1, agent_options=["--dedicated"], settings="[policy]\nurgent_headroom_nodes = 0\n"
    ) as site:
        require_control(check_handoff(site, 61000))
        return check_handoff(site, 62000)


run_isolated_reproduction(check_sweep)
