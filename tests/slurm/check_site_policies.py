"""An unprivileged bridge, and the policies of a QOS. test_real_slurm.py runs this file."""

import contextlib
import pwd
import resource
import shutil
import subprocess
import sys

import pytest

from tests.slurm.private_slurm import replace_config_lines, run_slurm_command
from tests.slurm.support import (
    NODE_COUNT,
    TIMEOUT_S,
    check_gate,
    fill_pool,
    list_holders,
    list_pool_nodes,
    read_job,
    wait_for,
    wait_for_probes,
)

ACCOUNT = pwd.getpwnam("nobody")
ACCOUNT_OPTIONS = {"user": ACCOUNT.pw_uid, "group": ACCOUNT.pw_gid, "extra_groups": [], "cwd": "/"}


def start_unprivileged_bridge(site):
    try:
        subprocess.run([sys.executable, "-c", "import nodelease"], check=True, **ACCOUNT_OPTIONS)
    except (PermissionError, subprocess.CalledProcessError):
        pytest.skip(f"the account {ACCOUNT.pw_name} cannot run {sys.executable}")
    directories = (site.cluster.state_directory.parent, site.workload.evidence.directory.parent)
    subprocess.run(["chown", "--recursive", ACCOUNT.pw_name, *directories], check=True)
    site.slurm.directory.chmod(0o1777)  # The holders' TMPDIR.
    site.start_bridge(**ACCOUNT_OPTIONS)


@pytest.mark.parametrize("private_data", [[], ["PrivateData=jobs"]], ids=["public", "private_data"])
def test_unprivileged_bridge_serves_pilots_and_urgent_scripts(start_site, private_data):
    site = start_site(*private_data, starts_bridge=False)
    start_unprivileged_bridge(site)
    fill_pool(site)
    assert {read_job(job_id)["UserId"].partition("(")[0] for job_id in list_holders()} == {ACCOUNT.pw_name}

    call = site.workload.request_urgent(3, deadline_s=60)
    assert call.status == "granted", call.reason
    assert site.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S).state == "succeeded"
    wait_for(lambda: site.client.get_pilot("work").node_count == NODE_COUNT)
    site.workload.wait_until_busy(TIMEOUT_S, NODE_COUNT)

    site.workload.submit_slurm_job("slurm:big", 1, "--nodes=2")
    wait_for_probes(site, "slurm:big", 2)
    wait_for(lambda: site.client.get_pilot("work").node_count == NODE_COUNT)
    assert 3 * 2 <= check_gate(site).requeued_task_count <= (3 + 2) * 2


def test_unprivileged_bridge_borrows_planned_nodes(start_site):
    site = start_site(
        starts_bridge=False, loan_partition="loan", min_loan_s=60, loan_slack_s=5, task_duration_s=5
    )
    start_unprivileged_bridge(site)
    run_slurm_command(
        "sbatch", "--exclusive", "--nodes=5", "--time=30", "--output=/dev/null", "--wrap=sleep 600"
    )
    run_slurm_command(
        "sbatch", "--exclusive", f"--nodes={NODE_COUNT}", "--time=10", "--output=/dev/null", "--wrap=true"
    )
    wait_for(lambda: "planned" in run_slurm_command("sinfo", "--format=%T"))
    site.workload.start_pilot("work", 1, max_nodes=NODE_COUNT)
    site.workload.wait_until_busy(TIMEOUT_S, 3, slot_fraction=0.8)
    assert sum(len(loan.nodes) for loan in site.client.list_loans()) == 2
    check_gate(site)


@contextlib.contextmanager
def run_accounting(slurm, port, *account_commands):
    """Run MariaDB, slurmdbd and the commands of sacctmgr, and restart slurmctld with preemption by QOS."""
    directory = slurm.directory
    with contextlib.ExitStack() as stack:

        def start_daemon(*argv):
            stack.callback(stack.enter_context(subprocess.Popen(argv, cwd=directory)).kill)

        options = ["--no-defaults", f"--datadir={directory}/database", f"--tmpdir={directory}", "--user=root"]
        run_slurm_command("mariadb-install-db", *options)
        options += [f"--socket={directory}/database.sock", f"--port={port + 1}", "--bind-address=127.0.0.1"]
        start_daemon("mariadbd", *options, "--skip-grant-tables")
        wait_for((directory / "database.sock").exists)
        (directory / "slurmdbd.conf").touch(0o600)
        (directory / "slurmdbd.conf").write_text(
            f"DbdHost=localhost\nDbdPort={port}\nPidFile={directory}/slurmdbd.pid\nSlurmUser=root\n"
            f"AuthInfo=socket={directory}/munge.sock\nStorageType=accounting_storage/mysql\n"
            f"StorageHost=127.0.0.1\nStoragePort={port + 1}\nStorageUser=root\n"
        )
        start_daemon("slurmdbd", "-D")
        slurm.stop_controller()
        new_lines = [
            "PreemptType=preempt/qos",
            "AccountingStorageType=accounting_storage/slurmdbd",
            "AccountingStorageHost=localhost",
            f"AccountingStoragePort={port}",
            f"AccountingStoragePass={directory}/munge.sock",
            "AccountingStorageEnforce=qos,limits",
        ]
        lines = replace_config_lines(slurm.config_path.read_text().splitlines(), new_lines)
        slurm.config_path.write_text("\n".join([*lines, ""]))
        wait_for(lambda: subprocess.run(["sacctmgr", "list", "cluster"], capture_output=True).returncode == 0)
        for state_path in (directory / "state").iterdir():  # slurmdbd assigns the cluster's id.
            state_path.unlink()
        for arguments in account_commands:
            run_slurm_command("sacctmgr", "--immediate", *arguments.split())
        slurm.start_controller()
        slurm.wait_until_idle()
        yield


needs_accounting = pytest.mark.skipif(
    not all(map(shutil.which, ("mariadbd", "slurmdbd"))),
    reason="needs the packages mariadb-server and slurmdbd",
)


@needs_accounting
def test_pool_grows_to_the_limit_of_submitted_jobs_and_status_says_why_it_stops(start_site, base_port):
    site = start_site(starts_bridge=False)
    commands = ("add cluster private", "modify qos normal set MaxSubmitJobsPerUser=3")
    with run_accounting(site.slurm, base_port + 98, *commands):
        site.start_bridge()
        site.workload.start_pilot("work", 1, max_nodes=NODE_COUNT)
        site.workload.wait_until_busy(TIMEOUT_S, 3)
        [warning] = wait_for(
            lambda: [w for w in site.client.get_status().warnings if "has 3 holder jobs" in w]
        )
        assert "QOSMaxSubmitJobPerUserLimit" in warning
        run_slurm_command(
            "sacctmgr", "--immediate", "modify", "qos", "normal", "set", "MaxSubmitJobsPerUser=-1"
        )
        site.workload.wait_until_busy(TIMEOUT_S, NODE_COUNT)
        wait_for(lambda: not site.client.get_status().warnings)
        check_gate(site)


def test_holders_and_scripts_have_the_resource_limits_of_slurmd(start_site):
    site = start_site(starts_bridge=False, min_nodes=1)
    site.start_bridge(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_MEMLOCK, (4096, 4096)))
    wait_for(lambda: list_pool_nodes(site))
    directory, expected = site.workload.evidence.directory, subprocess.check_output(["sh", "-c", "ulimit -l"])
    (script_path := directory / "limit.sh").write_text('#!/bin/sh\nulimit -l > "$1"\n')
    job = site.client.submit_job(["sh", str(script_path), str(directory / "job")], nodes=1, walltime_s=60)
    assert site.client.wait_for_job(job.id, timeout_s=TIMEOUT_S).state == "succeeded"
    options = {"nodes": 1, "deadline_s": 60, "walltime_s": 60, "is_batch_script": True}
    request = site.client.request_urgent(
        [str(script_path), str(directory / "script")], working_directory=str(directory), **options
    )
    assert site.client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"
    assert (directory / "job").read_bytes() == (directory / "script").read_bytes() == expected != b"4\n"


@needs_accounting
@pytest.mark.parametrize(("mode", "grace_s"), [("cancel", 60), ("requeue", 0)])
def test_preemption_by_qos_loses_no_task(start_site, base_port, mode, grace_s):
    site = start_site(starts_bridge=False, submit_options=["--qos=low"])
    commands = (
        f"add qos low PreemptMode={mode} GraceTime={grace_s}",
        "add qos high Preempt=low",
        "add cluster private",
        "modify user root set qos=normal,low,high",
    )
    with run_accounting(site.slurm, base_port + 98, *commands):
        site.start_bridge()
        fill_pool(site)
        holders = list_holders()
        with site.workload.record_interruption(site.slurm.node_names):
            site.workload.submit_slurm_job("slurm:big", 1, "--nodes=3", "--qos=high")
            wait_for_probes(site, "slurm:big", 3)
        assert len(holders.keys() - list_holders().keys()) == 3
        wait_for(lambda: site.client.get_pilot("work").node_count == NODE_COUNT)
        site.workload.wait_until_busy(TIMEOUT_S, NODE_COUNT)

        call = site.workload.request_urgent(2, deadline_s=60)
        assert call.status == "granted", call.reason
        assert site.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S).state == "succeeded"
        assert 3 * 2 <= check_gate(site).requeued_task_count <= (3 + 2) * 2


@needs_accounting
def test_guaranteed_holders_of_a_qos_preempt_and_are_not_preempted(start_site, base_port):
    site = start_site(starts_bridge=False, submit_options=["--qos=low"], urgent_qos="top")
    commands = (
        "add qos low PreemptMode=cancel GraceTime=60",
        "add qos high Preempt=low",
        "add qos top Preempt=low",
        "add cluster private",
        "modify user root set qos=normal,low,high,top",
    )
    with run_accounting(site.slurm, base_port + 98, *commands):
        site.start_bridge()
        fill_pool(site)
        site.client.create_reservation("shift", user="root", nodes=3, start_time="now", duration_s="8h")
        options = ("--array=1-2", "--nodes=5", "--exclusive", "--qos=high", "--output=/dev/null")
        run_slurm_command("sbatch", *options, "--wrap=sleep 900")
        wait_for(lambda: len(list_pool_nodes(site)) == 3)
        assert (
            site.client.request_urgent(["true"], nodes=3, deadline_s=60, walltime_s=60, grace_s=0).status
            == "granted"
        )
