"""A dedicated agent that restarts while the directory service is down reports a node with a live login as
clean.

Steps: one node has an agent with `--dedicated`. A user's job runs on it, and a process of that account starts
    outside the containment, as `sshd` would start it. The agent is killed and started again. During its start
    the account cannot be looked up for 3 s. Another user's job then gets the node. The control has no failed
    lookup.
Promises: OWN-1, OWN-5 and NODE-4.
Expected: the process is dead when the next owner's job runs.
Got (0.4.0): it ran on beside the next owner's job.
Cause: agent/logins.py:77-88,99-104. `getpwnam` raises KeyError for an outage too. `_sweep_owner` then kills
    nothing, deletes /run/nodelease/owner and succeeds. That file has the user's name, but not the user id.
"""

import subprocess
import time
from pathlib import Path

from _helpers import ANA, BEN, get_account_options, run_isolated_reproduction, start_site
from support import Result, require_control, wait_until

PASSWD_PATH = Path("/etc/passwd")  # The copy of this mount namespace.


def start_job(client):
    job_id = client.submit_job(["sleep", "60"], nodes=1, walltime_s=60).id
    wait_until(
        lambda: [rank.state for rank in client.get_job(job_id).ranks] == ["running"], "the job ran", 60
    )
    return job_id


def check_handoff(site, has_outage):
    former_owner, next_owner, accounts = (
        site.create_client(BEN),
        site.create_client(ANA),
        PASSWD_PATH.read_text(),
    )
    start_job(former_owner)
    login = subprocess.Popen(["sleep", "200"], **get_account_options(BEN))
    site.processes["node0"].kill()
    site.processes["node0"].wait()
    if has_outage:
        PASSWD_PATH.write_text(
            "".join(line for line in accounts.splitlines(True) if not line.startswith(BEN))
        )
    site.start_daemon("node0")
    time.sleep(3)
    PASSWD_PATH.write_text(accounts)
    job_id = start_job(next_owner)
    time.sleep(3)
    is_alive = login.poll() is None
    login.kill()
    next_owner.cancel_job(job_id)
    return Result(not is_alive, f"under the next owner, the former owner's login has {is_alive=}")


def check_sweep():
    with start_site(
        1, agent_options=["--dedicated"], settings="[policy]\nurgent_headroom_nodes = 0\n"
    ) as site:
        require_control(check_handoff(site, has_outage=False))
        return check_handoff(site, has_outage=True)


run_isolated_reproduction(check_sweep)
