"""One user's job can make a node fail every later grant, and keep its agent from starting again.

Steps: the site has `shared_paths = ["/var/tmp/nvidia-mps"]`, and the node lacks that entry. A user's job with
    the working directory /var/tmp creates it as the first of a chain of 600 symbolic links. Another user
    makes 3 urgent requests, and the agent is restarted. The control has a chain of 3 links.
Promises: NODE-1 (a new owner finds nothing of the former one) and URG-4.
Expected: the command of each granted request runs, and the agent starts.
Got (0.4.0): the node stayed `free`, and requests were granted and `lost` without a start. The new agent
    exited.
Cause: agent/containment/private_directories.py:110 lets a job write to the machine's directory, and line 160
    follows links by unbounded recursion. The RecursionError ends each new init.
"""

import subprocess
import time

from _helpers import ANA, BEN, run_isolated_reproduction, start_site
from support import Result, require_control, require_setup

SETTINGS = '[node]\nshared_paths = ["/var/tmp/nvidia-mps"]\n[policy]\nurgent_headroom_nodes = 0\n'
SCRIPT = "for n in $(seq $1); do ln -s link$((n + 1)) link$n; done; ln -s link1 nvidia-mps"


def check_later_grants(link_count):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/tmp"], check=True)  # In the private namespace.
    with start_site(1, settings=SETTINGS) as site:
        ana, ben, outcomes = site.create_client(ANA, "urgent"), site.create_client(BEN), []
        command = ["sh", "-c", SCRIPT, "sh", str(link_count)]
        job = ben.wait_for_job(
            ben.submit_job(command, nodes=1, walltime_s=60, working_directory="/var/tmp").id
        )
        require_setup(job.state == "succeeded", f"the job is {job.state}")
        for _ in range(3):
            request = ana.request_urgent(["true"], nodes=1, deadline_s=5, walltime_s=5)
            outcomes.append((request.status, ana.wait_for_urgent(request.id).state))
        site.processes["node0"].terminate()
        site.processes["node0"].wait()
        site.start_daemon("node0")
        time.sleep(5)
        agent_exit_code = site.processes["node0"].poll()
        is_correct = set(outcomes) == {("granted", "succeeded")} and agent_exit_code is None
        return Result(is_correct, f"after {link_count=}: {outcomes}, {agent_exit_code=}")


def check_link_chain():
    require_control(check_later_grants(3))
    return check_later_grants(600)


run_isolated_reproduction(check_link_chain)
