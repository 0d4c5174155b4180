"""The processes that a command leaves when its main process exits, on a real agent."""

import asyncio
import os
import subprocess
import sys

import pytest

from nodelease.launch.leftovers import KILLED_READER_ERROR, LeftoverWait, Orphan
from nodelease.protocol.attempts import AttemptId, Cancel, Output, Rejected
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import Grant, NodeReport, RankCommand, Revoke
from tests.agent.harness import CURRENT_USER, open_patched_site
from tests.agent.test_containment import DAEMON, WAIT_FOR, is_alive
from tests.agent.test_notice import STALLED_NOTICE_SCRIPT
from tests.agent.test_rank_exits import grant_command
from tests.agent.test_starts import NO_CLOSE_TIMEOUT_SCRIPT
from tests.agent.test_starvation import reclaim_task

TIMEOUTS_SCRIPT = """
from nodelease.launch import leftovers
leftovers.GROUP_TIMEOUT_S, leftovers.READER_TIMEOUT_S = {}, {}
"""
NO_TIMEOUT, GROUP_TIMEOUT, BOTH_TIMEOUTS = (
    TIMEOUTS_SCRIPT.format(*timeouts_s) for timeouts_s in ((600, 600), (0.1, 600), (0.1, 0.1))
)
# The first inspections of a leftover process fail.
FAILING_INSPECTION_SCRIPT = """
import errno
errors, list_pipe_ends = [OSError(errno.ENFILE, "table overflow")] * {}, leftovers.list_pipe_ends
def list_or_fail(proc_pid):
    if errors:
        raise errors.pop()
    return list_pipe_ends(proc_pid)
leftovers.list_pipe_ends = list_or_fail
"""
# The file `waiting` shows that a wait has examined its processes.
REPORT_WAIT_SCRIPT = """
import pathlib, sys
check_orphans = leftovers.LeftoverWait.check_orphans
def check_and_report(self, orphans):
    check_orphans(self, orphans)
    pathlib.Path(sys.argv[1], "work/waiting").touch()
leftovers.LeftoverWait.check_orphans = check_and_report
"""
FUNCTIONS = """
await_reaping() { while kill -0 $$ 2>/dev/null; do sleep 0.01; done; sleep 0.1; }
await_file() { until [ -e $1 ]; do sleep 0.01; done; }
await_sleep() { until grep -q '(sleep) S' /proc/$!/stat; do :; done; }
"""
ROWS = "".join(f"{index}\n" for index in range(1, 10_001))
WRITE_ROWS = "seq 10000"
KILL_REASON = "background processes were killed after its exit: "
ENDLESS_READER = "exec > >(: >reading; cat; exec sleep 600); await_file reading; echo result"
INLINE_PROGRAM = "import time; rows = open({}).read(); time.sleep(600)"
# Each writes the file `out` only after the main process has been reaped.
FINISHING_CASES = {
    "tee": f"exec > >(await_reaping; tee out); {WRITE_ROWS}",
    "filter_after_redirection": f"exec >log 2>&1; exec > >(sort -n >out); {WRITE_ROWS}",
    "named_pipe": f"mkfifo p; sort -n <p >out & exec >p; {WRITE_ROWS}",
    "list": f"mkfifo p; sort -n <p >part && await_reaping && mv part out & exec >p; {WRITE_ROWS}",
    "closed_named_pipe": (
        f"mkfifo p; (cat p >part; : >closed; await_reaping; mv part out) & {WRITE_ROWS} >p; await_file closed"
    ),
    "repeated_pipeline": (
        "mkfifo p; (cat p | sort -n >out; await_reaping; for index in 1 2 3 4; do "
        f"cat out | (sleep 0.1; cat) >part; mv part out; done) & {WRITE_ROWS} >p"
    ),
    "work_without_wait": f"(await_reaping; {WRITE_ROWS} >out) &",
    "other_group": (
        "exec > >(exec setsid sh -c ': >left; sort -n >part; sleep 0.3; mv part out'); "
        f"await_file left; {WRITE_ROWS}"
    ),
}
MONITOR_CASES = {  # Test ID: (script, the name of its process)
    "program": ("sleep 600 & await_sleep", "sleep"),
    "reader_of_a_file": (": >file; sleep 600 <file & await_sleep", "sleep"),
    "loop_of_pipelines": ("while :; do date | sort | head -1 >>log; done & await_file log", "bash"),
    "loop_with_a_slow_reader": ("while :; do date | (cat >>log; sleep 0.3); done & await_file log", "bash"),
    "changing_arguments": (
        "while :; do date | awk -v t=$(date +%N) 1 >>log; done & await_file log",
        "bash",
    ),
}
UNFINISHED_READER_CASES = {
    "slow_filter": ENDLESS_READER,
    "filter_with_a_slow_child": "exec > >(cat; sleep 600 </dev/null; true); echo result",
    "inline_program_on_a_descriptor": (
        f'exec > >("$0" - 3<&0 <<EOF\n{INLINE_PROGRAM.format(3)}\nEOF\n); echo result'
    ),
    "inline_program_on_a_named_pipe": (
        f'mkfifo p; "$0" - <<EOF &\n{INLINE_PROGRAM.format(repr("p"))}\nEOF\necho result >p'
    ),
    "named_pipe_on_a_descriptor": "mkfifo p; (: >reading; exec sleep 600) 3<p & echo >p; await_file reading",
    "subshell": "mkfifo p; (cat p | (: >reading; sleep 600); :) & echo >p; await_file reading",
    # No observation tells these from a slow filter.
    "shell_on_a_pipe": "echo ': >reading; sleep 600' | sh >log & await_file reading",
    "monitor_with_its_own_source": (
        "while read line; do : >reading; done < <(echo; exec sleep 600) >log & await_file reading"
    ),
}
# Before Linux 5.17, /proc shows exit status 0 until a killed process has ended.
LATE_EXIT_STATUS_SCRIPT = """
import time
from nodelease.agent.containment import process_table
from nodelease.agent.supervisor import reaper
def may_succeed(proc_pid):
    while not process_table.has_ended(proc_pid):  # /proc hides a signal during its delivery.
        time.sleep(0.01)
    return True
reaper.may_succeed = may_succeed
"""
# The orphan's first thread exits. Its second one creates `reaped` once the main process is gone.
EXITING_ORPHAN_PROGRAM = """
import ctypes, os, pathlib, threading, time
main_path = pathlib.Path("/proc/self").resolve()
def wait_until(condition):
    while not condition():
        time.sleep(0.01)
def report_states():
    wait_until(lambda: "zombie" in pathlib.Path("/proc/self/status").read_text())
    pathlib.Path("exiting").touch()
    wait_until(lambda: not os.path.exists(main_path))
    pathlib.Path("reaped").touch()
    time.sleep(600)
if not os.fork():
    threading.Thread(target=report_states).start()
    ctypes.CDLL(None).pthread_exit(0)
wait_until(pathlib.Path("exiting").exists)
"""


def launch_script(pilot, task_id, script, **options):
    pilot.launch(task_id, ("bash", "-c", FUNCTIONS + script, sys.executable), **options)


def run_script(prologue, script):
    """Return the outcome, and the text of the file `out`."""

    async def run_task():
        async with open_patched_site(prologue) as site:
            launch_script(pilot := await site.grant_to_pilot(1), 1, script)
            outcome, path = await pilot.receive_outcome(1), site.work_directory / "out"
            return outcome, path.read_text() if path.exists() else None

    return asyncio.run(run_task())


@pytest.mark.parametrize("script", FINISHING_CASES.values(), ids=FINISHING_CASES)
def test_leftover_process_finishes_before_the_outcome(script):
    outcome, text = run_script(NO_TIMEOUT, script)
    assert (outcome.kind, outcome.exit_code, outcome.kill_reason, outcome.output_error) == (
        "exited",
        0,
        "",
        "",
    )
    assert text == ROWS


@pytest.mark.parametrize(("monitor", "expected_name"), MONITOR_CASES.values(), ids=MONITOR_CASES)
def test_monitor_is_killed_and_named_and_then_the_reader_of_its_pipe_finishes(monitor, expected_name):
    outcome, text = run_script(GROUP_TIMEOUT, f"exec > >(sort -n >out); {monitor}; {WRITE_ROWS}")
    assert (outcome.kind, outcome.exit_code, outcome.output_error, text) == ("exited", 0, "", ROWS)
    assert outcome.kill_reason.startswith(KILL_REASON) and repr(expected_name) in outcome.kill_reason


@pytest.mark.parametrize("script", UNFINISHED_READER_CASES.values(), ids=UNFINISHED_READER_CASES)
def test_killed_reader_turns_exit_code_0_into_74(script):
    outcome, _ = run_script(BOTH_TIMEOUTS, script)
    assert (outcome.kind, outcome.exit_code, outcome.output_error) == ("exited", 74, KILLED_READER_ERROR)
    assert outcome.kill_reason.startswith(KILL_REASON)


@pytest.mark.parametrize(
    ("ending", "expected_exit_code", "expected_reason"),
    [
        ("exit 0", 0, f"{KILL_REASON}'sleep'"),
        ("exit 3", 3, f"{KILL_REASON}'sleep'"),
        ("kill $!; wait", 0, ""),
    ],
)
def test_process_outside_the_group_is_killed_at_once_and_named(ending, expected_exit_code, expected_reason):
    outcome, _ = run_script(NO_TIMEOUT, f"setsid sleep 600 & await_sleep; {ending}")
    assert (outcome.exit_code, outcome.kill_reason) == (expected_exit_code, expected_reason)


def test_nested_readers_finish_although_a_daemon_holds_their_pipe():
    async def run_task():
        async with open_patched_site(NO_TIMEOUT) as site:
            pilot = await site.grant_to_pilot(1)
            readers = "exec > >(exec tee >(await_reaping; tr a-z A-Z >&2)); "
            daemon = DAEMON.format("daemon") + WAIT_FOR.format("daemon")
            launch_script(pilot, 1, f"{readers}{daemon}echo result; exit 3")
            outcome = await pilot.receive_outcome(1)
            assert (outcome.exit_code, outcome.stdout) == (3, Output(b"result\n"))
            assert outcome.stderr == Output(b"RESULT\n")
            assert not is_alive(site, "daemon")

    asyncio.run(run_task())


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize(
    ("script", "has_reader"),
    [
        ("sleep 600 & await_sleep", False),
        (ENDLESS_READER, True),
        (
            "mkfifo p; (exec 3<p; : >reading; await_file close; exec 3<&-; : >closed; sleep 600) & "
            "echo >p; await_file reading",
            True,
        ),
    ],
    ids=["monitor", "reader", "reader_that_closes_its_input"],
)
def test_kill_during_the_wait_leaves_no_success(is_cancelled, script, has_reader):
    async def run_task():
        async with open_patched_site(NO_TIMEOUT + REPORT_WAIT_SCRIPT) as site:
            launch_script(pilot := await site.grant_to_pilot(1), 1, script)
            await site.wait_for_files("waiting")
            if "closed" in script:
                (site.work_directory / "close").touch()
                await site.wait_for_files("closed")
            if is_cancelled:
                pilot.send(Cancel(pilot.create_authority(), AttemptId(1, 1)))
            else:
                await site.revoke(2)
            return await pilot.receive_outcome(1)

    outcome = asyncio.run(run_task())
    expected_kind = "cancelled" if is_cancelled else "reclaimed"
    assert (outcome.kind, outcome.output_error) == (expected_kind, KILLED_READER_ERROR if has_reader else "")
    assert has_reader or (outcome.exit_code, outcome.kill_reason) == (0, f"{KILL_REASON}'sleep'")


def test_kill_during_the_wait_keeps_a_failure():
    argv = ("sh", "-c", "sleep 600 & exit 3")
    outcome = reclaim_task(NO_TIMEOUT + REPORT_WAIT_SCRIPT, argv, "waiting")
    assert (outcome.kind, outcome.exit_code) == ("exited", 3)


@pytest.mark.parametrize("script", ["sleep 600 & await_sleep", ENDLESS_READER], ids=["monitor", "reader"])
def test_walltime_during_the_wait_interrupts_the_run(script):
    async def run_command():
        async with open_patched_site(NO_CLOSE_TIMEOUT_SCRIPT + NO_TIMEOUT + REPORT_WAIT_SCRIPT) as site:
            (site.work_directory / "script").write_text(FUNCTIONS + script)
            command = Command(("bash", "script"), str(site.work_directory))
            rank = RankCommand(command, read_clock_s() + 60, str(site.directory / "output/runs/job/0.log"))
            site.send_grant(1, queue_id="", rank_command=rank, exact_signal_target="auto")
            await site.wait_for_files("waiting")
            terms = (site.hello.boot_id, "job:j", CURRENT_USER, read_clock_s() + 3)
            site.scheduler.send(Grant(1, 2, *terms, replaces_end=True))
            return await site.scheduler.receive(NodeReport, exit_code=0)

    report = asyncio.run(run_command())
    assert report.is_interrupted and report.kill_reason.startswith(KILL_REASON)


def test_notice_that_ends_the_steps_of_a_waiting_rank_leaves_no_success():
    prologue = """
from nodelease.agent.supervisor.notice import Notice
finish_notice = Notice.finish
Notice.finish = lambda self: (finish_notice(self), pathlib.Path(sys.argv[1], "work/signalled").touch())
"""

    async def run_command():
        async with open_patched_site(NO_TIMEOUT + REPORT_WAIT_SCRIPT + prologue) as site:
            grant_command(site, f"({WAIT_FOR.format('signalled')}) &", is_once=True)
            await site.wait_for_files("waiting")
            site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + 500))
            return await site.scheduler.receive(NodeReport, epoch=2, state="clean")

    assert asyncio.run(run_command()).exit_code is None


def test_close_lists_no_orphans_for_a_wait_whose_processes_are_known():
    """One listing for each attempt would be quadratic."""
    prologue = """
from nodelease.agent.supervisor.reaper import Reaper
cut_wait_short = Reaper._cut_wait_short
def cut_without_listing(self, *arguments):
    self._group_orphans = None
    cut_wait_short(self, *arguments)
    del self._group_orphans
Reaper._cut_wait_short = cut_without_listing
"""
    outcome = reclaim_task(NO_TIMEOUT + REPORT_WAIT_SCRIPT + prologue, ("sh", "-c", "sleep 600 &"), "waiting")
    assert (outcome.kind, outcome.exit_code) == ("reclaimed", 0)


def test_leftovers_outlive_the_time_limit():
    """Task 2 ends at a later time limit than that of task 1, whose main process has exited."""
    # The limits expire in this order when task 2 has started, however slow the host is.
    prologue = """
import pathlib, sys
from nodelease.agent.supervisor.attempt import Attempt
path = pathlib.Path(sys.argv[1], "work/started")
Attempt.time_out_at_s = property(lambda self: 0.0 if path.exists() else self.started_at_s + 600)
"""

    async def run_tasks():
        async with open_patched_site(NO_TIMEOUT + REPORT_WAIT_SCRIPT + prologue) as site:
            pilot = await site.grant_to_pilot(1)
            script = "exec > >(await_file finish; cat); echo result"
            launch_script(pilot, 1, script, time_limit_s=600)
            await site.wait_for_files("waiting")
            launch_script(pilot, 2, ": >started; sleep 600")
            await site.wait_for_files("started")
            launch_script(pilot, 3, "sleep 600", time_limit_s=0.01)  # It makes the init apply the limits.
            assert (await pilot.receive_outcome(2)).kind == "timed_out"
            (site.work_directory / "finish").touch()
            outcome = await pilot.receive_outcome(1)
            assert (outcome.kind, outcome.exit_code, outcome.stdout) == ("exited", 0, Output(b"result\n"))

    asyncio.run(run_tasks())


@pytest.mark.parametrize("resources", [{"slots": 8}, {"gpus": 2}], ids=["slots", "gpus"])
def test_leftovers_keep_their_resources(resources):
    async def run_tasks():
        async with open_patched_site(NO_TIMEOUT + REPORT_WAIT_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            launch_script(pilot, 1, "(await_reaping; : >reaped; await_file finish) &", **resources)
            await site.wait_for_files("waiting", "reaped")
            launch_script(pilot, 2, "true", **resources)
            await pilot.receive(Rejected, reason="resources")
            (site.work_directory / "finish").touch()
            await pilot.receive_outcome(1)
            launch_script(pilot, 3, "true", **resources)
            assert (await pilot.receive_outcome(3)).exit_code == 0

    asyncio.run(run_tasks())


@pytest.mark.parametrize(
    ("prologue", "script", "expected_exit_code"),
    [(GROUP_TIMEOUT, "sleep 600 & await_sleep", 0), (BOTH_TIMEOUTS, ENDLESS_READER, 74)],
    ids=["monitor", "reader"],
)
def test_rank_names_the_processes_that_were_killed(prologue, script, expected_exit_code):
    async def run_command():
        async with open_patched_site(prologue) as site:
            (site.work_directory / "script").write_text(FUNCTIONS + script)
            grant_command(site, "test $NODELEASE_RANK = 0 || exec bash script", ranks_per_node=2)
            return await site.scheduler.receive(NodeReport, exit_code=expected_exit_code)

    assert asyncio.run(run_command()).kill_reason.startswith(KILL_REASON)


def test_orphans_that_exit_during_each_listing_withhold_no_outcome_and_hide_no_leftover():
    prologue = """
import itertools
from nodelease.agent.containment.process_table import ProcessTable
absent_pids = itertools.count(2**23)
ProcessTable.list_adopted = lambda self: {next(absent_pids)}
"""

    async def run_tasks():
        async with open_patched_site(NO_TIMEOUT + prologue) as site:
            pilot = await site.grant_to_pilot(1)
            launch_script(pilot, 1, "(sleep 600 &); : >started; await_file finish")
            await site.wait_for_files("started")
            daemon = DAEMON.format("daemon") + WAIT_FOR.format("daemon")
            launch_script(pilot, 2, f"{daemon}{FINISHING_CASES['work_without_wait']}")
            assert (await pilot.receive_outcome(2)).exit_code == 0
            assert (site.work_directory / "out").read_text() == ROWS and not is_alive(site, "daemon")

    asyncio.run(run_tasks())


def test_failed_inspection_is_repeated():
    script = FINISHING_CASES["other_group"]
    outcome, text = run_script(NO_TIMEOUT + FAILING_INSPECTION_SCRIPT.format(3), script)
    assert (outcome.exit_code, outcome.kill_reason, text) == (0, "", ROWS)


def test_leftover_that_can_never_be_inspected_is_no_success():
    outcome, _ = run_script(BOTH_TIMEOUTS + FAILING_INSPECTION_SCRIPT.format(10**6), ENDLESS_READER)
    assert outcome.exit_code == 74
    assert outcome.kill_reason.endswith("without an inspection: table overflow")


def test_reader_that_denies_its_inspection_is_no_success():
    prologue = """
def deny_inspection(proc_pid):
    raise PermissionError
leftovers.list_pipe_ends = deny_inspection
"""
    assert run_script(BOTH_TIMEOUTS + prologue, ENDLESS_READER)[0].exit_code == 74


def test_revoke_repeats_a_task_whose_orphan_has_outlived_its_first_thread():
    outcome = reclaim_task(NO_TIMEOUT, (sys.executable, "-c", EXITING_ORPHAN_PROGRAM), "reaped")
    assert (outcome.kind, outcome.exit_code) == ("reclaimed", 0)


def test_orphan_that_is_exiting_does_not_cut_the_wait_short():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0) as process:
        with open("/proc/thread-self/children") as file:
            orphans = {Orphan(process.pid, int(file.read().split()[-1]))}
        (running := LeftoverWait(process.pid)).cut_short(orphans)
        process.stdin.close()
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        (exiting := LeftoverWait(process.pid)).cut_short(orphans)
    assert (running.is_cut_short, exiting.is_cut_short) == (True, False)


def test_exit_just_before_the_kill_is_no_success_if_a_reader_is_killed():
    script = "exec > >(sleep 600); echo $$ >pid; touch ready; until [ -e finish ]; do sleep 0.01; done"
    assert (
        reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT + STALLED_NOTICE_SCRIPT, ("bash", "-c", script), "ready").kind
        == "reclaimed"
    )


def test_exit_just_before_the_kill_is_a_success_without_a_reader():
    script = "echo $$ >pid; touch ready; until [ -e finish ]; do sleep 0.01; done"
    outcome = reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT + STALLED_NOTICE_SCRIPT, ("bash", "-c", script), "ready")
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


def test_leftovers_of_a_killed_process_are_not_examined():
    script = "exec > >(sleep 600); touch ready; exec sleep 600"
    outcome = reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT + LATE_EXIT_STATUS_SCRIPT, ("bash", "-c", script), "ready")
    assert (outcome.kind, outcome.exit_code, outcome.output_error) == ("reclaimed", -9, "")


@pytest.mark.parametrize("exit_code", [0, 3])
def test_rank_reader_finishes(exit_code):
    async def run_command():
        async with open_patched_site(NO_TIMEOUT + "leftovers.FAILED_RANK_READER_TIMEOUT_S = 600\n") as site:
            script = f"{FINISHING_CASES['tee']}; exit {exit_code}"
            (site.work_directory / "script").write_text(FUNCTIONS + script)
            grant_command(site, "exec bash script")
            await site.scheduler.receive(NodeReport, exit_code=exit_code)
            assert (site.directory / "output/runs/job/0.log").read_text() == ROWS

    asyncio.run(run_command())
