"""A real agent with real processes. A task's lock on a file is the independent evidence that it lives."""

import asyncio
import contextlib
import fcntl
import functools
import inspect
import os
import pwd
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from nodelease.agent.deadlines import CLOSE_TIMEOUT_S, ORDERLY_END_LEAD_S
from nodelease.agent.spool import Spool
from nodelease.agent.supervisor.output import MAX_INLINE_BYTES
from nodelease.config import Timeouts
from nodelease.linux import open_pidfd, signal_pidfd
from nodelease.protocol.attempts import (
    AttemptId,
    Cancel,
    ConfirmOutcomes,
    Output,
    OutputChunk,
    OwnershipEnded,
    ReadOutput,
    Rejected,
)
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, RankCommand, RenewNode
from tests.agent.harness import (
    AGENT_SCRIPT,
    CURRENT_USER,
    QUEUE_ID,
    list_children,
    list_inits,
    list_keepers,
    list_main_processes,
    open_site,
    stop_process,
    wait_until,
)

IS_ROOT = os.geteuid() == 0
AGENT_USERS = [CURRENT_USER, "nobody"] if IS_ROOT else [CURRENT_USER]

# Every descendant inherits descriptor 9, so the lock is free only when all of them are dead.
LOCK = "exec 9>>{0}.lock; flock -s 9; "
SLEEP_SCRIPT = LOCK + "touch {0}; exec sleep 600"
TERM_IGNORER = LOCK + "trap '' TERM; touch {0}; sleep 600; sleep 600"
TERM_HANDLER = LOCK + "trap 'exit 0' TERM; touch {0}; while :; do sleep 0.05; done"
DAEMON = LOCK + "(setsid env -i sh -c \"trap '' TERM; : >{0}; /bin/sleep 600; :\" >/dev/null 2>&1 &); "
WAIT_FOR = "until [ -e {0} ]; do sleep 0.01; done; "


def with_agent(test):
    """Run an asynchronous test against a started agent, both privileged and unprivileged if possible."""

    async def run_in_site(agent_user, arguments):
        async with open_site(agent_user) as site:
            await site.start_daemon()
            await test(site, **arguments)

    @functools.wraps(test)
    def run_test(site, **arguments):
        asyncio.run(run_in_site(site, arguments))

    assert next(iter(inspect.signature(test).parameters)) == "site"
    return pytest.mark.parametrize("site", AGENT_USERS)(run_test)


def is_alive(site, name):
    with open(site.work_directory / f"{name}.lock") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def find_containment(site):
    """Return the pids of the keeper, the supervisor and the init that have commands."""
    for keeper_pid in list_keepers(site):
        for supervisor_pid in list_children(keeper_pid):
            if list_main_processes(supervisor_pid):
                init_pid = list_inits(supervisor_pid)[0]  # A spare's is younger.
                return {"keeper": keeper_pid, "supervisor": supervisor_pid, "init": init_pid}
    raise AssertionError("no supervisor has commands")


def read_spool(site):
    spool = Spool(site.directory / "run")
    try:
        return spool.load_outcomes()
    finally:
        spool.close_file()


@with_agent
async def test_task_gets_minimal_environment_and_inline_output(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(7, ("env",), environment={"A": "b c", "NODELEASE_NODE": "other"}, array_index=3, gpus=2)
    pilot.launch(8, "pwd; echo error >/dev/stderr; cat; exit 3")
    lines = (await pilot.receive_outcome(7)).stdout.inline.decode().splitlines()
    environment = dict(line.split("=", 1) for line in lines)
    assert all(environment.pop(name) for name in ("PATH", "HOME", "LANG", "TMPDIR"))
    assert environment.pop("NODELEASE_CHECKPOINT_PIPE").startswith("/")
    thread_variables = environment.pop("NODELEASE_RUN_VARIABLES").split(",")
    assert all(
        environment.pop(name).isdigit() for name in [*thread_variables, "NODELEASE_DEFAULT_THREAD_COUNT"]
    )
    assert environment == {
        "NODELEASE_SLOTS": "1",
        "USER": site.agent_user,
        "A": "b c",
        "PWD": str(site.work_directory),
        "CUDA_VISIBLE_DEVICES": "0,1",
        "ZE_AFFINITY_MASK": "0,1",
        "NODELEASE_NODE": "node1",
        "NODELEASE_OWNER": "pilot:p",
        "NODELEASE_EPOCH": "1",
        "NODELEASE_TASK_ID": "7",
        "NODELEASE_ATTEMPT": "1",
        "NODELEASE_ARRAY_INDEX": "3",
    }
    outcome = await pilot.receive_outcome(8)
    assert (outcome.kind, outcome.exit_code, outcome.stderr) == ("exited", 3, Output(b"error\n"))
    assert outcome.stdout == Output(f"{site.work_directory}\n".encode())
    assert not [path for path in (site.directory / "output").glob("*/**/*") if path.is_file()]


@with_agent
async def test_task_inherits_no_descriptor_or_signal_disposition(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, ("ls", "/proc/self/fd"))
    pilot.launch(2, ("grep", "-E", "^(SigIgn|SigBlk)", "/proc/self/status"))
    assert (await pilot.receive_outcome(1)).stdout.inline.split() == [b"0", b"1", b"2", b"3"]
    masks = (await pilot.receive_outcome(2)).stdout.inline.split()[1::2]
    assert [int(mask, 16) & 0x7FFFFFFF for mask in masks] == [0, 0]


@with_agent
async def test_program_is_resolved_with_the_path_of_the_command(site):
    (site.work_directory / "program").write_text("#!/bin/sh\necho found\n")
    (site.work_directory / "program").chmod(0o755)
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, ("program",), environment={"PATH": str(site.work_directory)})
    pilot.launch(2, ("./program",))
    for task_id in (1, 2):
        assert (await pilot.receive_outcome(task_id)).stdout == Output(b"found\n")


@with_agent
async def test_command_that_cannot_start_exits_127_with_the_cause(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, ("no-such-program",))
    pilot.launch(2, ("true",), working_directory="/no/such/directory")
    pilot.launch(3, ("echo", "a\0b"))
    pilot.launch(4, ())
    pilot.launch(5, ("true",), environment={"A=B": "c"})
    pilot.launch(6, ("true", "x" * 2**20))
    (site.work_directory / "script").write_bytes(b"#!/bin/sh\r\ntrue\r\n")
    (site.work_directory / "script").chmod(0o755)
    pilot.launch(7, ("./script",))
    causes = ["no-such-program", "/no/such/directory", "null byte", "argv", "environment", "too long", "CRLF"]
    for task_id, cause in enumerate(causes, 1):
        outcome = await pilot.receive_outcome(task_id)
        assert (outcome.kind, outcome.exit_code) == ("exited", 127)
        assert cause in outcome.stderr.inline.decode()


@with_agent
async def test_large_output_is_a_file_and_readable_while_running(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, "seq 100000; echo small >&2; touch printed; " + WAIT_FOR.format("finish"))
    await site.wait_for_files("printed")
    for request_id, (stream, expected_prefix) in enumerate((("stdout", b"2\n3\n"), ("stderr", b"all\n"))):
        pilot.send(ReadOutput(request_id, QUEUE_ID, AttemptId(1, 1), stream, 2))
        assert (await pilot.receive(OutputChunk, request_id=request_id)).data.startswith(expected_prefix)
    pilot.send(ReadOutput(5, "other-queue", AttemptId(1, 1), "stdout", 0))
    assert (await pilot.receive(OutputChunk, request_id=5)).data is None
    (site.work_directory / "finish").touch()
    outcome = await pilot.receive_outcome(1)
    assert Path(outcome.stdout.path).read_text() == "".join(f"{number}\n" for number in range(1, 100001))
    assert outcome.stderr == Output(b"small\n")


@with_agent
async def test_outcome_has_the_cause_of_incomplete_output(site):
    (site.directory / "output/tasks").touch()
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, "seq 100000")
    outcome = await pilot.receive_outcome(1)
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)
    assert len(outcome.stdout.inline) == MAX_INLINE_BYTES
    assert "Not a directory" in outcome.output_error


@with_agent
async def test_daemon_dies_with_its_own_attempt_only(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, DAEMON.format("long") + "sleep 600")
    await site.wait_for_files("long")
    pilot.launch(2, DAEMON.format("short") + WAIT_FOR.format("short"))
    assert (await pilot.receive_outcome(2)).exit_code == 0
    assert not is_alive(site, "short")
    pids = find_containment(site)
    assert len(list_main_processes(pids["supervisor"])) == 1
    assert len(list_children(pids["init"])) == 1  # The daemon of task 1.
    pilot.send(Cancel(pilot.create_authority(), AttemptId(1, 1)))
    assert (await pilot.receive_outcome(1)).kind == "cancelled"
    assert not is_alive(site, "long")


@with_agent
async def test_daemon_that_changes_its_tag_still_dies_with_its_attempt(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, ("bash", "-c", "ulimit -x 1; " + DAEMON.format("task") + WAIT_FOR.format("task")))
    assert (await pilot.receive_outcome(1)).exit_code == 0
    assert not is_alive(site, "task")


def test_daemon_dies_with_its_attempt_where_a_private_proc_is_forbidden():
    prologue = """
from unittest.mock import patch
patch("nodelease.linux.mount_proc", side_effect=PermissionError).start()
"""

    async def run_test():
        async with open_site() as site:
            await site.start_daemon("-c", prologue + AGENT_SCRIPT, site.directory, CURRENT_USER)
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, SLEEP_SCRIPT.format("other"))
            pilot.launch(2, DAEMON.format("task") + WAIT_FOR.format("task") + WAIT_FOR.format("other"))
            assert (await pilot.receive_outcome(2)).exit_code == 0
            assert (is_alive(site, "task"), is_alive(site, "other")) == (False, True)

    asyncio.run(run_test())


def test_agent_refuses_to_start_without_pid_namespaces():
    prologue = """
from unittest.mock import patch
patch("nodelease.linux.unshare_namespaces", side_effect=PermissionError("forbidden")).start()
"""

    async def run_test():
        async with open_site() as site:
            command = [sys.executable, "-c", prologue + AGENT_SCRIPT, site.directory, CURRENT_USER]
            result = subprocess.run(command, capture_output=True, text=True)
            assert result.returncode == 1
            assert "cannot create a PID namespace: forbidden; run the agent as root" in result.stderr

    asyncio.run(run_test())


@with_agent
async def test_time_limit_kills_the_attempt(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, ("sleep", "600"), time_limit_s=2)  # A start that takes longer has no exit code.
    outcome = await pilot.receive_outcome(1)
    assert (outcome.kind, outcome.exit_code) == ("timed_out", -signal.SIGKILL)


@pytest.mark.parametrize("grace_s", [0.0, 0.5])
@with_agent
async def test_clean_means_that_every_process_is_dead(site, grace_s):
    scripts = {
        "sleeper": SLEEP_SCRIPT,
        "ignorer": TERM_IGNORER,
        "handler": TERM_HANDLER,
        "daemon": DAEMON + "sleep 600",
        "stopped": LOCK + "touch {0}; kill -STOP $$",
    }
    pilot = await site.grant_to_pilot(1)
    for task_id, (name, script) in enumerate(scripts.items()):
        pilot.launch(task_id, "echo partial; " + script.format(name))
    await site.wait_for_files(*scripts)
    assert all(is_alive(site, name) for name in scripts)
    await site.revoke(2, grace_s)
    assert not any(is_alive(site, name) for name in scripts)
    await pilot.receive(OwnershipEnded, epoch=1)
    outcomes = [await pilot.receive_outcome(task_id) for task_id in range(len(scripts))]
    assert {(outcome.kind, outcome.stdout.inline) for outcome in outcomes} == {("reclaimed", b"partial\n")}
    pilot.launch(9, "touch late")
    assert (await pilot.receive(Rejected)).reason == "epoch"
    successor = await site.grant_to_pilot(3)
    successor.launch(10, "ls late")
    assert (await successor.receive_outcome(10)).exit_code != 0


@with_agent
async def test_exit_0_after_sigterm_is_reclaimed_and_ends_the_grace(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, TERM_HANDLER.format("task"))
    await site.wait_for_files("task")
    await site.revoke(2, grace_s=500)
    outcome = await pilot.receive_outcome(1)
    assert (outcome.kind, outcome.exit_code) == ("reclaimed", 0)


@pytest.mark.parametrize("grace_s", [0.0, 500.0])
@with_agent
async def test_task_that_ended_unreaped_before_the_signal_is_exited(site, grace_s):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, (LOCK + "touch {0}; ").format("task") + WAIT_FOR.format("finish"))
    await site.wait_for_files("task")
    supervisor_pid = find_containment(site)["supervisor"]
    await stop_process(supervisor_pid)
    (site.work_directory / "finish").touch()
    await wait_until(
        lambda: ") Z " in Path(f"/proc/{list_main_processes(supervisor_pid)[0]}/stat").read_text()
    )
    await site.revoke(2, grace_s)
    outcome = await pilot.receive_outcome(1)
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


@with_agent
async def test_stopped_control_processes_do_not_block_a_revoke(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, TERM_IGNORER.format("task"))
    await site.wait_for_files("task")
    for pid in find_containment(site).values():
        os.kill(pid, signal.SIGSTOP)
    await site.revoke(2)
    assert not is_alive(site, "task")
    assert (await pilot.receive_outcome(1)).kind == "reclaimed"


async def start_task_and_stop_agent(site, task_id, deadline_field, duration_s):
    """Return the pilot, or None if the agent, keeper and init were not stopped before the grant's end."""
    end_s, name = read_clock_s() + duration_s, f"task{task_id}"
    margin_s = Timeouts().return_margin_s if deadline_field == "end_by_s" else 0
    pilot = await site.grant_to_pilot(1, is_loan=True, **{deadline_field: end_s + margin_s})

    def is_late():
        return read_clock_s() >= end_s - ORDERLY_END_LEAD_S

    pilot.launch(task_id, DAEMON.format(name) + "sleep 600")
    await wait_until(lambda: (site.work_directory / name).exists() or is_late())
    try:
        for pid in (site.process.pid, *find_containment(site).values()):
            os.kill(pid, signal.SIGSTOP)
        assert is_alive(site, name)
    except (AssertionError, OSError):
        if not is_late():
            raise
    return None if is_late() else pilot


@pytest.mark.parametrize(
    ("deadline_field", "end_reason", "kind"),
    [("lease_until_s", "lease_expired", "lost"), ("end_by_s", "end_time", "reclaimed")],
)
@pytest.mark.cores(2)
@with_agent
async def test_kernel_timer_kills_while_all_control_processes_are_stopped(
    site, deadline_field, end_reason, kind
):
    for task_id, duration_s in enumerate((2, 10, 40), 1):
        if pilot := await start_task_and_stop_agent(site, task_id, deadline_field, duration_s):
            break
        site.process.kill()  # The machine was too slow for the set-up, so nothing has been tested yet.
        site.process.wait()
        await site.start_daemon()
    assert pilot, f"the set-up has not finished within {duration_s=}"
    site.scheduler.send(RenewNode(1, read_clock_s() + 600))
    pilot.launch(100, "touch late")
    await wait_until(lambda: not is_alive(site, f"task{task_id}"))
    site.process.send_signal(signal.SIGCONT)
    assert (await site.scheduler.receive(NodeReport, state="ended")).end_reason == end_reason
    assert (await pilot.receive(Rejected)).reason == "ended"
    assert (await pilot.receive_outcome(task_id)).kind == kind
    assert not (site.work_directory / "late").exists()


@with_agent
async def test_renewal_moves_the_kernel_timer(site):
    lease_until_s = read_clock_s() + 1.5
    site.send_grant(1, lease_until_s=lease_until_s)
    site.scheduler.send(RenewNode(1, lease_until_s + 600))
    pilot = await site.attach_pilot(1)
    pilot.launch(1, SLEEP_SCRIPT.format("task"))
    await site.wait_for_files("task")
    await wait_until(lambda: read_clock_s() > lease_until_s + 0.3)
    assert is_alive(site, "task")


@pytest.mark.parametrize("keeper_signal", [0, signal.SIGSTOP, signal.SIGKILL], ids=["idle", "stop", "kill"])
@with_agent
async def test_keeper_and_its_former_timers_do_not_affect_later_grants(site, keeper_signal):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, SLEEP_SCRIPT.format("first"))
    await site.wait_for_files("first")
    keeper_pidfd = open_pidfd(find_containment(site)["keeper"])
    await site.revoke(2)
    with contextlib.suppress(ProcessLookupError):  # Under load, its timer may have fired already.
        signal_pidfd(keeper_pidfd, keeper_signal)
    os.close(keeper_pidfd)
    site.send_grant(3)
    await site.revoke(4)
    pilot = await site.grant_to_pilot(5)
    pilot.launch(2, SLEEP_SCRIPT.format("second"))
    await site.wait_for_files("second")
    await asyncio.sleep(CLOSE_TIMEOUT_S + 0.2)  # Past the kernel timers of the earlier grants.
    assert is_alive(site, "second")
    assert not is_alive(site, "first")


@pytest.mark.parametrize("victim", ["keeper", "supervisor", "init"])
@with_agent
async def test_killed_control_process_ends_the_grant(site, victim):
    pilot = await site.grant_to_pilot(1, user="nobody")
    pilot.launch(1, DAEMON.format("task") + "sleep 600")
    await site.wait_for_files("task")
    os.kill(find_containment(site)[victim], signal.SIGKILL)
    assert (await site.scheduler.receive(NodeReport, state="ended")).end_reason == "containment_lost"
    assert not is_alive(site, "task")
    assert (await pilot.receive_outcome(1)).kind == "lost"


@with_agent
async def test_outcome_survives_a_stopped_then_killed_agent_until_confirmed(site):
    pilot = await site.grant_to_pilot(1, user="nobody")
    pilot.launch(1, "touch started; " + WAIT_FOR.format("finish") + "echo result")
    pilot.launch(2, DAEMON.format("task") + "sleep 600")
    await site.wait_for_files("started", "task")
    site.process.send_signal(signal.SIGSTOP)
    (site.work_directory / "finish").touch()
    await wait_until(lambda: read_spool(site))
    site.process.kill()
    await wait_until(lambda: not is_alive(site, "task"))
    await site.start_daemon()
    await site.revoke(2)
    pilot = await site.attach_pilot(1)
    assert pilot.attached.state == "ended"
    assert [(item.kind, item.stdout) for item in pilot.attached.outcomes] == [("exited", Output(b"result\n"))]
    pilot.send(ConfirmOutcomes(QUEUE_ID, [AttemptId(1, 1)]))
    await wait_until(lambda: not read_spool(site))


@with_agent
async def test_successor_without_run_directory_kills_what_is_left_before_its_hello(site):
    pilot = await site.grant_to_pilot(1, user="nobody")
    pilot.launch(1, DAEMON.format("task") + "sleep 600")
    await site.wait_for_files("task")
    site.process.send_signal(signal.SIGSTOP)  # Its processes stay, as if they were slow to exit.
    shutil.rmtree(site.directory / "run")
    await site.start_daemon()
    assert not is_alive(site, "task")


@with_agent
async def test_sigterm_ends_the_processes_and_the_agent(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, TERM_IGNORER.format("task"))
    await site.wait_for_files("task")
    site.process.terminate()
    assert (await site.scheduler.receive(NodeReport, state="ended")).detail == "the agent is shutting down"
    await pilot.receive(OwnershipEnded)
    await wait_until(lambda: site.process.poll() is not None)
    assert site.process.returncode == 0
    assert not is_alive(site, "task")
    assert (await pilot.receive_outcome(1)).kind == "lost"


@with_agent
async def test_rank_command_starts_once_and_reports_its_exit_code(site):
    output_path = site.directory / "output" / "urgent" / "u1" / "2.log"
    script = "echo $NODELEASE_RANK $NODELEASE_NODE_COUNT $NODELEASE_NODELIST; echo error >&2; exit 5"
    rank = RankCommand(Command(("sh", "-c", script)), read_clock_s() + 60, str(output_path), 2, 3, "n[1-3]")
    for _ in range(2):
        site.send_grant(1, user="nobody", queue_id="", rank_command=rank)
        await site.scheduler.receive(NodeReport, is_started=True, exit_code=5)
    assert output_path.read_text() == "2 3 n[1-3]\nerror\n"

    await site.revoke(2)
    site.send_grant(3, user="nobody", queue_id="", rank_command=replace(rank, node_list="n" * 2**17))
    await site.scheduler.receive(NodeReport, epoch=3, exit_code=5)
    assert output_path.read_text() == "2 3\nerror\n"


@with_agent
async def test_reopening_a_stream_does_not_truncate_the_log_of_a_rank(site):
    output_path = site.directory / "output" / "urgent" / "u1" / "0.log"
    script = "seq 100000; echo second > /dev/stderr; echo third > /dev/stdout"
    rank = RankCommand(Command(("sh", "-c", script)), read_clock_s() + 60, str(output_path), 0, 1, "n1")
    site.send_grant(1, user="nobody", queue_id="", rank_command=rank)
    await site.scheduler.receive(NodeReport, is_started=True, exit_code=0)
    assert output_path.read_text().split() == [*map(str, range(1, 100_001)), "second", "third"]


@with_agent
async def test_handoffs_leak_no_process_or_descriptor(site):
    def count_resources():
        [keeper_pid] = list_keepers(site)
        [supervisor_pid] = list_children(keeper_pid)
        paths = (f"{site.process.pid}/fd", f"{supervisor_pid}/fd", f"{supervisor_pid}/task")
        return len(list_children(supervisor_pid)), *(len(os.listdir(f"/proc/{each}")) for each in paths)

    await site.revoke(1)
    expected_counts = min(count_resources() for _ in range(100))  # The agent opens a file now and then.
    assert expected_counts[0] == 1  # The spare's init.
    for epoch in range(2, 42, 2):
        site.send_grant(epoch)
        await site.revoke(epoch + 1)
    await wait_until(lambda: count_resources() == expected_counts)


@pytest.mark.skipif(not IS_ROOT, reason="only a root agent changes the account")
def test_root_agent_runs_commands_as_the_user_of_the_grant():
    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "id -u; id -G; cat ../tls/agent/node1.pem || ls /proc/1/fd || echo denied")
            pilot.launch(2, "seq 10000")
            account = pwd.getpwnam("nobody")
            expected_output = f"{account.pw_uid}\n{account.pw_gid}\ndenied\n".encode()
            assert (await pilot.receive_outcome(1)).stdout.inline == expected_output
            assert os.stat((await pilot.receive_outcome(2)).stdout.path).st_uid == account.pw_uid
            await site.revoke(2)
            pilot = await site.grant_to_pilot(3, user="no-such-user")
            pilot.launch(3, "true")
            outcome = await pilot.receive_outcome(3)
            assert outcome.exit_code == 127
            assert b"user='no-such-user'" in outcome.stderr.inline

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ([], "is locked by a running agent"),
        (["--slots", "0"], "slots=0"),
        (["--address", "0.0.0.0:0"], "advertised_address"),
        (["--service"], "has no effect with --service"),
    ],
)
def test_cli_refuses_bad_options_and_a_second_agent(options, expected_text):
    async def run_test():
        async with open_site() as site:
            arguments = ["-m", "nodelease", "agent", "run", "--config", site.config_path, "--name", "node1"]
            arguments += ["--run-directory", site.directory / "run"]
            address = ["--address", "127.0.0.1:0"]
            await site.start_daemon(*arguments, *address)
            arguments += options if "--address" in options else [*address, *options]
            result = subprocess.run([sys.executable, *arguments], capture_output=True, text=True)
            assert result.returncode == 2
            assert expected_text in result.stderr

    asyncio.run(run_test())
