"""Runs the huge pages and the parallel release for one containment of a pilot.

The kernel gives the whole exit of an address space to the last process that refers to it. A collapse is such
a reference, so its victim could be reaped while its memory and its mapped files are still in use. Therefore
an outcome or a proof waits until the collapsing child has exited. Nothing can delay the next command of a
task's own script, so by default only the supervisor's children are collapsed.
"""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterable
from functools import partial

from nodelease.agent.containment.channel import AgentToSupervisor, SupervisorToAgent
from nodelease.agent.containment.settings import TeardownSettings
from nodelease.agent.deadlines import MAX_SIGNAL_DELAY_S
from nodelease.agent.effects import CloseContainment, OpenContainment, SignalProcesses
from nodelease.agent.process_tags import open_tagged_process
from nodelease.agent.teardown.child import Child
from nodelease.agent.teardown.huge_pages import collapse_memory, is_collapse_allowed
from nodelease.agent.teardown.memory import (
    MemoryTable,
    read_anonymous_bytes,
    read_machine_bytes,
    read_small_page_bytes,
)
from nodelease.agent.teardown.parallel_release import allocate_threads, release_at_exit
from nodelease.linux import iterate_descendants, list_children
from nodelease.protocol.clock import read_clock_s

SAMPLE_INTERVAL_S = 1.0
MIN_RELEASE_BYTES = 2**29  # For less, the fork of a tracer costs more than its threads gain.

_CORES_PER_COLLAPSE = 8
_MAX_SAMPLING_FRACTION = 0.005  # Of one core.
_MIN_CHANGE_BYTES, _MIN_CHANGE_FRACTION = 2**27, 1 / 256  # Of the machine's memory, before a first sample.
# A process of this size is signalled only after its collapse has stopped. Its exit is long enough to need
# reports of progress, and `ExitMonitor` sees that only in the containment's own processes.
_MIN_AWAITED_BYTES = 2**32
_MIN_EXIT_RATE = 2**30  # Bytes a second. A slower exit is blocked, and delays no other task's outcome.


class TeardownManager:
    """Commands and messages pass through it in their order, to `send_command` and `on_messages`."""

    def __init__(
        self,
        settings: TeardownSettings,
        get_supervisor_pid: Callable[[], int],
        send_command: Callable[[AgentToSupervisor], None],
        on_messages: Callable[[list[SupervisorToAgent]], None],
    ) -> None:
        self.predicted_ms = 0  # As `NodeReport.teardown_ms`.
        self._settings, self._get_supervisor_pid = settings, get_supervisor_pid
        self._send_command, self._on_messages = send_command, on_messages
        self._table = MemoryTable(read_machine_bytes(), read_clock_s())
        self._sampler: asyncio.Task[None] | None = None  # Until the first signal.
        self._collapses: dict[int, tuple[Child, int]] = {}  # By pid, with the process's size.
        self._tracer: Child | None = None
        self._held_commands: list[AgentToSupervisor] = []
        self._held_messages: list[SupervisorToAgent] = []
        self._waits: set[asyncio.Task[object]] = set()

    def submit_command(self, command: AgentToSupervisor) -> None:
        if self._held_commands:
            self._held_commands.append(command)
            return
        if isinstance(command, SignalProcesses | CloseContainment):
            if awaited_tasks := self._prepare_signal(command):
                self._held_commands.append(command)
                self._call_after(awaited_tasks, MAX_SIGNAL_DELAY_S, self._send_held_commands)
                return
        elif isinstance(command, OpenContainment) and command.queue_id:
            self._sampler = asyncio.create_task(self._sample_memory())
        self._send_command(command)

    def submit_messages(self, messages: list[SupervisorToAgent]) -> None:
        if self._held_messages:
            self._held_messages += messages
        elif ended := [each for pid, each in self._collapses.items() if not read_anonymous_bytes(pid)]:
            self._held_messages += messages
            timeout_s = max(size_bytes for _, size_bytes in ended) / _MIN_EXIT_RATE
            self._call_after([child.exited for child, _ in ended], timeout_s, self._deliver_held_messages)
        else:
            self._on_messages(messages)

    async def close(self) -> None:
        """Call it once the containment is empty. Afterwards nothing refers to its processes' memory."""
        if self._tracer is not None:
            self._tracer.kill()
        self._stop_collapses()
        if self._collapses:
            await asyncio.wait([child.exited for child, _ in self._collapses.values()])
        self._held_commands.clear()
        self._deliver_held_messages()

    def _call_after(
        self, tasks: Iterable[asyncio.Task[None]], timeout_s: float, callback: Callable[[], None]
    ) -> None:
        wait: asyncio.Task[object] = asyncio.create_task(asyncio.wait(tasks, timeout=timeout_s))
        self._waits.add(wait)
        wait.add_done_callback(self._waits.discard)
        wait.add_done_callback(lambda _: callback())

    def _send_held_commands(self) -> None:
        commands, self._held_commands = self._held_commands, []
        for command in commands:
            self._send_command(command)

    def _deliver_held_messages(self) -> None:
        messages, self._held_messages = self._held_messages, []
        if messages:
            self._on_messages(messages)

    async def _sample_memory(self) -> None:
        """A node without large processes reads only the machine's total."""
        min_change_bytes = max(_MIN_CHANGE_BYTES, _MIN_CHANGE_FRACTION * read_machine_bytes())
        interval_s, lowest_bytes = SAMPLE_INTERVAL_S, 0
        while True:
            await asyncio.sleep(interval_s)
            total_bytes, first_cpu_time_s = read_small_page_bytes(), time.thread_time()
            if not self._table.processes and total_bytes < lowest_bytes + min_change_bytes:
                lowest_bytes = min(lowest_bytes, total_bytes)
                continue
            lowest_bytes, sizes_bytes = total_bytes, {}
            for pid in (
                iterate_descendants(supervisor_pid) if (supervisor_pid := self._get_supervisor_pid()) else ()
            ):
                sizes_bytes[pid] = read_anonymous_bytes(pid)
                await asyncio.sleep(0)
            self._table.record_sample(sizes_bytes, read_clock_s())
            self.predicted_ms = self._table.predict_teardown_ms(total_bytes)
            interval_s = max(
                SAMPLE_INTERVAL_S, (time.thread_time() - first_cpu_time_s) / _MAX_SAMPLING_FRACTION
            )
            self._start_collapses()

    def _start_collapses(self) -> None:
        if self._sampler is None or not self._settings.collapses_memory or not self._table.processes:
            return
        max_count = (
            max(len(os.sched_getaffinity(0)) // _CORES_PER_COLLAPSE, 1) if is_collapse_allowed() else 0
        )
        pids = set(self._table.processes)
        if not self._settings.collapses_descendants:
            pids.intersection_update(list_children(self._get_supervisor_pid()))
        while len(self._collapses) < max_count and (
            pid := self._table.take_next_collapse(pids - self._collapses.keys())
        ):
            with contextlib.suppress(OSError):
                child = Child(b"nl-collapse", self._settings.daemon_tag, partial(self._run_collapse, pid))
                self._collapses[pid] = (child, self._table.processes[pid].size_bytes)
                child.exited.add_done_callback(partial(self._finish_collapse, pid))

    def _run_collapse(self, pid: int, _: Callable[[], None]) -> None:
        if (pidfd := open_tagged_process(pid, self._settings.daemon_tag)) is not None:
            collapse_memory(pid, pidfd)

    def _finish_collapse(self, pid: int, _: asyncio.Task[None]) -> None:
        del self._collapses[pid]
        self._start_collapses()

    def _stop_collapses(self) -> None:
        if self._sampler is not None:
            self._sampler.cancel()
            self._sampler = None
        for child, _ in self._collapses.values():
            child.kill()

    def _prepare_signal(self, command: SignalProcesses | CloseContainment) -> list[asyncio.Task[None]]:
        """Return what the signal has to wait for."""
        self._stop_collapses()
        tasks = [child.exited for child, size in self._collapses.values() if size >= _MIN_AWAITED_BYTES]
        # Another notice announces a checkpoint, and a tool such as CRIU cannot attach to a tracee.
        is_fatal = isinstance(command, CloseContainment) or (
            command.signal_number == signal.SIGTERM and command.target in ("auto", "all")
        )
        if (
            is_fatal
            and self._settings.releases_in_parallel
            and self._table.processes
            and (self._tracer is None or self._tracer.exited.done())
            and read_small_page_bytes() >= MIN_RELEASE_BYTES
        ):
            sizes_bytes = {pid: read_anonymous_bytes(pid) for pid in self._table.processes}
            if counts := allocate_threads(sizes_bytes, len(os.sched_getaffinity(0)), MIN_RELEASE_BYTES):
                with contextlib.suppress(OSError):
                    self._tracer = Child(
                        b"nl-release", self._settings.daemon_tag, partial(self._run_tracer, counts)
                    )
                    tasks.append(self._tracer.ready)
        return tasks

    def _run_tracer(self, thread_counts: dict[int, int], on_ready: Callable[[], None]) -> None:
        pidfds = {pid: open_tagged_process(pid, self._settings.daemon_tag) for pid in thread_counts}
        victims = {pid: (pidfd, thread_counts[pid]) for pid, pidfd in pidfds.items() if pidfd is not None}
        release_at_exit(victims, on_ready)
