"""Processes that still hold a command's output when its main process exits."""

import asyncio
import sys

import pytest

from nodelease.launch.control import LOST_FILES_EXIT_CODE
from nodelease.launch.output_filters import KILLED_FILTER_ERROR
from nodelease.protocol.attempts import AttemptId, Cancel, Output
from nodelease.protocol.node import NodeReport
from tests.agent.harness import open_patched_site
from tests.agent.test_containment import DAEMON, LOCK, WAIT_FOR, is_alive, with_agent
from tests.agent.test_notice import STALLED_NOTICE_SCRIPT
from tests.agent.test_rank_exits import grant_command
from tests.agent.test_starts import NO_CLOSE_TIMEOUT_SCRIPT
from tests.agent.test_starvation import reclaim_task

SHORT_TIMEOUT_SCRIPT = """
import nodelease.launch.output_filters
nodelease.launch.output_filters.FILTER_TIMEOUT_S = 0.2
"""
# The filter creates `eof` once the main process has exited.
ENDLESS_FILTER_SCRIPT = LOCK.format("filter") + "exec > >(cat; touch eof; exec sleep 600); echo result"
SLEEPER_SCRIPT = "sleep 600 & until grep -q '(sleep) S' /proc/$!/stat; do :; done"
# Before Linux 5.17, /proc shows exit status 0 until a killed process has ended.
LATE_EXIT_STATUS_SCRIPT = """
import time
from nodelease.agent.containment import process_table, supervisor
def may_succeed(proc_pid):
    while not process_table.has_ended(proc_pid):  # /proc hides a signal during its delivery.
        time.sleep(0.01)
    return True
supervisor.may_succeed = may_succeed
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


@with_agent
async def test_nested_filters_finish_although_a_daemon_holds_their_pipe(site):
    pilot = await site.grant_to_pilot(1)
    filters = "exec > >(exec tee >(sleep 0.3; tr a-z A-Z >&2)); sleep 600 & "
    script = filters + DAEMON.format("daemon") + WAIT_FOR.format("daemon") + "echo result; exit 3"
    pilot.launch(1, ("bash", "-c", script))
    outcome = await pilot.receive_outcome(1)
    assert (outcome.exit_code, outcome.stdout, outcome.stderr) == (
        3,
        Output(b"result\n"),
        Output(b"RESULT\n"),
    )
    assert not is_alive(site, "daemon")


@pytest.mark.parametrize(("redirection", "expected_exit_code"), [("<", 0), (">>", LOST_FILES_EXIT_CODE)])
def test_filter_that_outlasts_the_timeout_is_killed_and_reported(redirection, expected_exit_code):
    """The task fails if the filter has a file open for writing."""
    script = "touch filter.lock; " + ENDLESS_FILTER_SCRIPT.replace("9>>", f"9{redirection}")

    async def run_task():
        async with open_patched_site(SHORT_TIMEOUT_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("bash", "-c", script))
            outcome = await pilot.receive_outcome(1)
            assert (outcome.kind, outcome.exit_code, outcome.output_error) == (
                "exited",
                expected_exit_code,
                KILLED_FILTER_ERROR,
            )
            assert not is_alive(site, "filter")

    asyncio.run(run_task())


@with_agent
async def test_cancel_and_revoke_do_not_wait_for_a_filter(site):
    pilot = await site.grant_to_pilot(1)
    for task_id in (1, 2):
        pilot.launch(task_id, ("bash", "-c", ENDLESS_FILTER_SCRIPT))
        await site.wait_for_files("eof")
        (site.work_directory / "eof").unlink()
        await asyncio.sleep(0.5)  # For the init to reap the main process.
        if task_id == 1:
            pilot.send(Cancel(pilot.create_authority(), AttemptId(1, 1)))
        else:
            await site.revoke(2)
        outcome = await asyncio.wait_for(pilot.receive_outcome(task_id), 8)
        assert outcome.kind == ("cancelled" if task_id == 1 else "reclaimed")
        assert outcome.stdout == Output(b"result\n", error=KILLED_FILTER_ERROR)
        assert not is_alive(site, "filter")


@with_agent
async def test_reader_of_a_named_pipe_finishes_and_a_reader_of_a_file_is_killed(site):
    pilot = await site.grant_to_pilot(1)
    script = (
        "mkfifo pipe; touch file; sleep 600 <file & (exec 3<pipe; sleep 0.3; cat <&3) & echo result >pipe"
    )
    pilot.launch(1, script)
    assert (await pilot.receive_outcome(1)).stdout == Output(b"result\n")


@with_agent
async def test_pipeline_in_a_subshell_finishes_unless_it_has_its_own_source(site):
    pilot = await site.grant_to_pilot(1)
    script = "mkfifo p; (sleep 600 | cat; :) & (cat p | (sleep 1; cat); :) & echo result >p; sleep 0.3"
    pilot.launch(1, ("bash", "-c", script))
    assert (await asyncio.wait_for(pilot.receive_outcome(1), 8)).stdout == Output(b"result\n")


@with_agent
async def test_subshell_finishes_after_its_pipeline_and_a_loop_of_pipelines_is_killed(site):
    pilot = await site.grant_to_pilot(1)
    # The reader has no writer, and ends only after the main process was reaped.
    pipeline = "true | { cat; touch ready; while kill -0 $$ 2>/dev/null; do sleep 0.05; done; sleep 0.5; }"
    for task_id, subshell, expected_output in (
        (1, f"{pipeline}; sleep 1; echo done", Output(b"done\n")),
        (2, f"while :; do {pipeline}; done", None),
    ):
        script = f"rm -f ready; ({subshell}) & until [ -e ready ]; do sleep 0.05; done"
        pilot.launch(task_id, ("bash", "-c", script))
        outcome = await pilot.receive_outcome(task_id)
        assert outcome.stdout == expected_output
        assert (outcome.exit_code, "'bash'" in outcome.kill_reason) == (0, expected_output is None)


@pytest.mark.parametrize(
    ("ending", "expected_reason"),
    [
        ("exit 0", "background processes were killed at its exit: 'sleep'"),
        ("exit 3", ""),
        ("kill $!; wait", ""),
    ],
)
def test_success_names_the_processes_that_were_killed(ending, expected_reason):
    outcome = run_script("", f"{SLEEPER_SCRIPT}; {ending}")
    assert (outcome.kill_reason, outcome.output_error) == (expected_reason, "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rank's report has no field for the note")
@with_agent
async def test_rank_names_the_processes_that_were_killed(site):
    grant_command(site, SLEEPER_SCRIPT)
    assert "sleep" in repr(await site.scheduler.receive(NodeReport, exit_code=0))


@pytest.mark.parametrize("later_reader", ["tr a a", "sh reader"])
def test_subshell_finishes_its_later_pipelines(later_reader):
    script = f"""
    echo "cat; touch ready; while kill -0 $$ 2>/dev/null; do sleep 0.05; done; sleep 0.5" >reader
    (true | sh reader; for index in 1 2; do (sleep 0.5; echo $index) | {later_reader}; done) &
    until [ -e ready ]; do sleep 0.05; done
    """
    assert run_script("", script).stdout == Output(b"1\n2\n")


@pytest.mark.parametrize(
    "monitor",
    [
        pytest.param(
            "\"$0\" - >log <<EOF &\nimport time; open('ready', 'w'); time.sleep(600)\nEOF",
            marks=pytest.mark.xfail(strict=True, reason="it looks like a slow filter"),
        ),
        "while read line; do touch ready; done < <(echo; exec sleep 600) >log &",
        pytest.param(
            "echo 'touch ready; sleep 600' | sh >log &",
            marks=pytest.mark.xfail(strict=True, reason="it looks like a slow filter"),
        ),
    ],
    ids=["python_program", "own_source", "shell_program"],
)
def test_monitor_that_reads_a_pipe_does_not_fail_its_task(monitor):
    script = f"{monitor}\nuntil [ -e ready ]; do sleep 0.05; done"
    assert run_script(SHORT_TIMEOUT_SCRIPT, script).exit_code == 0


def run_script(prologue, script):
    async def run_task():
        async with open_patched_site(prologue) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("bash", "-c", script, sys.executable))
            return await pilot.receive_outcome(1)

    return asyncio.run(run_task())


def test_revoke_does_not_repeat_a_task_whose_orphan_is_exiting():
    outcome = reclaim_task("", (sys.executable, "-c", EXITING_ORPHAN_PROGRAM), "reaped")
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


def test_exit_just_before_the_kill_is_no_success_if_a_filter_is_killed():
    script = "exec > >(sleep 600); echo $$ >pid; touch ready; until [ -e finish ]; do sleep 0.01; done"
    assert (
        reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT + STALLED_NOTICE_SCRIPT, ("bash", "-c", script), "ready").kind
        == "reclaimed"
    )


def test_exit_just_before_the_kill_is_a_success_without_a_filter():
    script = "echo $$ >pid; touch ready; until [ -e finish ]; do sleep 0.01; done"
    outcome = reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT + STALLED_NOTICE_SCRIPT, ("bash", "-c", script), "ready")
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


def test_filters_of_a_killed_process_are_not_examined():
    script = "exec > >(sleep 600); touch ready; exec sleep 600"
    outcome = reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT + LATE_EXIT_STATUS_SCRIPT, ("bash", "-c", script), "ready")
    assert (outcome.kind, outcome.exit_code, outcome.output_error) == ("reclaimed", -9, "")
