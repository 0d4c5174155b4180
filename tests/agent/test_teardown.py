"""Huge pages and the parallel release, on real processes. The tests check what happens, and not how fast."""

import asyncio
import contextlib
import errno
import functools
import os
import re
import signal
import subprocess
import sys

import pytest

from nodelease import linux
from nodelease.agent.containment.channel import RankStarted
from nodelease.agent.effects import CloseContainment, KillAttempt, OpenContainment, SignalProcesses
from nodelease.agent.teardown import huge_pages, kernel, manager, parallel_release
from nodelease.agent.teardown.huge_pages import collapse_memory, is_collapse_allowed
from nodelease.agent.teardown.manager import TeardownManager, TeardownSettings
from nodelease.agent.teardown.memory import COLLAPSE_PERIOD_S, MemoryTable
from nodelease.agent.teardown.parallel_release import allocate_threads, release_at_exit
from nodelease.linux import iterate_descendants, read_proc_file
from nodelease.protocol.attempts import AttemptId
from tests.agent.harness import open_site, wait_until

MIB, GIB = 2**20, 2**30
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
needs_collapse = pytest.mark.skipif(
    not is_collapse_allowed() or KERNEL_VERSION < (6, 1), reason="needs root, Linux 6.1 and huge pages"
)
needs_release = pytest.mark.skipif(
    os.geteuid() != 0 or KERNEL_VERSION < (5, 15), reason="needs root and Linux 5.15"
)

# PR_SET_THP_DISABLE gives it small pages in each mode of the kernel.
VICTIM_SCRIPT = """
import ctypes, hashlib, mmap, os, signal, sys
size = 128 << 20
ctypes.CDLL(None).prctl(41, 1, 0, 0, 0)
memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
def write_pages(stride=4096):
    for offset in range(0, size, stride):
        memory[offset] = offset // 4096 % 251
exec(sys.argv[1])
digest = hashlib.md5(memory[:: 1 << 20]).digest()
ctypes.CDLL(None).prctl(41, 0, 0, 0, 0)
print(flush=True)
sys.stdin.read() if len(sys.argv) == 2 else signal.pause()
sys.exit(digest != hashlib.md5(memory[:: 1 << 20]).digest())
"""


def run_in_event_loop(test):
    return functools.wraps(test)(lambda **arguments: asyncio.run(test(**arguments)))


@contextlib.contextmanager
def start_victim(statement):
    argv = [sys.executable, "-c", VICTIM_SCRIPT, statement]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as victim:
        victim.stdout.readline()
        pidfd = linux.open_pidfd(victim.pid)
        try:
            yield victim, pidfd
        finally:
            os.close(pidfd)
            victim.kill()


def read_memory_mib(pid, name):
    match = re.search(rb"\n%b: +(\d+)" % name, read_proc_file(f"{pid}/smaps_rollup"))
    return int(match[1]) / 1024 if match else 0


COLLAPSE_CASES = {  # Test id: (statement, whether the memory moves into huge pages)
    "dense": ("write_pages()", True),
    "sparse": ("write_pages(8192)", False),
    "one_hole_in_each": (
        "write_pages()\nfor at in range(0, size, 2 << 20): memory.madvise(mmap.MADV_DONTNEED, at, 4096)",
        False,
    ),
    "half_only_read": ("write_pages(8192); memory[::4096]", False),
    "shared_with_a_child": ("write_pages()\nif not os.fork(): sys.stdin.read(); os._exit(0)", False),
    "opted_out": ("memory.madvise(mmap.MADV_NOHUGEPAGE); write_pages()", False),
}


@pytest.mark.optional_kernel_feature
@needs_collapse
@pytest.mark.parametrize(("statement", "is_collapsed"), COLLAPSE_CASES.values(), ids=COLLAPSE_CASES)
def test_only_fully_written_memory_is_collapsed_and_none_is_added(statement, is_collapsed):
    with start_victim(statement) as (victim, pidfd):
        size_mib = read_memory_mib(victim.pid, b"Anonymous")
        collapse_memory(victim.pid, pidfd)
        assert (read_memory_mib(victim.pid, b"AnonHugePages") > 0) == is_collapsed
        assert read_memory_mib(victim.pid, b"Anonymous") == pytest.approx(size_mib, abs=1)
        victim.stdin.close()
        assert victim.wait() == 0


@pytest.mark.parametrize(("failure_period", "expected_call_count"), [(1, 100), (2, 500)])
def test_collapse_outlasts_a_failed_compaction_but_not_a_lack_of_huge_pages(
    monkeypatch, failure_period, expected_call_count
):
    addresses = []

    def collapse_range(_, address, __):
        addresses.append(address)
        if len(addresses) % failure_period == 0:
            raise OSError(errno.ENOMEM, "no huge page")

    monkeypatch.setattr(huge_pages, "collapse_range", collapse_range)
    monkeypatch.setattr(huge_pages, "_FAILURE_DELAY_S", 0.0)
    monkeypatch.setattr(huge_pages, "_list_mappings", lambda _: [(0, 0)])
    monkeypatch.setattr(huge_pages, "_iterate_dense_ranges", lambda *_: [(index, 1) for index in range(500)])
    collapse_memory(os.getpid(), -1)
    assert addresses == list(range(expected_call_count))


def test_process_is_collapsed_once_it_is_steady_and_again_after_growth():
    table = MemoryTable(100 * GIB, 0.0)
    sizes_mib = [1000, 2000, 2010, 2010, 2100, 3000, 3000, 100, 3000, 3000]
    collapse_indices = []
    for index, size_mib in enumerate(sizes_mib):
        table.record_sample({7: size_mib * MIB, 8: 10 * MIB}, index)
        while pid := table.take_next_collapse({7, 8}):
            collapse_indices.append((pid, index))
    assert collapse_indices == [(7, 2), (7, 6), (7, 9)]


@pytest.mark.parametrize(
    ("size_gib", "small_page_gib", "expected_ms"), [(16, 20, 1024), (17, 20, 1024), (16, 0.5, 0), (0, 20, 0)]
)
def test_prediction_counts_the_small_pages_of_the_containment(size_gib, small_page_gib, expected_ms):
    table = MemoryTable(100 * GIB, 0.0)
    table.record_sample({7: size_gib * GIB}, 0.0)
    assert table.predict_teardown_ms(small_page_gib * GIB) == expected_ms


def test_short_tasks_are_collapsed_only_at_the_rate_of_the_budget():
    table, collapsed_bytes = MemoryTable(8 * GIB, 0.0), 0
    for now_s in range(round(10 * COLLAPSE_PERIOD_S)):
        table.record_sample({1 + now_s // 3: 6 * GIB}, now_s)
        collapsed_bytes += 6 * GIB * bool(table.take_next_collapse(table.processes))
    assert 10 * 8 * GIB <= collapsed_bytes <= 12 * 8 * GIB


@pytest.mark.parametrize(
    ("sizes_gib", "core_count", "expected_counts"),
    [
        ([24], 8, {0: 4}),
        ([6], 2, {0: 1}),
        ([6], 1, {}),
        ([3] * 7, 8, {}),
        ([20, 1, 0.2], 8, {0: 4}),
        ([0.2], 8, {}),
        ([0], 8, {}),
    ],
)
def test_threads_go_to_processes_with_more_than_one_core(sizes_gib, core_count, expected_counts):
    sizes_bytes = {pid: size_gib * GIB for pid, size_gib in enumerate(sizes_gib)}
    assert allocate_threads(sizes_bytes, core_count, GIB // 2) == expected_counts


@contextlib.contextmanager
def start_tracer(victim, pidfd, timeout_s=60.0):
    """Yield the tracer's pid, and a file that gets a line for each successful process_mrelease."""
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            release_memory = kernel.release_memory
            kernel.release_memory = lambda pidfd: (release_memory(pidfd), os.write(writer, b"released\n"))
            parallel_release.TRACE_TIMEOUT_S, parallel_release._ENTRY_DELAY_S = timeout_s, 0.5
            release_at_exit({victim.pid: (pidfd, 2)}, lambda: os.write(writer, b"\n"))
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader, "rb") as lines:
        lines.readline()
        yield pid, lines
    os.waitpid(pid, 0)


BLOCK_SIGTERM = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])"
START_THREAD = "import threading; threading.Thread(target=signal.pause, daemon=True).start()"
RELEASE_CASES = {  # Test id: (statement, signal, exit code)
    "killed": ("", signal.SIGKILL, -signal.SIGKILL),
    "default_action": ("", signal.SIGTERM, -signal.SIGTERM),
    "exit_in_handler": ("signal.signal(signal.SIGTERM, lambda *_: os._exit(5))", signal.SIGTERM, 5),
    # If the untraced thread took the signal, PTRACE_CONT could end the exit stop instead of the group stop.
    "threads": (
        f"{BLOCK_SIGTERM}; {START_THREAD}; signal.pthread_sigmask(signal.SIG_SETMASK, [])",
        signal.SIGTERM,
        -signal.SIGTERM,
    ),
}


@pytest.mark.optional_kernel_feature
@needs_release
@pytest.mark.parametrize(
    ("statement", "signal_number", "exit_code"), RELEASE_CASES.values(), ids=RELEASE_CASES
)
def test_release_precedes_the_exit_and_the_parent_sees_no_difference(statement, signal_number, exit_code):
    with (
        start_victim(f"write_pages(); {statement}") as (victim, pidfd),
        start_tracer(victim, pidfd) as (_, lines),
    ):
        os.kill(victim.pid, signal.SIGSTOP)  # As the init does before a notice.
        assert os.WIFSTOPPED(os.waitpid(victim.pid, os.WUNTRACED)[1])
        os.kill(victim.pid, signal_number)
        os.kill(victim.pid, signal.SIGCONT)
        assert victim.wait() == exit_code
        assert lines.readlines() == [b"released\n"] * 2


@pytest.mark.optional_kernel_feature
@needs_release
def test_any_thread_takes_the_signal_after_a_group_stop():
    """The release is not asserted: PTRACE_CONT can end the exit stop."""
    with start_victim(START_THREAD) as (victim, pidfd), start_tracer(victim, pidfd):
        os.kill(victim.pid, signal.SIGSTOP)
        assert os.WIFSTOPPED(os.waitpid(victim.pid, os.WUNTRACED)[1])
        victim.terminate()
        os.kill(victim.pid, signal.SIGCONT)
        assert victim.wait() == -signal.SIGTERM


@pytest.mark.optional_kernel_feature
@needs_release
def test_release_follows_a_signal_that_an_untraced_thread_takes():
    with (
        start_victim(f"write_pages(); {START_THREAD}; {BLOCK_SIGTERM}") as (victim, pidfd),
        start_tracer(victim, pidfd) as (_, lines),
    ):
        victim.terminate()
        assert victim.wait() == -signal.SIGTERM
        assert lines.readlines() == [b"released\n"] * 2


@pytest.mark.optional_kernel_feature
@needs_release
def test_tracer_survives_a_sigkill_between_a_group_stop_and_its_answer(monkeypatch):
    call_ptrace = kernel.call_ptrace

    def kill_before_listen(request, pid, data=0):
        if request == kernel.PTRACE_LISTEN:
            os.kill(pid, signal.SIGKILL)
            while (
                os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOWAIT).si_status >> 8 != kernel.PTRACE_EVENT_EXIT
            ):
                os.sched_yield()
        call_ptrace(request, pid, data)

    monkeypatch.setattr(kernel, "call_ptrace", kill_before_listen)
    with start_victim("write_pages()") as (victim, pidfd), start_tracer(victim, pidfd) as (_, lines):
        os.kill(victim.pid, signal.SIGSTOP)
        assert victim.wait() == -signal.SIGKILL
        assert lines.readlines() == [b"released\n"] * 2


@pytest.mark.optional_kernel_feature
@needs_release
def test_stopped_tracer_neither_keeps_its_tracee_alive_nor_loses_a_signal():
    with start_victim("") as (victim, pidfd), start_tracer(victim, pidfd, timeout_s=0.5) as (tracer_pid, _):
        os.kill(tracer_pid, signal.SIGSTOP)
        victim.terminate()
        assert victim.wait(timeout=60) == -signal.SIGTERM


class FakeChild:
    def __init__(self, name, _, function):
        self.name, self.function, self.is_killed = name, function, False
        self.ready, self.exited = asyncio.Future(), asyncio.Future()

    def kill(self):
        self.is_killed = True


@contextlib.asynccontextmanager
async def open_manager(monkeypatch, sizes_bytes, collapses_descendants=False):
    """Yield a manager whose first collapse is running, its children, and all that it has passed on."""
    children, passed = [], []
    for name, value in {
        "Child": lambda *arguments: children.append(child := FakeChild(*arguments)) or child,
        "SAMPLE_INTERVAL_S": 0.001,
        "MAX_SIGNAL_DELAY_S": 60.0,
        "is_collapse_allowed": lambda: True,
        "iterate_descendants": lambda _: list(sizes_bytes),
        "list_children": lambda _: [7],
        "read_anonymous_bytes": sizes_bytes.get,
        "read_small_page_bytes": lambda: 100 * GIB,
    }.items():
        monkeypatch.setattr(manager, name, value)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(8))
    teardown = TeardownManager(
        TeardownSettings(0, True, True, collapses_descendants), lambda: 1, passed.append, passed.extend
    )
    teardown.submit_command(OpenContainment(1, "user", "queue"))
    await wait_until(lambda: children)
    passed.clear()
    yield teardown, children, passed


@pytest.mark.parametrize(
    ("command", "is_traced"),
    [
        (CloseContainment("reclaimed"), True),
        (SignalProcesses(signal.SIGTERM), True),
        (SignalProcesses(signal.SIGTERM, "main"), False),
        (SignalProcesses(signal.SIGUSR1), False),
    ],
)
@run_in_event_loop
async def test_signal_waits_for_the_collapse_and_the_tracer(monkeypatch, command, is_traced):
    async with open_manager(monkeypatch, {7: 100 * GIB}) as (teardown, children, passed):
        commands = [command, KillAttempt(AttemptId(1, 1), "lost")]
        for each in commands:
            teardown.submit_command(each)
        assert children[0].is_killed
        assert [child.name for child in children[1:]] == [b"nl-release"] * is_traced
        for future in [children[0].exited, *(child.ready for child in children[1:])]:
            await asyncio.sleep(0.01)
            assert not passed
            future.set_result(None)
        assert await wait_until(lambda: passed) == commands


@pytest.mark.parametrize(("collapses_descendants", "expected_pid"), [(False, 7), (True, 8)])
@run_in_event_loop
async def test_descendant_is_collapsed_only_on_request(monkeypatch, collapses_descendants, expected_pid):
    async with open_manager(monkeypatch, {7: GIB, 8: 2 * GIB}, collapses_descendants) as (_, children, _):
        assert children[0].function.args == (expected_pid,)


@run_in_event_loop
async def test_signal_for_a_small_process_does_not_wait_for_its_collapse(monkeypatch):
    async with open_manager(monkeypatch, {7: 100 * MIB}) as (teardown, children, passed):
        teardown.submit_command(command := CloseContainment("reclaimed"))
        assert (passed, [child.is_killed for child in children]) == ([command], [True])


@run_in_event_loop
async def test_blocked_child_delays_no_signal_but_does_delay_the_proof(monkeypatch):
    async with open_manager(monkeypatch, {7: 100 * GIB}) as (teardown, children, passed):
        monkeypatch.setattr(manager, "MAX_SIGNAL_DELAY_S", 0.001)
        teardown.submit_command(CloseContainment("reclaimed"))
        await wait_until(lambda: passed)
        closing = asyncio.create_task(teardown.close())
        assert not (await asyncio.wait([closing], timeout=0.01))[0]
        children[0].exited.set_result(None)
        await closing


@run_in_event_loop
async def test_outcome_waits_while_a_collapse_holds_the_memory_of_an_ended_process(monkeypatch):
    async with open_manager(monkeypatch, sizes_bytes := {7: 100 * GIB}) as (teardown, children, passed):
        messages = [RankStarted(True), RankStarted(False), RankStarted(True)]
        teardown.submit_messages(messages[:1])
        sizes_bytes[7] = 0
        teardown.submit_messages(messages[1:2])
        teardown.submit_messages(messages[2:])
        await asyncio.sleep(0.01)
        assert passed == messages[:1]
        children[0].exited.set_result(None)
        await wait_until(lambda: passed == messages)
        await teardown.close()


@pytest.mark.optional_kernel_feature
@needs_collapse
@pytest.mark.parametrize("grace_s", [0.0, 30.0])
@run_in_event_loop
async def test_agent_collapses_the_memory_of_a_task_and_reclaims_it(grace_s):
    async with open_site() as site:
        await site.start_daemon()
        pilot = await site.grant_to_pilot(1)
        pilot.launch(
            1, (sys.executable, "-c", VICTIM_SCRIPT.replace("128 <<", "640 <<"), "write_pages()", "pause")
        )

        def read_huge_page_mib():
            return max(
                read_memory_mib(pid, b"AnonHugePages") for pid in iterate_descendants(site.process.pid)
            )

        await wait_until(lambda: read_huge_page_mib() > 0, interval_s=0.2)
        await site.revoke(2, grace_s)
        outcome = await pilot.receive_outcome(1)
        assert (outcome.kind, outcome.exit_code) == (
            "reclaimed",
            -signal.SIGTERM if grace_s else -signal.SIGKILL,
        )
