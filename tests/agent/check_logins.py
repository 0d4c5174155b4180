"""A dedicated node with a real sshd and atd, set up as the manual says. Only test_logins.py may run it."""

import asyncio
import contextlib
import fcntl
import os
import shlex
import shutil
import socket
import subprocess

import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import NodeReport
from nodelease.verify.waiting import wait_until as wait_synchronously
from tests.agent.harness import open_site, wait_until
from tests.documentation import ROOT, find_code_block

assert os.environ["HAS_PRIVATE_ACCOUNTS"]

USER_IDS = {"nl-owner": 51001, "nl-other": 51002, "nl-exempt": 51003, "nl-system": 951}
KEY_PATH = "/run/key"
# A daemon that changes its pid all the time. Its lock on descriptor 9 shows that it lives.
FORKING_DAEMON = (
    "perl -e 'open F, q(>), shift; close F; while (1) { fork and exit; select $a, $a, $a, 0.001 }'"
)


@pytest.fixture(scope="module", autouse=True)
def start_login_daemons():
    setup_script = f"""
    ssh-keygen -q -t ed25519 -N '' -f {KEY_PATH}
    install -d /run/sshd
    install -d -o daemon -g daemon -m 1770 /var/spool/cron/atjobs /var/spool/cron/atspool
    install -o daemon -g daemon -m 600 /dev/null /var/spool/cron/atjobs/.SEQ
    """
    for name, user_id in USER_IDS.items():
        setup_script += f"useradd --uid {user_id} --no-log-init -M -d / -s /bin/sh -p '*' {name}\n"
    setup_script += find_code_block("docs/administration.md", "sh", "nodelease.pam")
    subprocess.run(["sh", "-ec", setup_script], cwd=ROOT, check=True)
    options = [
        "UsePAM=yes",
        "ListenAddress=127.0.0.1",
        f"AuthorizedKeysFile={KEY_PATH}.pub",
        "StrictModes=no",
    ]
    sshd = [shutil.which("sshd"), "-Def", os.devnull, "-h", KEY_PATH, *(f"-o{option}" for option in options)]
    with contextlib.ExitStack() as stack:
        for command in (sshd, ["atd", "-f"]):
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_synchronously(is_sshd_listening, 60, "sshd listens")
        yield


def is_sshd_listening():
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", 22)) == 0


async def run_over_ssh(user, script):
    options = ["BatchMode=yes", "StrictHostKeyChecking=no", f"UserKnownHostsFile={os.devnull}"]
    command = ["ssh", "-nF", os.devnull, "-i", KEY_PATH, *(f"-o{option}" for option in options)]
    result = await asyncio.to_thread(subprocess.run, [*command, f"{user}@127.0.0.1", script])
    return result.returncode


def create_script(site, name, command="touch {}; exec sleep 600"):
    return f"cd {site.work_directory}; exec 9>{name}.lock; flock 9; {command.format(name)}"


def is_alive(site, name):
    return subprocess.run(["flock", "-n", site.work_directory / f"{name}.lock", "true"]).returncode != 0


async def start_daemon_over_ssh(site, user, name, *command):
    script = shlex.quote(create_script(site, name, *command))
    assert await run_over_ssh(user, f"setsid sh -c {script} >/dev/null 2>&1 &") == 0
    await site.wait_for_files(name)


@contextlib.asynccontextmanager
async def open_node(*extra_options):
    """Start the agent with the command line of the supplied unit."""
    async with open_site() as site:
        with site.config_path.open("a") as file:
            file.write('node.exempt_users = ["nl-exempt"]\n')
        unit_line = (ROOT / "deploy/nodelease-agent.service").read_text().partition("ExecStart=")[2]
        arguments = unit_line.partition("$")[0].split()[1:]
        arguments[arguments.index("--config") + 1] = site.config_path
        arguments[arguments.index("--run-directory") + 1] = site.directory / "run"
        site.arguments = ["-m", "nodelease", *arguments, "--no-cgroups", *extra_options]
        site.arguments += ["--name=node1", "--address=127.0.0.1:0"]
        await start_agent(site)
        yield site


async def start_agent(site):
    await site.start_daemon(*site.arguments)
    await site.scheduler.receive(NodeReport, state="clean")


def test_only_the_owner_logs_in_and_its_processes_end_at_the_handoff():
    async def run_test():
        async with open_node() as site:
            script = create_script(site, "other")
            with subprocess.Popen(["sh", "-c", script], user="nl-other") as other_process:
                assert await run_over_ssh("nl-owner", "true") != 0
                await site.grant_to_pilot(1, user="nl-owner")
                assert await run_over_ssh("nl-other", "true") != 0
                await start_daemon_over_ssh(site, "nl-owner", "daemon")
                forking_command = FORKING_DAEMON.replace("{", "{{").replace("}", "}}") + " {}"
                await start_daemon_over_ssh(site, "nl-owner", "forking", forking_command)
                at_script = f"echo {shlex.quote(create_script(site, 'at'))} | at now"
                assert await run_over_ssh("nl-owner", at_script) == 0
                session = asyncio.create_task(run_over_ssh("nl-owner", create_script(site, "session")))
                await site.wait_for_files("at", "session", "other")
                names = ["daemon", "forking", "at", "session", "other"]
                assert all(is_alive(site, name) for name in names)

                await site.revoke(2)
                assert [name for name in names if is_alive(site, name)] == ["other"]
                assert await session != 0
                assert await run_over_ssh("nl-owner", "true") != 0
                other_process.kill()

    asyncio.run(run_test())


def test_processes_end_at_the_end_time_without_a_scheduler_and_after_a_restart():
    async def run_test():
        async with open_node() as site:
            await site.grant_to_pilot(1, user="nl-owner")
            await start_daemon_over_ssh(site, "nl-owner", "orphan")
            site.process.kill()
            shutil.rmtree(site.directory / "run", ignore_errors=True)
            await start_agent(site)
            assert not is_alive(site, "orphan")

            with subprocess.Popen(["sleep", "600"], user="nl-other") as process:
                site.send_grant(3, user="nl-other", end_by_s=read_clock_s() + 2)
                await wait_until(lambda: process.poll() == -9)

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("user", "options"),
    [("root", []), ("nl-system", []), ("nobody", []), ("nl-exempt", []), ("nl-owner", ["--no-dedicated"])],
)
def test_processes_of_other_kinds_of_accounts_and_of_a_shared_machine_are_left_alone(user, options):
    async def run_test():
        async with open_node(*options) as site:
            with subprocess.Popen(["sleep", "600"], user=user) as process:
                await site.grant_to_pilot(1, user=user)
                await site.revoke(2)
                exit_code = process.poll()
                process.kill()
            assert exit_code is None
            assert await run_over_ssh("nl-exempt", "true") == await run_over_ssh("nl-system", "true") == 0

    asyncio.run(run_test())


def test_only_system_accounts_log_in_before_the_first_start_of_the_agent():
    shutil.rmtree("/run/nodelease", ignore_errors=True)
    assert asyncio.run(run_over_ssh("nl-other", "true")) != 0
    assert asyncio.run(run_over_ssh("nl-system", "true")) == 0


def test_process_of_an_unknown_account_keeps_the_node_from_being_clean_after_a_failed_lookup():
    async def run_test():
        async with open_node() as site:
            site.process.kill()
            site.process.wait()
            with open("/run/nodelease/owner", "w") as file:
                file.write("nl-unresolved")
            await site.start_daemon(*site.arguments)
            assert "user_id=51009" in (await site.scheduler.receive(NodeReport, state="faulty")).detail

    with subprocess.Popen(["sleep", "600"], user=51009) as process:
        try:
            asyncio.run(run_test())
        finally:
            process.kill()


@pytest.mark.parametrize("module_type", ["account", "session"])
def test_slow_login_ends_with_the_grant(module_type):
    async def run_test():
        async with open_node() as site:
            await site.grant_to_pilot(1, user="nl-owner")
            with open("/run/login.lock", "w") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                session = asyncio.create_task(run_over_ssh("nl-owner", "true"))
                await wait_until(lambda: os.path.exists("/run/permitted"))
                await site.revoke(2)
            assert await session != 0

    shutil.copy("/etc/pam.d/sshd", "/run/sshd.pam")
    with open("/etc/pam.d/sshd", "a") as file:
        phase = "open_session" if module_type == "session" else module_type
        # The lock delays the login until the node is clean, and the sleep until after the second sweep.
        for command in ("touch /run/permitted", "flock /run/login.lock /bin/sleep 2"):
            file.write(f"{module_type} optional pam_exec.so type={phase} /bin/{command}\n")
    try:
        asyncio.run(run_test())
    finally:
        shutil.copy("/run/sshd.pam", "/etc/pam.d/sshd")
        os.unlink("/run/permitted")
