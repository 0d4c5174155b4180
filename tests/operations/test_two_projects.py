"""A site with two projects, logins and a maintenance window, with a failover in the middle of each feature.

Each command records its own run time, against which the charges and the window are checked.
"""

import json
import os
import pwd
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import wait_until
from tests.administration.support import (
    TIMEOUT_S,
    edit_site_config,
    get_processes,
    kill_leader,
    open_client,
    write_client_config,
)
from tests.administration.test_login import run_munged
from tests.operations.test_access import accounts

__all__ = ["accounts"]

pytestmark = [
    pytest.mark.cores(4),
    pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to create accounts and switch to them"),
]

URGENT_CHARGE_FACTOR = 3
# It appends the time to a file of its own, until the file `end-OWNER` exists.
RECORD_SCRIPT = """
file=$(mktemp "records/$NODELEASE_OWNER.$NODELEASE_NODE.XXXXXX")
until date +%s.%N >> "$file" && [ -e "records/end-$NODELEASE_OWNER" ]; do sleep 0.05; done
"""
COMMAND = ("--", "sh", "-c", RECORD_SCRIPT)


class Site:
    def __init__(self, directory, cluster, admin):
        self.directory, self.cluster, self.admin = directory, cluster, admin
        self.config_path = write_client_config(cluster, None)

    def run_cli(self, user, *arguments, expected_exit_code=0):
        entry = pwd.getpwnam(user)
        variables = {"HOME": str(self.directory / user), "NODELEASE_CONFIG": str(self.config_path)}
        result = subprocess.run(
            [Path(sys.executable).with_name("nodelease"), "--json", *map(str, arguments)],
            env={"PATH": os.defpath, **variables},
            cwd=self.directory,
            user=entry.pw_uid,
            group=entry.pw_gid,
            extra_groups=[],
            capture_output=True,
            check=False,
        )
        assert result.returncode == expected_exit_code, result
        return json.loads(result.stdout)

    def list_periods(self, owner):
        """Return the node, the start and the last recorded time of each process of `owner`."""
        records = ((p.name.split(".")[1], p.read_text().split()) for p in self.directory.glob(f"*/{owner}.*"))
        return [(node, float(times[0]), float(times[-1])) for node, times in records if times]

    def wait_for_processes(self, owner, count):
        wait_until(lambda: len(self.list_periods(owner)) >= count, TIMEOUT_S, f"the processes of {owner}")

    def end_processes(self, owner):
        (self.directory / "records" / f"end-{owner}").touch()

    def wait_for_charge(self, owner):
        def list_charges():
            return [charge for charge in self.admin.list_charged_allocations() if charge.owner == owner]

        [charge] = wait_until(list_charges, TIMEOUT_S, f"the charge of {owner}")
        return charge

    def sum_run_times(self, owner):
        return sum(end_time - start_time for _, start_time, end_time in self.list_periods(owner))


@pytest.fixture(scope="module")
def site(accounts):
    """The first account is in the project `tomo` and has the role `urgent`. The second is in `chem`."""
    with (
        tempfile.TemporaryDirectory(prefix="nodelease-") as name,
        run_munged(os.urandom(32)) as (socket_path, _),
        LocalCluster.create(Path(name, "cluster"), 4, 1, replicas=3) as cluster,
        open_client(cluster) as admin,
    ):
        site = Site(directory := Path(name), cluster, admin)
        for path in (directory, *directory.glob("cluster/**"), Path(socket_path).parent):
            if not path.is_relative_to(cluster.state_directory / "data"):
                path.chmod(0o755)
        for path in (site.config_path, *directory.glob("cluster/**/ca.pem")):
            path.chmod(0o644)
        (directory / "records").mkdir()
        (directory / "records").chmod(0o777)
        policy = {
            "urgent_headroom_nodes": 0,
            "urgent_charge_factor": URGENT_CHARGE_FACTOR,
            "requires_account": True,
        }
        auth = {"munge_socket": socket_path, "urgent_groups": accounts[:1]}
        edit_site_config(cluster, lambda table: table.update(policy=policy, auth=auth))
        for process in get_processes(cluster).values():
            if process.role in ("scheduler", "agent"):
                program = Path(sys.executable).with_name("nodelease")
                subprocess.run([program, "site", "reload", str(process.pid)], check=True)
        for user, account, role in zip(accounts, ("tomo", "chem"), ("urgent", "user"), strict=True):
            (directory / user).mkdir()
            shutil.chown(directory / user, user)
            assert site.run_cli(user, "login", "--munge-socket", socket_path)["role"] == role
            admin.set_account(account, members=[f"@{user}"], node_hours=100)
            kill_leader(cluster)
        yield site


def test_request_is_charged_at_the_factor_and_its_victim_is_credited(site, accounts):
    ana, bob = accounts
    site.run_cli(bob, "job", "submit", "--id=j", "--preemptible", "--nodes=4", "--walltime=10m", *COMMAND)
    site.wait_for_processes("job:j", 4)
    kill_leader(site.cluster)
    options = ("--id=u", "--nodes=2", "--deadline=60", "--grace=0", "--walltime=10m")
    site.run_cli(ana, "urgent", "request", *options, *COMMAND)
    preempted_node_s = site.sum_run_times("job:j")
    kill_leader(site.cluster)
    for owner in ("job:j", "urgent:u"):
        site.end_processes(owner)
    request, job = site.wait_for_charge("urgent:u"), site.wait_for_charge("job:j")
    assert (request.account, request.user, job.account, job.user) == ("tomo", ana, "chem", bob)
    assert request.node_s == pytest.approx(site.sum_run_times("urgent:u"), abs=1)
    assert request.charged_node_s == pytest.approx(URGENT_CHARGE_FACTOR * request.node_s, abs=0.01)
    assert job.credited_node_s == pytest.approx(preempted_node_s, abs=2)
    assert job.charged_node_s == pytest.approx(site.sum_run_times("job:j") - preempted_node_s, abs=2)
    owners = {event.owner for event in site.admin.list_events(actor=ana) if event.kind == "submitted"}
    assert owners == {"urgent:u"}


def test_exhausted_budget_refuses_only_its_own_projects_new_work(site, accounts):
    ana, bob = accounts
    submission = ("job", "submit", "--nodes=1", "--walltime=1m")
    site.run_cli(bob, *submission, "--id=running", *COMMAND)
    site.wait_for_processes("job:running", 1)
    site.admin.set_account("chem", node_hours=1e-6)
    kill_leader(site.cluster)
    assert "budget" in site.run_cli(bob, *submission, "--", "true", expected_exit_code=3)["message"]
    site.run_cli(bob, *submission, "--account=tomo", "--", "true", expected_exit_code=3)
    site.run_cli(bob, "account", "set", "chem", "--unlimited", expected_exit_code=3)
    site.run_cli(ana, *submission, "--wait", "--", "true")
    site.end_processes("job:running")
    assert site.wait_for_charge("job:running").state == "succeeded"
    site.admin.set_account("chem", is_unlimited=True)


def test_window_empties_its_nodes_and_ends_their_charge_without_a_scheduler(site, accounts):
    bob = accounts[1]
    site.run_cli(bob, "pilot", "start", "p", "--nodes=4", "--wait")
    site.run_cli(bob, "task", "submit", "--pilot=p", "--array=1-4", *COMMAND)
    site.wait_for_processes("pilot:p", 4)
    nodes = [node.name for node in site.admin.list_nodes()][:2]
    window = site.admin.create_maintenance(nodes, start_time=time.time() + 12, duration_s=600)
    kill_leader(site.cluster)
    schedulers = {n: p.pid for n, p in get_processes(site.cluster).items() if p.role == "scheduler"}
    for pid in schedulers.values():
        os.kill(pid, signal.SIGKILL)
    time.sleep(window.start_time + 6 - time.time())
    for node, _, end_time in site.list_periods("pilot:p"):
        assert (end_time < window.start_time) == (node in nodes)
    site.cluster.start_processes(list(schedulers))
    wait_until(lambda: not site.admin.list_maintenance()[0].unconfirmed_nodes, TIMEOUT_S, "the proofs")
    wait_until(lambda: site.admin.get_status().node_counts.get("owned") == 2, TIMEOUT_S, "the other nodes")
    site.run_cli(bob, "pilot", "stop", "p")
    charge = site.wait_for_charge("pilot:p")
    assert charge.node_s <= 2 * (charge.end_time + window.start_time) - 4 * charge.start_time
    assert charge.node_s >= 2 * (charge.end_time - charge.start_time)
