"""The processes of one step on one node, whose streams are a `Channel`."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import resource
import signal
import subprocess
import termios
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from nodelease import linux
from nodelease.launch.channel import Channel
from nodelease.launch.control import LOST_FILES_EXIT_CODE
from nodelease.launch.environment import RUN_DIGEST_VARIABLE, create_rank_variables, remove_default_devices
from nodelease.launch.layout import RunContext, describe_exit, describe_rank, select_cpus
from nodelease.launch.leftovers import (
    KILLED_READER_ERROR,
    UNFINISHED_READER_ERROR,
    LeftoverWait,
    Orphan,
    set_rank_tag,
)
from nodelease.launch.messages import (
    Input,
    InputConsumed,
    Output,
    ResizeTerminal,
    SendSignal,
    StartStep,
    StepEnded,
    StepFailed,
)
from nodelease.launch.oom_kills import OOM_EXIT_CODE, SHARED_OOM_REASON, SharedOomKills
from nodelease.launch.world import World
from nodelease.launch.world_service import WorldService
from nodelease.output_files import format_loss_notice
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.inheritance import compute_limits, unpack_variables

EXEC_FAILURE_EXIT_CODE = 127
INHERITED_DESCRIPTOR_LIMITS = resource.getrlimit(resource.RLIMIT_NOFILE)  # The server raises its own.
_RANK_TAGS = itertools.count(2**31)  # Below the supervisor's attempt tags.
_READ_BYTES = 2**16
_MAX_REMAINDER_READS = 16  # After a rank's exit. A daemon that it has left may never stop writing.


class StepProcesses:
    def __init__(
        self,
        context: RunContext,
        account_environment: dict[str, str],
        oom_kills: SharedOomKills,
        request: StartStep,
        channel: Channel,
    ) -> None:
        self._account_environment, self._oom_kills = account_environment, oom_kills
        self._first_oom_count = oom_kills.read_count()
        self.service = WorldService(request.step, context.secret, lambda: None, self._handle_world_failure)
        self._context, self._request, self._channel = context, request, channel
        command = context.command if request.is_remote_shell else request.command
        self._command = replace(command, argv=request.command.argv)
        self._pids: set[int] = set()  # The process groups of the ranks.
        self._last_signals: dict[int, int] = {}  # By process group, since the exit of its rank.
        self._input_pipes: dict[int, str] = {}  # By local rank, as /proc names them.
        self._kill_reason = ""
        self._input_descriptors: list[int] = []
        self._inputs: asyncio.Queue[bytes] = asyncio.Queue()

    async def run(self) -> None:
        # Tasks begin in the order of their creation, so the ranks exist before the first input or signal.
        ranks = asyncio.gather(*map(self._run_rank, range(self._request.step.ranks_per_node)))
        request_task = asyncio.create_task(self._serve_requests())
        input_task = asyncio.create_task(self._write_input())
        await ranks
        input_task.cancel()
        await asyncio.wait([input_task])
        self._close_input()
        await self.service.run()
        self._channel.send(StepEnded(self._kill_reason))
        await request_task  # Until the client has read everything and closed the channel.

    def record_signal(self, signal_number: int) -> None:
        """Fail each rank that waits for its leftover processes. A signal handler may call it."""
        for group_id in self._last_signals:
            self._last_signals[group_id] = signal_number

    async def _serve_requests(self) -> None:
        while (message := await self._channel.receive()) is not None:
            if isinstance(message, Input):
                self._inputs.put_nowait(message.data)
            elif isinstance(message, SendSignal):
                self._signal_ranks(message.signal_number)
            elif isinstance(message, ResizeTerminal) and self._input_descriptors:
                termios.tcsetwinsize(self._input_descriptors[0], message.size)
        self._channel.close()
        self._signal_ranks(signal.SIGKILL)

    async def _write_input(self) -> None:
        """Each rank reads at its own rate. A chunk is consumed once the last rank has it, or has ended."""
        queues = [asyncio.Queue[bytes]() for _ in self._input_descriptors]
        chunk_counts, consumed_count = [0] * len(queues), 0

        async def write_chunks(index: int, descriptor: int) -> None:
            nonlocal consumed_count
            while data := await queues[index].get():
                if not await _write_all(descriptor, data) and not self._request.shares_input:
                    return
                chunk_counts[index] += 1
                if min(chunk_counts) > consumed_count:
                    consumed_count += 1
                    self._channel.send(InputConsumed())
            if self._request.terminal_size is None:
                self._input_descriptors.remove(descriptor)
                os.close(descriptor)

        async with asyncio.TaskGroup() as group:
            for item in enumerate(self._input_descriptors):
                group.create_task(write_chunks(*item))
            while True:
                data = await self._inputs.get()
                for queue in queues:
                    queue.put_nowait(data)

    def _close_input(self) -> None:
        while self._input_descriptors:
            os.close(self._input_descriptors.pop())

    def _signal_ranks(self, signal_number: int) -> None:
        # A launcher, such as `timeout` or torchrun, cannot pass SIGKILL on to the groups that it has created.
        other_group_ids = _list_descendant_groups(self._pids) if signal_number == signal.SIGKILL else set()
        self.record_signal(signal_number)
        for group_id in (*self._pids, *other_group_ids - self._pids):
            with contextlib.suppress(OSError):
                os.killpg(group_id, signal_number)

    def _handle_world_failure(self, world: World) -> None:
        self._channel.send(StepFailed(world.cause or "", world.get_cause_exit_code(), is_world=True))
        self._signal_ranks(signal.SIGKILL)

    async def _run_rank(self, local_rank: int) -> None:
        tag = next(_RANK_TAGS)
        with contextlib.ExitStack() as stack:
            try:
                process, readers = self._start_rank(local_rank, tag, stack)
            except (OSError, ValueError, subprocess.SubprocessError) as error:
                notice = f"nodelease: cannot start the command on {self._context.node_name}: {error}\n"
                self._channel.send(Output(local_rank, 2, notice.encode(errors="replace")))
                self._handle_exit(local_rank, EXEC_FAILURE_EXIT_CODE)
                return
            self._pids.add(process.pid)
            stack.callback(os.close, pidfd := linux.open_pidfd(process.pid))
            tasks = [asyncio.create_task(self._copy_output(local_rank, *item)) for item in readers.items()]
            await _wait_until_readable(pidfd)
            self._last_signals[process.pid] = 0
            wait = await self._end_process_group(local_rank, process.pid, tag, exit_code := process.wait())
            if (signal_number := self._last_signals.pop(process.pid)) and wait.checked_orphans:
                exit_code = exit_code or -signal_number  # It may have cut the wait short.
            self._pids.remove(process.pid)
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            for stream, reader in readers.items():
                for _ in range(_MAX_REMAINDER_READS):
                    self._copy_chunk(local_rank, stream, reader)
            self._kill_reason = self._kill_reason or wait.reason
            if self._oom_kills.check_command(self._first_oom_count):
                self._kill_reason, exit_code = SHARED_OOM_REASON, exit_code or OOM_EXIT_CODE
            if wait.has_killed_reader:
                self._channel.send(Output(local_rank, 2, format_loss_notice(KILLED_READER_ERROR)))
            if exit_code == 0 and wait.has_killed_reader:
                self._channel.send(Output(local_rank, 2, f"nodelease: {UNFINISHED_READER_ERROR}\n".encode()))
                exit_code = LOST_FILES_EXIT_CODE
            self._handle_exit(local_rank, exit_code)

    async def _end_process_group(
        self, local_rank: int, group_id: int, tag: int, exit_code: int
    ) -> LeftoverWait:
        """A process outside the group that is no reader ends with the run."""
        wait = LeftoverWait(
            group_id, is_failed_rank=exit_code != 0, input_pipe=self._input_pipes.get(local_rank, "")
        )
        orphans: set[Orphan] = set()
        list_orphans = partial(wait.list_step_orphans, tag, is_remote_shell=self._request.is_remote_shell)
        while not wait.is_ended:
            await asyncio.sleep(wait.check_at_s - read_clock_s())
            try:
                # A listing can miss the child of a process that exits meanwhile.
                wait.check_orphans(orphans := list_orphans() or list_orphans())
            except OSError as error:
                wait.handle_error(error)
        for orphan in orphans:
            with contextlib.suppress(OSError):
                os.killpg(os.getpgid(orphan.pid), signal.SIGKILL)
        with contextlib.suppress(OSError):
            os.killpg(group_id, signal.SIGKILL)
        return wait

    def _handle_exit(self, local_rank: int, exit_code: int) -> None:
        world = self.service.world
        if exit_code != 0 and not world.is_started:
            rank = describe_rank(world.step.get_rank(local_rank), self._context.node_name)
            self._channel.send(StepFailed(f"{rank}: {describe_exit(exit_code)}", exit_code, is_world=False))
        with self.service.update() as now_s:
            world.handle_exit(local_rank, exit_code, now_s)

    def _start_rank(
        self, local_rank: int, tag: int, stack: contextlib.ExitStack
    ) -> tuple["subprocess.Popen[bytes]", dict[int, int]]:
        """Return the process and the descriptors from which its streams are read, which `stack` closes."""
        request, command = self._request, self._command
        # A remote shell has the run's variables, but the umask and limits of its caller.
        inheritances = [each for each in (command.inheritance, request.command.inheritance) if each]
        umask = next((each.umask for each in reversed(inheritances) if each.umask is not None), None)
        environment = self._account_environment | unpack_variables(command.inheritance)
        environment |= {"PWD": command.working_directory} | command.environment
        exported_variables = unpack_variables(request.command.inheritance) if request.is_remote_shell else {}
        exported_variables = remove_default_devices(exported_variables)
        environment |= exported_variables
        environment |= create_rank_variables(
            self._context,
            request.step,
            local_rank,
            environment,
            is_launcher=request.is_remote_shell,
            step_variables=request.command.environment,
        )
        environment |= {
            name: value for name, value in exported_variables.items() if not name.startswith("NODELEASE_")
        }
        if request.is_external:
            environment[RUN_DIGEST_VARIABLE] = ""
        cpu_indices = select_cpus(self._context.cores, local_rank, request.step.ranks_per_node)
        limits = {resource.RLIMIT_NOFILE: INHERITED_DESCRIPTOR_LIMITS}
        for inheritance in inheritances:
            limits |= compute_limits(inheritance)
        if request.command.environment.get("SLURM_CPU_BIND", "").lower().endswith(("none", "no")):
            cpu_indices = ()

        def prepare_child() -> None:
            for kind, values in limits.items():
                resource.setrlimit(kind, values)
            set_rank_tag(tag)
            if cpu_indices:
                os.sched_setaffinity(0, cpu_indices)
            if request.terminal_size is not None:
                fcntl.ioctl(0, termios.TIOCSCTTY, 0)

        with contextlib.ExitStack() as child_stack:
            readers, child_ends = self._open_streams(local_rank, stack, child_stack)
            process = subprocess.Popen(
                command.argv,
                stdin=child_ends.get(0, subprocess.DEVNULL),
                stdout=child_ends[1],
                stderr=child_ends.get(2, subprocess.STDOUT),
                cwd=command.working_directory,
                env=environment,
                umask=-1 if umask is None else umask,
                start_new_session=True,
                preexec_fn=prepare_child,
            )
        return process, readers

    def _open_streams(
        self, local_rank: int, stack: contextlib.ExitStack, child_stack: contextlib.ExitStack
    ) -> tuple[dict[int, int], dict[int, int]]:
        """Return this process's readers and the child's descriptors, by the number of the stream."""
        readers, child_ends = {}, {}
        for stream in (1, 2) if self._request.terminal_size is None else (1,):
            readers[stream], child_ends[stream] = os.openpty() if self._request.terminal_size else os.pipe()
            stack.callback(os.close, readers[stream])
            child_stack.callback(os.close, child_ends[stream])
            os.set_blocking(readers[stream], False)
        if self._request.terminal_size is not None:
            termios.tcsetwinsize(readers[1], self._request.terminal_size)
            child_ends[0], self._input_descriptors = child_ends[1], [os.dup(readers[1])]
        elif self._request.has_input and (local_rank == 0 or self._request.shares_input):
            child_ends[0], writer = os.pipe()
            self._input_descriptors.append(writer)
            child_stack.callback(os.close, child_ends[0])
            self._input_pipes[local_rank] = os.readlink(f"/proc/self/fd/{child_ends[0]}")
            os.set_blocking(writer, False)
        return readers, child_ends

    async def _copy_output(self, local_rank: int, stream: int, reader: int) -> None:
        while self._copy_chunk(local_rank, stream, reader):
            await self._channel.drain()
            await _wait_until_readable(reader)

    def _copy_chunk(self, local_rank: int, stream: int, reader: int) -> bool:
        """Return whether more output can follow."""
        try:
            data = os.read(reader, _READ_BYTES)
        except OSError as error:  # A pseudo-terminal ends with EIO.
            return isinstance(error, BlockingIOError)
        if data:
            self._channel.send(Output(local_rank, stream, data))
        return bool(data)


def _list_descendant_groups(child_pids: set[int]) -> set[int]:
    """Return the process groups of the descendants of `child_pids`. /proc may be an outer namespace's."""
    if not child_pids:
        return set()
    depth = len(_read_ids("self", b"NSpid")) - 1
    group_ids = {
        group_id
        for child in linux.list_children(int(os.readlink("/proc/self")))
        if child_pids.intersection(_read_ids(child, b"NSpid")[depth : depth + 1])
        for descendant in linux.iterate_descendants(child)
        for group_id in _read_ids(descendant, b"NSpgid")[depth : depth + 1]
    }
    return group_ids - {0, 1, os.getpgrp()}  # killpg would signal this process, or all others.


def _read_ids(proc_pid: int | str, field: bytes) -> list[int]:
    return list(map(int, linux.get_status_field(linux.read_proc_file(f"{proc_pid}/status"), field)))


async def _write_all(descriptor: int, data: bytes) -> bool:
    """Return False if the reader has closed its end."""
    loop = asyncio.get_running_loop()
    while data:
        await _wait_for_descriptor(descriptor, loop.add_writer, loop.remove_writer)
        try:
            data = data[os.write(descriptor, data) :]
        except BlockingIOError:
            pass
        except OSError:
            return False
    return True


async def _wait_until_readable(descriptor: int) -> None:
    loop = asyncio.get_running_loop()
    await _wait_for_descriptor(descriptor, loop.add_reader, loop.remove_reader)


async def _wait_for_descriptor(
    descriptor: int, add: Callable[[int, Callable[[], None]], None], remove: Callable[[int], bool]
) -> None:
    is_ready = asyncio.Event()
    add(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        remove(descriptor)
