"""The three stages of `site rotate` succeed, but do not revoke a machine, if an earlier rotation is
unfinished.

Steps: a rotation has passed the stages `trust` and `issue`. The operator then learns that node2 is
    compromised, and follows docs/administration.md: deletes its bundle, and runs `trust`, `issue` and
    `retire`, each with a restart of the other daemons. An agent then starts with the key that node2 had. In
    the control run, the earlier rotation was retired first.
Promise: SEC-11.
Expected: the scheduler rejects that agent, or a stage fails and says that the earlier rotation is unfinished.
Got (0.4.0): every stage exits with 0 and no warning. The agent registers, and runs a user's job.
Cause: deployment/authorities.py:119-121 makes `trust` keep the authorities of the unfinished rotation, even
    after `issue` has signed the deleted bundle with them.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Client, Result, poll_until, read_words, require_control, run_reproduction


def run_stage(site, stage):
    """Return whether the stage was accepted."""
    if site.run_cli("site", "rotate", stage, "--site-dir", "site", check=False).returncode:
        return False
    site.distribute_bundles()
    names = list(site.processes)
    site.stop_daemons(names)
    site.start_daemons(names)
    site.client = Client(site.client_config_path)
    site.wait_for_cluster()
    return True


def check_revocation(earlier_stages):
    with start_site(2, store_count=1) as site:
        for stage in earlier_stages:
            run_stage(site, stage)
        site.stop_daemons([site.nodes.pop()])
        shutil.rmtree("site/bundles/node2")  # So tls/agent/node2.pem keeps the compromised key.
        if not all(run_stage(site, stage) for stage in ("trust", "issue", "retire")):
            return Result(len(earlier_stages) < 3, "a stage has failed")
        site.start_daemon("node2")
        site.client.submit_job(["sh", "-c", "echo $NODELEASE_NODE >> nodes"], nodes=2, walltime_s=10)
        has_run_job = poll_until(lambda: "node2" in read_words("nodes"), 20)
        return Result(not has_run_job, f"after three successful stages, the revoked node2 {has_run_job=}")


def check_rotation():
    require_control(check_revocation(earlier_stages=("trust", "issue", "retire")))
    return check_revocation(earlier_stages=("trust", "issue"))


run_reproduction(check_rotation)
