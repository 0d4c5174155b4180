"""Who gets the signal of a notice, and which attempts count as reclaimed, on a real agent."""

import asyncio
import signal
import sys

import pytest

from nodelease.agent.containment.process_table import has_ended
from nodelease.agent.ownership import CLOSE_TIMEOUT_S
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import NodeReport, Probe, Revoke
from tests.agent.harness import list_children, open_patched_site, wait_until
from tests.agent.test_containment import find_containment
from tests.agent.test_rank_exits import grant_command
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

# Its handler is slow, so that a signalled helper or wrapper has died before the checkpoint is written.
HANDLER_PROGRAM = """
import pathlib, signal, subprocess, sys, time
helper = None
if len(sys.argv) > 1:
    helper = subprocess.Popen(sys.argv[1], shell=True, stdin=subprocess.PIPE)
def write_checkpoint(*_):
    time.sleep(0.3)
    helper.communicate(b"state") if helper else print("state", end="")
    sys.exit()
signal.signal(signal.SIGTERM, write_checkpoint)
time.sleep(0.3)
pathlib.Path("ready").touch()
time.sleep(600)
"""
FUSE_SCRIPT = """
sleep 600 3<>/dev/fuse &
trap 'sleep 0.3; grep -q "^State:.S" /proc/$server/status && printf state > checkpoint; exit' TERM
server=$!; until [ -e /proc/$server/fd/3 ]; do sleep 0.01; done
touch ready; sleep 600
"""
CHECKPOINT_CASES = {  # Test ID: (script, signal_target)
    "wrapper_without_handler": ("$PYTHON handler.py > checkpoint; true", "all"),
    "shell_pipeline": ("$PYTHON handler.py | cat | cat > checkpoint", "all"),
    "pipeline_with_gzip": ("$PYTHON handler.py | gzip | gzip -d > checkpoint", "all"),
    "child_on_a_pipe": ("exec $PYTHON handler.py 'cat > checkpoint'", "all"),
    "foreground_child": (
        "trap 'printf state > checkpoint; exit' TERM; echo | (touch ready; sleep 600)",
        "all",
    ),
    "foreground_child_on_a_named_pipe": (
        "mkfifo pipe; exec 3<>pipe; trap 'printf state > checkpoint; exit' TERM; "
        "sh -c ': >ready; exec sleep 600' <pipe; true",
        "all",
    ),
    "unknown_filter_on_a_named_pipe": pytest.param(
        "mkfifo pipe; sh -c ': >started; exec head -c 5' <pipe >checkpoint & exec 3>pipe; "
        "trap 'printf state >&3; exit' TERM; until [ -e started ]; do :; done; : >ready; while :; do :; done",
        "all",
        marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="`head` gets the signal"),
    ),
    "other_session": ("setsid -w $PYTHON handler.py > checkpoint; true", "all"),
    "stopped_task": (
        "trap 'printf state > checkpoint; exit' TERM; (sleep 0.2; touch ready) & kill -STOP $$",
        "all",
    ),
    "main_only": ("exec $PYTHON handler.py 'exec 3<&0 </dev/null; cat <&3 > checkpoint'", "main"),
    "fuse_server": pytest.param(
        FUSE_SCRIPT, "all", marks=pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
    ),
}
# SIGUSR2 makes the agent send the walltime's warning, at its next step.
WARNING_SCRIPT = """
import math, signal
from nodelease.agent.ownership import Ownership
signal.signal(signal.SIGUSR2, lambda *_: setattr(Ownership, "signal_at_s", -math.inf))
"""
READER_PROGRAM = """
import pathlib, signal, sys
signal.signal(signal.SIGTERM, lambda *_: pathlib.Path("warned").touch())
first_line = (file := open(sys.argv[1])).readline()
pathlib.Path("ready").touch()
pathlib.Path("result").write_text(first_line + file.read())
"""
# It does not fork, because a shell then blocks signals, and looks like a handler.
WRITER_SCRIPT = "echo first; until [ -e warned ]; do :; done; echo last"
# It catches SIGTERM only to die, like a program in Go or Java.
DYING_PROGRAM = """
import os, pathlib, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: os._exit(143))
print("first", flush=True)
pathlib.Path(sys.argv[1]).touch()
while True:
    time.sleep(0.01)
"""
DYING_READER = "$PYTHON dying ready"
IGNORED_CLOSE_SCRIPT = """
from nodelease.agent import ownership
ownership.CLOSE_TIMEOUT_S = 600
from nodelease.agent.containment.init_handle import Containment
from nodelease.agent.effects import CloseContainment
send = Containment.send
Containment.send = lambda self, command: isinstance(command, CloseContainment) or send(self, command)
"""
# Task 2 finishes while the init is descheduled just before its first signal to that task.
STALLED_NOTICE_SCRIPT = """
import os, pathlib, signal, sys, time
from nodelease.agent.containment.process_table import has_ended
kill, work_directory = os.kill, pathlib.Path(sys.argv[1], "work")
def kill_late(pid, signal_number):
    is_for_task = os.getpid() == 1 and signal_number != signal.SIGCHLD  # The end of a slow start sends that.
    if is_for_task and abs(pid) in (1, task_pid := int((work_directory / "pid").read_text())):
        (work_directory / "finish").touch()
        while not has_ended(task_pid):
            time.sleep(0.01)
    kill(pid, signal_number)
os.kill = kill_late
"""


@pytest.mark.parametrize(("script", "signal_target"), CHECKPOINT_CASES.values(), ids=CHECKPOINT_CASES)
def test_handler_writes_its_checkpoint_and_the_node_is_handed_over_right_after(script, signal_target):
    async def run_task():
        async with open_patched_site("") as site:
            (site.work_directory / "handler.py").write_text(HANDLER_PROGRAM)
            pilot = await site.grant_to_pilot(1, signal_target=signal_target)
            pilot.launch(1, script, environment={"PYTHON": sys.executable})
            await site.wait_for_files("ready")
            await site.revoke(2, grace_s=500)
            assert (site.work_directory / "checkpoint").read_bytes() == b"state"
            assert (await pilot.receive_outcome(1)).kind == "reclaimed"

    asyncio.run(run_task())


def test_init_closes_after_the_last_task_of_a_revoke_and_sends_the_earlier_outcomes_meanwhile():
    async def run_tasks():
        async with open_patched_site(IGNORED_CLOSE_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch first; exec sleep 600")
            pilot.launch(2, "trap '' TERM; touch second; until [ -e finish ]; do sleep 0.01; done")
            await site.wait_for_files("first", "second")
            site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + 500))
            assert (await pilot.receive_outcome(1)).kind == "reclaimed"
            await site.scheduler.receive(NodeReport, epoch=2, state="draining")
            (site.work_directory / "finish").touch()
            await site.scheduler.receive(NodeReport, epoch=2, state="clean")
            assert (await pilot.receive_outcome(2)).kind == "reclaimed"

    asyncio.run(run_tasks())


def test_attempt_that_finishes_while_the_notice_is_being_sent_has_exited():
    async def run_tasks():
        async with open_patched_site(STALLED_NOTICE_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch other; exec sleep 600")
            pilot.launch(2, "echo $$ > pid; touch ready; until [ -e finish ]; do sleep 0.01; done")
            await site.wait_for_files("other", "ready")
            await site.revoke(2, grace_s=500)
            outcomes = [await pilot.receive_outcome(task_id) for task_id in (1, 2)]
            assert [(each.kind, each.exit_code) for each in outcomes] == [("reclaimed", -15), ("exited", 0)]

    asyncio.run(run_tasks())


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
@pytest.mark.parametrize("grace_s", [0.0, 0.2])
def test_exit_that_outlasts_the_init_keeps_its_result_while_the_node_drains(tmp_path, grace_s):
    """Each exit waits for the close of a file, for longer than `CLOSE_TIMEOUT_S`."""
    program = "import os, sys, time; os.open(sys.argv[1], os.O_WRONLY); open(sys.argv[2], 'w'); {}"

    async def run_tasks(file_system):
        (file_system.backing_directory / "file").touch()
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1)
            for task_id, statement in (
                (1, "print('partial', flush=True); time.sleep(600)"),
                (2, "os._exit(3)"),
            ):
                argv = (
                    sys.executable,
                    "-c",
                    program.format(statement),
                    f"{tmp_path}/mount/file",
                    str(task_id),
                )
                pilot.launch(task_id, argv)
                await site.wait_for_files(str(task_id))
            await wait_until(lambda: is_any_task_exiting(site))
            site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + grace_s))
            await asyncio.sleep(CLOSE_TIMEOUT_S + 1)
            site.scheduler.messages.clear()
            site.scheduler.send(Probe())
            assert (await site.scheduler.receive(NodeReport)).state == "draining"
            file_system.kill_server()
            await site.scheduler.receive(NodeReport, state="clean")
            killed, finished = [await pilot.receive_outcome(task_id) for task_id in (1, 2)]
            assert (killed.kind, killed.stdout.inline) == ("reclaimed", b"partial\n")
            assert (finished.kind, finished.exit_code) == ("exited", 3)

    with mount_slow_file_system(tmp_path / "mount", flush_delay_s=600) as file_system:
        asyncio.run(run_tasks(file_system))


def is_any_task_exiting(site):
    return any(map(has_ended, list_children(find_containment(site)["init"])))


@pytest.mark.parametrize(
    ("script", "expected_text"),
    [
        ("exec $PYTHON reader /dev/stdin < <(sh writer)", "first\nlast\n"),
        ("exec $PYTHON reader <(sh writer | cat)", "first\nlast\n"),
        ("mkfifo pipe; sh writer >pipe & exec $PYTHON reader pipe", "first\nlast\n"),
        # A shell runs its trap only after the command in the foreground has ended.
        ("trap 'echo saved >result; exit 0' TERM; text=$(touch ready; exec sleep 600)", "saved\n"),
        (
            "exec $PYTHON reader <(trap 'echo saved; exit' TERM; sh -c 'echo first; exec sleep 600')",
            "first\nsaved\n",
        ),
        (f"trap 'echo saved >result; exit 0' TERM; sleep 600 | cat | {DYING_READER}", "saved\n"),
        (
            "set -o pipefail; trap : TERM; sh -c '. ./writer; exec >&-; until [ -s result ]; do :; done; "
            "sleep 1' | $PYTHON reader /dev/stdin",
            "first\nlast\n",
        ),
    ],
    ids=[
        "standard_input",
        "argument",
        "named_pipe",
        "command_substitution",
        "writer_with_handler",
        "reader_that_dies",
        "writer_that_outlives_its_output",
    ],
)
def test_warning_does_not_truncate_the_input_of_a_handler(script, expected_text):
    assert run_warned_script(script) == (0, expected_text)


@pytest.mark.parametrize(
    "script",
    [
        "mkfifo pipe; $PYTHON dying started >pipe & sh counter <pipe",
        "$PYTHON dying started | sort >result & until [ -e started ] && is_handler $!; do :; done; "
        "touch ready; wait $!; wait $!",
        f"sleep 600 | tee >(until [ -e started ]; do :; done; exec {DYING_READER} >/dev/null) "
        "| sh -c ': >started; exec wc -l'",
        pytest.param(
            "$PYTHON dying started | sh counter",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a handler"),
        ),
    ],
    ids=["named_pipe", "sort", "reader_behind_tee", "anonymous_pipe"],
)
def test_warning_that_kills_a_writer_is_no_success(script):
    function = (
        "is_handler() { grep -qx sort /proc/$1/comm && grep -q 'SigCgt:.*[4-7c-f]...$' /proc/$1/status; }"
    )
    assert run_warned_script(f"{function}; trap : TERM; {script}")[0] != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a warning spares no reader of a named pipe")
def test_warning_spares_the_reader_of_a_handlers_named_pipe():
    script = (
        "mkfifo pipe; sh counter <pipe & exec 3>pipe; trap 'warned=1' TERM; echo first >&3; "
        "until [ $warned ]; do :; done; exec 3>&-; wait $!"
    )
    assert run_warned_script(script)[0] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other reader of `tee` gets the signal")
def test_warning_does_not_truncate_the_input_behind_a_tee_with_two_readers():
    script = (
        "exec $PYTHON reader <(sh -c 'until [ -e started ]; do :; done; . ./writer; exec seq 100000' "
        "| tee >(exec sh -c ': >started; exec cat >/dev/null'))"
    )
    exit_code, text = run_warned_script(script)
    assert (exit_code, text.count("\n")) == (0, 100002)


def run_warned_script(script):
    """Send the warning once the file `ready` exists. Return the exit code and the text of `result`."""

    async def run_command():
        async with open_patched_site(WARNING_SCRIPT) as site:
            for name, text in {
                "reader": READER_PROGRAM,
                "writer": WRITER_SCRIPT,
                "dying": DYING_PROGRAM,
                "counter": "read line; : >ready; while read line; do :; done",
                "result": "",
                "script": f"PYTHON={sys.executable}; {script}",
            }.items():
                (site.work_directory / name).write_text(text)
            grant_command(site, "exec bash script")
            await site.wait_for_files("ready")
            site.process.send_signal(signal.SIGUSR2)
            while (report := await site.scheduler.receive(NodeReport)).exit_code is None:
                pass
            return report.exit_code, (site.work_directory / "result").read_text()

    return asyncio.run(run_command())
