"""`status` does not warn of a certificate that is about to expire, unless it is the leader's own.

Steps: the certificate of a follower was issued 784 days ago, so it expires in 10 days. The operator runs
    `status` and reads its warnings. In the control run, that replica leads.
Promise: SEC-10 (`status` and `doctor` warn 90 days before the end).
Expected: a warning that names the certificate.
Got (0.4.0): no warning.
Cause: scheduler/api/health.py:30 reads only the replica's own certificates, and only the leader answers
    `status`.
Needs: `faketime`, for the one call of `site enrol`.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import CLI, Result, require_control, run_cli, run_reproduction, wait_until


def check_warning(is_leader):
    with start_site(1, store_count=1, scheduler_count=3) as site:
        name = next(name for name in site.schedulers if name != site.client.get_status().leader)
        arguments = (
            "site",
            "enrol",
            name,
            "--role",
            "scheduler",
            "--config",
            "site.toml",
            "--site-dir",
            "site",
        )
        subprocess.run(["faketime", "-f", "-784d", *CLI, *arguments], check=True, capture_output=True)
        site.distribute_bundles()
        site.stop_daemons(site.schedulers if is_leader else [name])
        site.start_daemon(name)
        time.sleep(10)
        wait_until(lambda: (site.client.get_status().leader == name) == is_leader, f"{name} had {is_leader=}")
        process = run_cli("status", check=True)
        lines = (process.stdout + process.stderr).splitlines()
        warnings = [line for line in lines if "certificate" in line and name in line]
        return Result(
            bool(warnings), f"the certificate of {name} expires in 10 days, and `status` has {warnings=}"
        )


def check_status():
    require_control(check_warning(is_leader=True))
    return check_warning(is_leader=False)


run_reproduction(check_status)
