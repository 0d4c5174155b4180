"""Which processes get the signal of a notice, and what an exit after it means, on a real agent."""

import asyncio
import contextlib
import gzip
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from nodelease.agent.containment.process_table import Process
from nodelease.agent.supervisor import recipients
from nodelease.launch import descriptors
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import Grant, NodeReport, RankCommand, Revoke
from tests.agent.harness import CURRENT_USER, TIMEOUT_S, open_patched_site, wait_until
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON

TERM, USR1 = signal.SIGTERM, signal.SIGUSR1
ROW_COUNT = 400
PREAMBLE = """
import os, pathlib, signal, subprocess, sys, time
SIGNAL = int(os.environ["SIGNAL"])
def wait_for_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)
def report_ready():
    for name in os.environ.get("AFTER", "").split():
        wait_for_file(name)
    pathlib.Path("ready").touch()
"""
# Each handler waits for `signalled`, so each other recipient has its signal before the checkpoint.
PROGRAMS = {
    "save": """
helper = subprocess.Popen(sys.argv[1], shell=True, stdin=subprocess.PIPE) if sys.argv[1:] else None
def write_checkpoint(*_):
    wait_for_file("signalled")
    helper.communicate(b"state") if helper else print("state", end="")
    sys.exit()
signal.signal(SIGNAL, write_checkpoint)
if os.getenv("CATCHES_XCPU"):
    signal.signal(signal.SIGXCPU, write_checkpoint)
report_ready()
while True:
    time.sleep(0.01)
""",
    "sigwait": """
import threading
def report_wait():
    while "sigtimedwait" not in open("/proc/self/wchan").read():
        time.sleep(0.01)
    report_ready()
signal.pthread_sigmask(signal.SIG_BLOCK, {SIGNAL})
threading.Thread(target=report_wait).start()
signal.sigwait({SIGNAL})
wait_for_file("signalled")
print("state", end="")
""",
    "pool": """
import multiprocessing
with multiprocessing.get_context("fork").Pool(1) as pool:
    worker_pid, signals = pool.apply(os.getpid), []
    signal.signal(SIGNAL, lambda *_: signals.append(1))
    report_ready()
    wait_for_file("signalled")
    if pool.apply_async(os.getpid).get(10) == worker_pid and signals:
        print("state", end="", flush=True)
    os._exit(0)
""",
    # It reads most of its input after the signal, and handles that unless it has an argument.
    "count": """
if not sys.argv[1:]:
    signal.signal(SIGNAL, lambda *_: None)
sys.stdin.readline()
report_ready()
wait_for_file("signalled")
pathlib.Path("count.txt").write_text(str(1 + sum(1 for _ in sys.stdin)))
""",
    # It catches the signal only to die, like a program in Go or Java.
    "dying": """
signal.signal(SIGNAL, lambda *_: os._exit(143))
print("first", flush=True)
while True:
    time.sleep(0.01)
""",
}
FUNCTIONS = """
run() { "$PYTHON" "$@"; }
await_file() { until [ -e $1 ]; do sleep 0.01; done; }
set_trap() { trap 'await_file signalled; printf state >checkpoint; exit' $SIGNAL; }
block() { sh -c ': >ready; exec sleep 600'; }
"""
# The notice begins once every other process is asleep, so that none is between its fork and its exec.
NOTICE_SCRIPT = """
import math, os, pathlib, signal, sys, time
from nodelease.agent.supervisor import notice
from nodelease.agent.containment.process_table import read_thread_states
from nodelease.agent.ownership import Ownership
from nodelease.launch import leftovers
leftovers.GROUP_TIMEOUT_S = 600
signal.signal(signal.SIGUSR2, lambda *_: setattr(Ownership, "signal_at_s", -math.inf))
begin_notice, finish_notice = notice.Notice.__init__, notice.Notice.finish
def begin_when_idle(self, command, supervisor, table):
    for _ in range(2):
        while any(read_thread_states(each.proc_pid) & {b"R", b"D"} for each in table.list_processes()):
            time.sleep(0.003)
    begin_notice(self, command, supervisor, table)
def finish_and_report(self):
    finish_notice(self)
    pathlib.Path(sys.argv[1], "work/signalled").touch()
notice.Notice.__init__, notice.Notice.finish = begin_when_idle, finish_and_report
"""
FUSE_SCRIPT = """
sleep 600 3<>/dev/fuse &
trap 'await_file signalled; grep -q "^State:.S" /proc/$server/status && printf state >checkpoint; exit' TERM
server=$!; until [ -e /proc/$server/fd/3 ]; do sleep 0.01; done; block
"""
CHECKPOINT_CASES = {  # Test ID: (script, signal_number, signal_target)
    "wrapper": ("run save >checkpoint; true", TERM, "auto"),
    "wrapper_with_exit_trap": ("trap : EXIT; run save >checkpoint; true", TERM, "auto"),
    "wrapper_of_sigwait": ("run sigwait >checkpoint; true", USR1, "auto"),
    "trap_with_foreground_child": ("set_trap; block", TERM, "auto"),
    "trap_with_pipeline": ("set_trap; echo | block", TERM, "auto"),
    "trap_with_substitution": ("set_trap; text=$(block)", TERM, "auto"),
    "trap_with_pipe_to_gzip": ("set_trap; block | gzip >log", TERM, "auto"),
    "trap_with_pipe_to_dd": ("set_trap; block | dd of=log", USR1, "auto"),
    "trap_with_held_named_pipe": ("mkfifo p; exec 3<>p; set_trap; block <p", TERM, "auto"),
    "trap_with_filter_on_held_named_pipe": ("mkfifo p; exec 3<>p; set_trap; cat p | block", TERM, "auto"),
    "trap_with_tee": (
        "exec > >(exec tee checkpoint); trap : EXIT; "
        "trap 'await_file signalled; printf state; exit' TERM; block",
        TERM,
        "auto",
    ),
    "pipe_to_tee": ("$PYTHON save | tee checkpoint", TERM, "auto"),
    "handler_of_sigxcpu": ("CATCHES_XCPU=1 $PYTHON save | tee checkpoint", USR1, "auto"),
    "filter_on_a_named_pipe": (
        "mkfifo p; cat <p >checkpoint & exec 3>p; until grep -q '(cat) S' /proc/$!/stat; do :; done; "
        "trap 'await_file signalled; printf state >&3; exit' TERM; block 3>&- & wait",
        TERM,
        "auto",
    ),
    "reader_that_commits": ("trap : EXIT; exec > >(cat >part && mv part checkpoint); run save", TERM, "auto"),
    "exit_trap_with_a_reader_in_a_subshell": (
        "exec > >(cat >checkpoint; true); trap : EXIT; trap 'await_file signalled; printf state; exit' TERM; "
        "await_file checkpoint; block",
        TERM,
        "auto",
    ),
    "exec_tee": ("exec > >(tee checkpoint); run save; true", TERM, "auto"),
    "pipe_to_gzip": ("$PYTHON save | gzip | gzip -d >checkpoint", TERM, "auto"),
    "pipe_to_xz": ("$PYTHON save | xz | cat | xz -d >checkpoint", USR1, "auto"),
    "child_on_a_pipe": ("AFTER=checkpoint exec $PYTHON save 'cat >checkpoint'", TERM, "auto"),
    "child_on_a_named_pipe": (
        "mkfifo p; head -c 5 <p >checkpoint & exec 3>p; "
        "trap 'await_file signalled; printf state >&3; exit' TERM; block & wait",
        TERM,
        "handlers",
    ),
    "process_pool": ("run pool >checkpoint; true", TERM, "auto"),
    "monitor": ("sleep 600 & run save >checkpoint; true", TERM, "auto"),
    "other_session": ("setsid -w $PYTHON save >checkpoint; true", TERM, "auto"),
    "stopped_task": (
        "set_trap; (until grep -q ') T' /proc/$$/stat; do :; done; : >ready) & kill -STOP $$",
        TERM,
        "auto",
    ),
    "fuse_server": pytest.param(
        FUSE_SCRIPT, TERM, "auto", marks=pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
    ),
    "main": ("AFTER=checkpoint exec $PYTHON save 'exec 3<&0 </dev/null; cat <&3 >checkpoint'", TERM, "main"),
    "all": ("exec > >(block); trap 'wait $!; printf state >checkpoint; exit' TERM; sleep 600", TERM, "all"),
    "handlers_below_a_launcher": (
        "setpriv --pdeathsig KILL $PYTHON save >checkpoint; true",
        USR1,
        "handlers",
    ),
    "handlers_with_a_sibling_on_a_named_pipe": (
        "mkfifo p; cat <p >checkpoint & $PYTHON save >p; wait",
        USR1,
        "handlers",
    ),
}
TRUNCATION_CASES = {  # Test ID: (script, signal_number)
    "gzip_into_a_handler": ("exec $PYTHON count < <(gzip -dc rows.gz)", TERM),
    "gzip_into_a_handler_at_usr1": ("exec $PYTHON count < <(gzip -dc rows.gz)", USR1),
    "dd_behind_gzip": ("gzip -dc rows.gz | dd | $PYTHON count plain", USR1),
    "tee_with_two_readers": ("gzip -dc rows.gz | tee >(md5sum >sum) | $PYTHON count", USR1),
    "writer_that_catches_to_die": ("$PYTHON dying | $PYTHON count plain", TERM),
    "step_of_a_loop": (
        "set -o pipefail; "
        "(trap : USR1; for index in 1 2; do echo; [ $index = 2 ] || sleep 600 >part; done) | $PYTHON count",
        USR1,
    ),
    "handler_that_waits_for_input": ("(echo; exec sleep 600) | $PYTHON count", USR1),
}
UNSPARED_READER_CASES = {
    "pipeline": "gzip -dc rows.gz | $PYTHON count plain",
    "reader_that_commits": "gzip -dc rows.gz | sh -c '$PYTHON count plain; : >count.txt'",
    "named_pipe": "mkfifo p; gzip -dc rows.gz >p & $PYTHON count plain <p",
    "named_pipe_of_a_writer_that_catches_to_die": "mkfifo p; $PYTHON dying >p & $PYTHON count plain <p",
    "named_pipe_of_a_shell_with_a_trap": (
        "mkfifo p; $PYTHON count plain <p & exec 3>p; gzip -dc rows.gz >&3; exec 3>&-; wait $!"
    ),
    "beside_sort": "(echo; exec sleep 600) | tee >(sort >/dev/null) | $PYTHON count plain",
    "behind_sort": "gzip -dc rows.gz | sort | $PYTHON count plain",
}


@contextlib.asynccontextmanager
async def open_script_site(script, signal_number, prologue=""):
    """The command `bash script` runs `script`."""
    async with open_patched_site(NOTICE_SCRIPT + prologue) as site:
        for name, text in PROGRAMS.items():
            (site.work_directory / name).write_text(PREAMBLE + text)
        variables = f"export PYTHON={sys.executable} SIGNAL={signal_number:d}"
        (site.work_directory / "script").write_text(variables + FUNCTIONS + script)
        (site.work_directory / "rows.gz").write_bytes(gzip.compress((b"x" * 999 + b"\n") * ROW_COUNT))
        yield site


def read_file(site, name):
    return path.read_text() if (path := site.work_directory / name).exists() else None


async def warn_command(site, signal_number, signal_target, **fields):
    """Start the script as a run's command, and send the walltime's warning once the file `ready` exists."""
    command = Command(("bash", "script"), str(site.work_directory))
    log_path = str(site.directory / "output/runs/job/0.log")
    rank = RankCommand(command, read_clock_s() + 60, log_path, node_list="node1", **fields)
    terms = {"signal_number": signal_number, "exact_signal_target": signal_target}
    site.send_grant(1, queue_id="", rank_command=rank, **terms)
    await site.wait_for_files("ready")
    site.process.send_signal(signal.SIGUSR2)
    await site.wait_for_files("signalled")


async def receive_exit(site):
    async with asyncio.timeout(TIMEOUT_S):
        while (report := await site.scheduler.receive(NodeReport)).exit_code is None:
            pass
    return report


def run_warned_script(script, signal_number, signal_target="auto", file_name="count.txt", prologue=""):
    async def run_command():
        async with open_script_site(script, signal_number, prologue) as site:
            await warn_command(site, signal_number, signal_target)
            return await receive_exit(site), read_file(site, file_name)

    return asyncio.run(run_command())


def run_reclaimed_script(script, signal_number, signal_target, file_name, environment=None, prologue=""):
    """The grace is longer than the test's timeout, so the node must be handed over at the last exit."""

    async def run_task():
        async with open_script_site(script, signal_number, prologue) as site:
            pilot = await site.grant_to_pilot(1, exact_signal_target=signal_target)
            pilot.launch(1, ("bash", "script"), environment=environment)
            await site.wait_for_files("ready")
            site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + 500, signal_number))
            await site.scheduler.receive(NodeReport, epoch=2, state="clean")
            return await pilot.receive_outcome(1), read_file(site, file_name)

    return asyncio.run(run_task())


@pytest.mark.parametrize(
    ("script", "signal_number", "target"), CHECKPOINT_CASES.values(), ids=CHECKPOINT_CASES
)
def test_reclaimed_task_saves_its_checkpoint(script, signal_number, target):
    outcome, text = run_reclaimed_script(script, signal_number, target, "checkpoint")
    assert (outcome.kind, text) == ("reclaimed", "state")


@pytest.mark.parametrize(
    "name", ["trap_with_pipe_to_gzip", "trap_with_pipe_to_dd", "pipe_to_xz", "trap_with_tee", "all"]
)
def test_warned_run_saves_its_checkpoint(name):
    report, text = run_warned_script(*CHECKPOINT_CASES[name], file_name="checkpoint")
    assert (report.is_interrupted, text) == (True, "state")


@pytest.mark.parametrize(("script", "signal_number"), TRUNCATION_CASES.values(), ids=TRUNCATION_CASES)
def test_exit_code_0_on_a_truncated_input_is_interrupted(script, signal_number):
    report, text = run_warned_script(f"trap : $SIGNAL; {script}", signal_number)
    assert (report.exit_code, report.is_interrupted) == (0, True)
    assert int(text) < ROW_COUNT


@pytest.mark.parametrize("script", UNSPARED_READER_CASES.values(), ids=UNSPARED_READER_CASES)
def test_reader_without_a_handler_does_not_finish_on_a_truncated_input(script):
    report, text = run_warned_script(f"trap : TERM; {script}", TERM)
    assert (report.exit_code, text) == (128 + TERM, None)
    assert run_reclaimed_script(script, TERM, "auto", "count.txt")[1] is None


def test_documented_trap_kills_only_the_monitor():
    trap = re.search(r"trap \S.+? EXIT", (Path(__file__).parents[2] / "docs/containment.md").read_text())[0]
    # `cat` ends with the shell, so the program saves after the trap.
    script = f"exec 3> >(trap '' USR1; : >reading; cat; : >signalled); sleep 600 3>&- & {trap}; "
    script += "AFTER=reading $PYTHON save >checkpoint 3>&-; true"
    prologue = "notice.Notice.finish = finish_notice\n"
    assert run_reclaimed_script(script, USR1, "auto", "checkpoint", prologue=prologue)[1] == "state"
    for script in (f"sleep 600 & {trap}", f"true & {trap}; wait"):
        assert subprocess.run(["sh", "-ec", script], capture_output=True, timeout=TIMEOUT_S).returncode == 0


def test_reader_does_not_commit_the_output_of_a_shell_that_dies_after_its_exit_trap():
    script = "trap : EXIT; exec > >(cat >out && : >marker); echo row; await_file out; block"
    assert run_reclaimed_script(script, TERM, "auto", "marker")[1] is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot be told from a checkpoint")
def test_reader_does_not_commit_the_output_of_a_shell_whose_trap_exits():
    script = "trap exit TERM; exec > >(cat >out && : >marker); echo row; await_file out; block"
    assert run_reclaimed_script(script, TERM, "auto", "marker")[1] is None


@pytest.mark.parametrize(
    ("script", "target"),
    [
        ("gzip -dc rows.gz >rows; exec $PYTHON count <rows", "auto"),
        ("gzip -dc rows.gz >rows; exec $PYTHON count <rows", "all"),
        ("exec $PYTHON count < <(gzip -dc rows.gz)", "handlers"),
        ("exec $PYTHON count < <(gzip -dc rows.gz)", "main"),
        ("trap : USR1; gzip -dc rows.gz | tee >(md5sum >sum) | $PYTHON count plain", "main"),
    ],
)
def test_exit_code_counts_if_the_main_process_was_the_sole_recipient(script, target):
    report, text = run_warned_script(script, USR1, target)
    assert (report.exit_code, report.is_interrupted, text) == (0, False, str(ROW_COUNT))


def test_task_without_a_handler_gets_no_signal_from_the_target_handlers():
    script = "gzip -dc rows.gz | $PYTHON count plain"
    outcome, text = run_reclaimed_script(script, USR1, "handlers", "count.txt")
    assert (outcome.kind, outcome.exit_code, text) == ("exited", 0, str(ROW_COUNT))


@pytest.mark.parametrize(("target", "expected_text"), [("auto", str(ROW_COUNT)), ("all", None)])
def test_children_of_a_worker_get_no_signal_by_default(target, expected_text):
    script = "trap : TERM; gzip -dc rows.gz | $PYTHON count plain"
    environment = {"NODELEASE_WORKER_POOL": "pool"}
    assert run_reclaimed_script(script, TERM, target, "count.txt", environment)[1] == expected_text


def test_scheduler_without_the_state_interrupted_gets_a_failure():
    script, signal_number = TRUNCATION_CASES["gzip_into_a_handler"]
    assert run_warned_script(script, signal_number, None)[0].exit_code == 75


def test_recipient_is_not_awaited_beyond_the_kill_time_that_an_extension_has_moved():
    prologue = """
from msgspec.structs import replace
create_notice = Ownership.create_notice
Ownership.create_notice = lambda self: replace(create_notice(self), kill_at_s=0.0)
leftovers.GROUP_TIMEOUT_S = 0.1
"""
    script = "(trap : USR1; while :; do block; done) & trap : USR1; await_file signalled; true"
    report, _ = run_warned_script(script, USR1, prologue=prologue)
    assert (report.exit_code, report.is_interrupted) == (0, True)
    assert "'bash'" in report.kill_reason


def test_rank_reports_the_exit_of_its_main_process_and_its_warning_is_cancelled():
    async def run_command():
        async with open_script_site("sleep 600 &", USR1) as site:
            command = Command(("bash", "script"), str(site.work_directory))
            rank = RankCommand(command, read_clock_s() + 60, str(site.directory / "output/runs/job/0.log"))
            site.send_grant(1, queue_id="", rank_command=rank, notice_s=60)
            await site.scheduler.receive(NodeReport, has_only_leftovers=True)
            terms = (site.hello.boot_id, "job:j", CURRENT_USER, read_clock_s() + 3)
            site.scheduler.send(Grant(1, 2, *terms, rank_command=rank, replaces_end=True))
            while not (await site.scheduler.receive(NodeReport)).end_reason:
                pass
            assert read_file(site, "signalled") is None

    asyncio.run(run_command())


def test_restarted_agent_reports_the_interruption():
    async def run_command():
        script = "trap : USR1; block; await_file finish; true"
        async with open_script_site(script, USR1) as site:
            await warn_command(site, USR1, "auto")
            site.process.send_signal(signal.SIGSTOP)
            (site.work_directory / "finish").touch()
            await wait_until(lambda: b"exited" in (site.directory / "run/spool/outcomes").read_bytes())
            for _ in range(2):  # The second agent reads what the first has saved.
                site.process.kill()
                site.process.wait()
                await site.start_daemon()
                report = await receive_exit(site)
                assert (report.exit_code, report.is_interrupted) == (0, True)

    asyncio.run(run_command())


def test_extension_does_not_end_the_wait_for_a_checkpoint():
    save = "await_file exited; sleep 1; printf state >checkpoint; exit"
    script = f"(trap '{save}' USR1; while :; do block; done) & trap : USR1; await_file extended; : >exited"

    async def run_command():
        async with open_script_site(script, USR1, "leftovers.GROUP_TIMEOUT_S = 0.1\n") as site:
            await warn_command(site, USR1, "auto")
            site.scheduler.send(
                Grant(1, 2, site.hello.boot_id, "pilot:p", CURRENT_USER, read_clock_s() + 900)
            )
            await site.scheduler.receive(NodeReport, version=2)
            (site.work_directory / "extended").touch()
            await receive_exit(site)
            assert read_file(site, "checkpoint") == "state"

    asyncio.run(run_command())


def test_selection_reads_the_descriptors_of_each_process_once(monkeypatch):
    processes = [Process(pid, pid, 2**23) for pid in range(2**23, 2**23 + 768)]
    details = [recipients._Details("", mask, {0: "pipe:[1]"}) for mask in (0, 1 << TERM - 1)]
    end = descriptors.PipeEnd(0, "pipe:[1]", is_readable=True, is_writable=False)
    monkeypatch.setattr(recipients, "_read_details", lambda process, *_: details[process.pid % 2])
    monkeypatch.setattr(recipients, "read_pipe_end", read_pipe_end := Mock(return_value=end))
    selection = recipients.select_recipients("auto", TERM, 2**23, processes, 16, is_main_ours=False)
    assert selection.recipients == processes and 0 < read_pipe_end.call_count <= len(processes)


@pytest.mark.parametrize("file_count", [200, 600])
def test_selection_reads_a_bounded_number_of_descriptors(monkeypatch, file_count):
    monkeypatch.setattr(descriptors, "read_proc_link", read_link := Mock(wraps=descriptors.read_proc_link))
    limit = recipients.compute_descriptor_limit(notice_s=2.0, process_count=512)
    with contextlib.ExitStack() as stack:
        numbers = [stack.enter_context(open(os.devnull)).fileno() for _ in range(file_count)]
        child = stack.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=numbers))
        process = Process(child.pid, int(Path("/proc/thread-self/children").read_text().split()[-1]), 1)
        recipients.select_recipients("auto", TERM, 1, [process], limit, is_main_ours=False)
    assert 0 < read_link.call_count <= limit < 32
