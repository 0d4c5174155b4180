"""An agent under the supplied systemd unit, in a guest with 2 cores. Only test_cgroups.py may run it."""

import asyncio
import contextlib
import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease.protocol.attempts import AttemptId, Launch
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command, LeaderAnnouncement
from nodelease.protocol.node import AgentHello, NodeReport, Probe, RankCommand
from tests.agent.harness import TIMEOUT_S, open_site, wait_until
from tests.documentation import ROOT

assert os.environ["IS_GUEST"]

USER, USER_ID = "nl-owner", 51001
UNIT_CGROUP = Path("/sys/fs/cgroup/system.slice/nodelease-agent.service")
# A restart must not boot the rest of the system, which would empty /tmp.
UNIT_OVERRIDES = "[Unit]\nDefaultDependencies=no\n[Service]\nStandardOutput=tty\n"
SPIN_SCRIPT = "timeout 2 sh -c 'while :; do :; done'"
WORKER_PROGRAM = """
import socket
channel = socket.socket(fileno=0)
while request := socket.recv_fds(channel, 1000, 2)[0]:
    data = b"x" * (int(request.split()[-1]) << 20)
    channel.send(bytes(1))
"""


def run_script(script):
    subprocess.run(["sh", "-ec", script], check=True)


def format_allocation(size_mb, then=""):
    return f"perl -e '$x = \"x\"; $x x= shift() << 20; {then}' {size_mb}"


@pytest.fixture(scope="module", autouse=True)
def install_unit():
    run_script(f"""
    ip link set lo up
    useradd --uid {USER_ID} --no-log-init -M -d / {USER}
    mkdir -p /etc/nodelease /opt/nodelease/bin
    ln -s {Path(sys.executable).with_name("nodelease")} /opt/nodelease/bin/
    cp {ROOT}/deploy/nodelease-agent.service /etc/systemd/system/
    printf '{UNIT_OVERRIDES}' >> /etc/systemd/system/nodelease-agent.service
    systemctl daemon-reload
    """)


@contextlib.asynccontextmanager
async def open_node(options="", properties="MemoryMax=infinity MemorySwapMax=infinity"):
    async with open_site() as site:
        options += " --name node1 --address 127.0.0.1:0 --slots 2"
        Path("/etc/nodelease/site.toml").write_text(
            site.config_path.read_text()
            .replace('"tls"', f'"{site.directory}/tls"')
            .replace('"output"', f'"{site.directory}/output"')
        )
        Path("/etc/nodelease/environment").write_text(f"NODELEASE_AGENT_OPTIONS={options}\n")
        shutil.rmtree("/var/lib/nodelease", ignore_errors=True)
        run_script(f"systemctl set-property --runtime nodelease-agent {properties}")
        run_script("systemctl start --job-mode=ignore-dependencies nodelease-agent")
        try:
            await receive_hello(site)
            yield site
        finally:
            run_script("systemctl stop nodelease-agent")


async def receive_hello(site):
    site.hello = await site.scheduler.receive(AgentHello)
    site.scheduler.messages.clear()
    site.scheduler.send(LeaderAnnouncement(1))
    await site.scheduler.receive(NodeReport, state="clean")


def list_cgroups():
    return sorted(path.name.rpartition(".")[2] for path in UNIT_CGROUP.glob("commands/*/"))


def test_memory_limit_ends_the_whole_task_and_spares_its_neighbor():
    async def run_test():
        async with open_node() as site:
            pilot = await site.grant_to_pilot(1, user=USER)
            wait_script = 'open F, ">started"; select $a, $a, $a, 0.01 until -e "end"'
            pilot.launch(1, format_allocation(200, wait_script), memory_mb=300)
            await site.wait_for_files("started")
            escape = f"(echo $$ > {UNIT_CGROUP}/agent/cgroup.procs) 2>/dev/null; "
            for task_id, script in enumerate(
                [format_allocation(300), "head -c 300M /dev/zero >/dev/shm/file"], 2
            ):
                pilot.launch(task_id, f"{escape}{script}; exit 0", memory_mb=100)
                outcome = await pilot.receive_outcome(task_id)
                assert (outcome.kind, outcome.exit_code) == ("exited", -9)
                assert outcome.kill_reason == "killed for exceeding memory_mb=100"
                assert outcome.kill_reason.encode() in outcome.stderr.inline
            (site.work_directory / "end").touch()
            assert (await pilot.receive_outcome(1)).exit_code == 0
            await wait_until(lambda: list_cgroups() == ["supervisor"])
            await site.revoke(2)
            await wait_until(lambda: list_cgroups() == ["supervisor"])

    asyncio.run(run_test())


def create_rank_command(site, epoch, script, **fields):
    command = Command(("sh", "-c", script), str(site.work_directory))
    log_path = site.directory / f"output/runs/job{epoch}/0.log"
    return RankCommand(command, read_clock_s() + TIMEOUT_S, str(log_path), **fields)


async def run_rank(site, epoch, script):
    addresses = {0: f"127.0.0.1:{site.hello.description.launch_port}"}
    rank = create_rank_command(site, epoch, script, node_list="node1", peer_addresses=addresses)
    site.send_grant(epoch, queue_id="", rank_command=rank)
    reports = site.scheduler.messages
    return await wait_until(
        lambda: next((each for each in reports if getattr(each, "exit_code", None) is not None), None)
    )


@pytest.mark.parametrize("option", ["", "--no-cgroups"])
def test_pipeline_that_the_oom_killer_has_cut_short_fails(option):
    script = f"{format_allocation(600)} | sort"

    async def run_test():
        async with open_node(option, "MemoryMax=500M MemorySwapMax=0") as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, script)
            outcome = await pilot.receive_outcome(1)
            assert outcome.exit_code in (-9, 137) and "memory" in outcome.kill_reason
            pilot.launch(2, "true")
            assert (await pilot.receive_outcome(2)).exit_code == 0
            await site.revoke(2)
            report = await run_rank(site, 3, script)
            assert report.exit_code == 137 and "memory" in report.kill_reason
            await site.revoke(4)
            site.scheduler.messages.clear()
            step = f"{sys.executable} -m nodelease exec -- sh -c {shlex.quote(script)}; echo $? > code"
            assert (await run_rank(site, 5, step)).exit_code == 137
            assert (site.work_directory / "code").read_text() == "137\n"

    asyncio.run(run_test())


def test_each_request_to_a_worker_has_its_own_limit():
    async def run_test():
        async with open_node() as site:
            pilot = await site.grant_to_pilot(1)
            for task_id, (memory_mb, expected_code) in enumerate(
                [(600, 0), (600, 0), (100, -9), (600, 0)], 1
            ):
                command = Command((sys.executable, "-c", WORKER_PROGRAM), worker_request=b"200")
                pilot.send(
                    Launch(pilot.create_authority(), AttemptId(task_id, 1), command, memory_mb=memory_mb)
                )
                assert (await pilot.receive_outcome(task_id)).exit_code == expected_code

    asyncio.run(run_test())


def test_task_gets_no_more_cores_than_its_slots():
    async def run_test():
        async with open_node() as site:
            pilot = await site.grant_to_pilot(1, user=USER)
            group = "/sys/fs/cgroup$(cut -d: -f3 /proc/self/cgroup)"
            pilot.launch(1, f"{SPIN_SCRIPT} & {SPIN_SCRIPT}; wait; cat {group}/cpu.max")
            outcome = await pilot.receive_outcome(1)
            assert outcome.stdout.inline == b"100000 100000\n"
            assert 0 < outcome.cpu_time_s < 1.2 * outcome.duration_s

    asyncio.run(run_test())


def test_agent_and_a_task_within_its_limit_survive_when_commands_use_all_memory_and_cores():
    async def run_test():
        async with open_node() as site:
            pilot = await site.grant_to_pilot(1, user=USER)
            pilot.launch(1, format_allocation(700, 'open F, ">started"; 1 until -e "end"'), memory_mb=800)
            await site.wait_for_files("started")
            pilot.launch(2, format_allocation(1200))
            assert (await pilot.receive_outcome(2)).kill_reason == "killed because the node ran out of memory"
            (site.work_directory / "end").touch()
            assert (await pilot.receive_outcome(1)).exit_code == 0
            await site.revoke(2)

            script = "for i in $(seq 100); do nice -n 19 sh -c 'while :; do :; done' & done; "
            script += f"while :; do {format_allocation(3000)}; touch killed; done"
            site.send_grant(3, user=USER, queue_id="", rank_command=create_rank_command(site, 3, script))
            await site.wait_for_files("killed")
            site.scheduler.messages.clear()
            site.scheduler.send(Probe())
            await site.scheduler.receive(NodeReport, epoch=3, state="owned")
            await site.revoke(4)
            assert "oom_kill 0\n" in (UNIT_CGROUP / "agent/memory.events").read_text()

    asyncio.run(run_test())


def test_killed_agent_restarts_and_ends_the_systemd_of_the_former_owner():
    async def run_test():
        async with open_node() as site:
            pilot = await site.grant_to_pilot(1, user=USER)
            pilot.launch(1, "touch started; sleep 600")
            await site.wait_for_files("started")
            variable = f"XDG_RUNTIME_DIR=/run/user/{USER_ID}"
            run_script(f"""
            install -d -o {USER} -m 700 /run/user/{USER_ID}
            systemctl set-environment {variable}
            systemctl start --job-mode=ignore-dependencies user@{USER_ID}
            setpriv --reuid {USER_ID} env {variable} systemd-run --user sleep 600
            pgrep -u {USER_ID} -x systemd
            systemctl kill --kill-whom=main --signal=KILL nodelease-agent
            """)
            await receive_hello(site)
            assert subprocess.run(["pgrep", "-u", USER, "-r", "R,S,D"]).returncode == 1
            assert list_cgroups() == ["supervisor"]

    asyncio.run(run_test())


def test_no_cgroups_option_turns_all_use_off():
    async def run_test():
        async with open_node("--no-cgroups") as site:
            pilot = await site.grant_to_pilot(1, user=USER)
            pilot.launch(1, format_allocation(300), memory_mb=100)
            assert (await pilot.receive_outcome(1)).exit_code == 0
            assert not list(UNIT_CGROUP.glob("*/"))

    asyncio.run(run_test())


def test_agent_leaves_a_shared_cgroup_alone():
    async def run_test():
        async with open_site() as site:
            command = [sys.executable, "-m", "nodelease", "agent", "run", "--cgroups", "--name=node1"]
            command += [f"--config={site.config_path}", f"--run-directory={site.directory}/run"]
            result = subprocess.run([*command, "--address=127.0.0.1:0"], capture_output=True, text=True)
            assert (result.returncode, "Delegate=yes" in result.stderr) == (2, True), result
            assert not list(Path("/sys/fs/cgroup/system.slice/check.service").glob("*/"))

    asyncio.run(run_test())
