"""Jobs of a user without an account on the nodes quarantine dedicated nodes for ever.

Steps: one node has an agent with `--dedicated`. A service runs under a user id without a name, as the
    processes of a container usually do. A user whose account is missing on the nodes submits a job, which
    fails at its start. The operator runs `node resume` and restarts the agents. Another user then submits a
    job. The control run has no process with a nameless user id.
Promise: OWN-6 (a quarantined node rejoins by itself), URG-8, NODE-4 (only the owner's account is affected).
Expected: the nodes are free again, because no process has ever run under the missing account.
Got: every node of the job stays `quarantined` until the unrelated service stops. Release 0.4.0 freed them.
Cause: `_require_known_accounts` in agent/logins.py takes any process with a nameless user id for the former
    owner's, also one that is older than the grant. /run/nodelease/owner passes that on to the next agent.
"""

import subprocess
import time

from _helpers import ANA, run_isolated_reproduction, start_site
from support import NO_HEADROOM, Result, poll_until, require_control, run_cli, wait_until

NAMELESS_USER_ID = 65532  # That of the "nonroot" user of distroless containers.


def check_node(site):
    client = site.create_client("access_missing")
    job_id = client.submit_job(["true"], nodes=1, walltime_s=60, working_directory="/").id
    wait_until(lambda: client.get_job(job_id).state == "failed", "the job had failed", 30)
    if not poll_until(site.count_free_nodes, 25):
        run_cli("--config", site.directory / "site/client.toml", "node", "resume", "node0", check=True)
        site.processes["node0"].terminate()
        site.processes["node0"].wait()
        site.start_daemon("node0")
        time.sleep(12)
    (node,) = site.admin.list_nodes()
    request = site.create_client(ANA, "urgent").request_urgent(["true"], nodes=1, deadline_s=5, walltime_s=5)
    return Result(request.status == "granted", f"node0 is {node.state} ({node.reason}); {request.status=}")


def check_sweep():
    settings = NO_HEADROOM.replace("policy.", "[policy]\n")
    with start_site(1, agent_options=["--dedicated"], settings=settings) as site:
        require_control(check_node(site))
        wait_until(site.count_free_nodes, "the node was free")
        service = subprocess.Popen(["sleep", "200"], user=NAMELESS_USER_ID)
        try:
            return check_node(site)
        finally:
            service.kill()


run_isolated_reproduction(check_sweep)
