"""After the `pip install` of an upgrade, steps fail on every agent that still runs 0.4.0.

Steps: a site runs 0.4.0 from a virtual environment. The operator begins the rolling upgrade of
    docs/administration.md with `pip install` into that environment, and restarts the store, the scheduler and
    the service host. Before the agents' turn, a user submits a `--once` job that starts a step. The control
    runs are the same job before the `pip install`, and after the agents' restart.
Promise: UPG-2 (a rolling upgrade works, and only an agent's restart fails its runs).
Expected: the job succeeds.
Got: it fails with exit code 127, because no rank of the step can start.
Cause: an agent starts `python -m nodelease.launch` for a run (agent/ranks.py), which is now the new code.
    `_call_init` in launch/step_processes.py writes a request to descriptor 0 before each rank. Only a new
    init passes a socket there.
Needs: a package index, and $NODELEASE_REPOSITORY, a clone whose working tree is the new release.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import TIMEOUTS, create_site
from support import CLI, Result, require_control, require_setup, run_reproduction

OLD_COMMIT = "59595cc"


def run_command(*command):
    process = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    require_setup(process.returncode == 0, f"{command=} has failed: {process.stderr[-300:]}")


def check_step(site, job_id):
    options = ("--nodes", 2, "--walltime", "20s", "--id", job_id, "--once", "--wait")
    site.run_cli("job", "submit", *options, "--", *site.cli, "exec", "--", "hostname", check=False)
    job, output = site.client.get_job(job_id), site.run_cli("job", "logs", job_id).stdout
    return Result(job.state == "succeeded", f"the job is {job.state} ({job.reason}): {output[:200]}")


def check_upgrade():
    require_setup(repository := os.environ.get("NODELEASE_REPOSITORY"), "NODELEASE_REPOSITORY is not set")
    archive_path, python_path = Path("old.tar").absolute(), Path("venv/bin/python").absolute()
    run_command("git", "-C", repository, "archive", "--prefix=old/", f"--output={archive_path}", OLD_COMMIT)
    run_command(sys.executable, "-m", "venv", "venv")
    run_command(python_path, "-m", "pip", "install", archive_path)
    settings = {"timeouts": dict.fromkeys(TIMEOUTS), "policy": {"urgent_headroom_nodes": 0}}
    with create_site(2, slots=2, store_count=1, **settings) as site:
        site.cli = (python_path, *CLI[1:])
        site.install_site()
        site.start_cluster()
        require_control(check_step(site, "before"))
        run_command(python_path, "-m", "pip", "install", repository)
        for name in site.stores + site.schedulers + site.services:
            site.stop_daemons([name])
            site.start_daemon(name)
            site.wait_for_cluster()
        result = check_step(site, "during")
        site.stop_daemons(site.nodes)
        site.start_daemons(site.nodes)
        site.wait_for_cluster()
        require_control(check_step(site, "after"))
        return result


run_reproduction(check_upgrade)
