"""Runs a step as if it were the calling process: with its streams, its signals and its terminal."""

import asyncio
import contextlib
import itertools
import os
import select
import signal
import termios
import threading
import time
import tty
from collections.abc import Callable
from concurrent.futures import Future

from nodelease.launch.environment import is_external_process
from nodelease.launch.messages import ResizeTerminal, SendSignal
from nodelease.launch.step_client import StepClient, fetch_own_access
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.launch import RunAccess, StepResult
from nodelease.protocol.message import Command

# Those that would end this process, except the ones that report its own faults and failed writes.
FORWARDED_SIGNALS = {
    *(signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGABRT, signal.SIGTERM, signal.SIGUSR1),
    *(signal.SIGUSR2, signal.SIGALRM, signal.SIGSTKFLT, signal.SIGXCPU, signal.SIGVTALRM, signal.SIGPROF),
    *(signal.SIGIO, signal.SIGPWR, *range(signal.SIGRTMIN, signal.SIGRTMAX + 1)),
}
LOSS_TIMEOUT_S, LOSS_POLL_INTERVAL_S = 60.0, 0.2
_DEFAULT_TERMINAL_SIZE = (24, 80)
_READ_BYTES = 2**16
_END_OF_FILE_CHARACTER, _END_OF_FILE_INTERVAL_S = b"\x04", 0.2
_SUPERVISOR_SENDER = (0, 0)  # `si_pid` and `si_code` of a kill(2) from outside the PID namespace.


def get_shell_exit_code(exit_code: int) -> int:
    return 128 - exit_code if exit_code < 0 else exit_code % 256 or int(exit_code != 0)


def run_in_foreground(
    access: RunAccess,
    node_indices: list[int],
    ranks_per_node: int,
    command: Command,
    *,
    has_terminal: bool = False,
    has_input: bool = True,
    is_remote_shell: bool = False,
    write_output: Callable[[int, bytes], None] | None = None,
) -> StepResult:
    """`write_output` is that of `StepClient`. By default the output goes to this process's streams."""
    client = StepClient(access, node_indices, ranks_per_node, write_output or write_stream)
    try:
        return run_client(
            access,
            client,
            command,
            has_terminal=has_terminal,
            has_input=has_input,
            is_remote_shell=is_remote_shell,
        )
    finally:
        if client.lost_names and access.is_once and not is_external_process(access.secret):
            with contextlib.suppress(OSError):
                write_stream(2, f"nodelease: the step was lost on {client.lost_names[0]}\n".encode())
            wait_for_release(client.lost_names)


def wait_for_release(names: list[str]) -> bool:
    """Return whether the run's user has given these nodes back.

    If they are lost instead, the scheduler fails or restarts the run meanwhile. It would take a script that
    went on and exited first for a success.
    """
    deadline_s = time.monotonic() + LOSS_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(NodeleaseError):
            access = asyncio.run(fetch_own_access())
            if {*itertools.compress(access.nodes, access.addresses)}.isdisjoint(names):
                return True
        time.sleep(LOSS_POLL_INTERVAL_S)
    return False


def run_client(
    access: RunAccess,
    client: StepClient,
    command: Command,
    *,
    has_terminal: bool = False,
    has_input: bool = True,
    is_remote_shell: bool = False,
) -> StepResult:
    """It leaves threads and blocked signals, so the process must exit afterwards."""

    async def run_step() -> StepResult:
        is_inside_run = os.getenv("NODELEASE_NODE") in access.nodes or not is_external_process(access.secret)
        arguments = (client, asyncio.get_running_loop(), has_terminal, is_inside_run)
        threading.Thread(target=_forward_signals, args=arguments, daemon=True).start()
        can_read = has_terminal or not os.isatty(0) or _is_in_foreground()
        read_input = _read_terminal_input if has_terminal else _read_input
        return await client.run(
            command,
            read_input=read_input if has_input and can_read else None,
            terminal_size=_read_terminal_size() if has_terminal else None,
            is_remote_shell=is_remote_shell,
        )

    signal.signal(signal.SIGPIPE, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_BLOCK, FORWARDED_SIGNALS | {signal.SIGWINCH})
    with contextlib.ExitStack() as stack:
        if has_terminal and os.isatty(0):
            stack.callback(termios.tcsetattr, 0, termios.TCSADRAIN, termios.tcgetattr(0))
            tty.setraw(0, termios.TCSADRAIN)
        try:
            return asyncio.run(run_step())
        except BrokenPipeError:  # As in `nodelease exec -- yes | head`.
            return StepResult(-signal.SIGPIPE)


def _is_in_foreground() -> bool:
    """A read from the terminal would stop a background process."""
    try:
        return os.tcgetpgrp(0) == os.getpgrp()
    except OSError:
        return True


def _read_terminal_size() -> tuple[int, int]:
    return termios.tcgetwinsize(0) if os.isatty(0) else _DEFAULT_TERMINAL_SIZE


def write_stream(descriptor: int, data: bytes) -> None:
    while data:
        select.select([], [descriptor], [])  # Hydra passes non-blocking pipes.
        data = data[os.write(descriptor, data) :]


async def _read_input() -> bytes:
    """An event loop cannot watch a regular file, and an executor's thread would delay the exit."""
    future: Future[bytes] = Future()
    future.set_running_or_notify_cancel()

    def read_chunk() -> None:
        try:
            select.select([0], [], [])
            future.set_result(os.read(0, _READ_BYTES))
        except OSError:
            future.set_result(b"")

    threading.Thread(target=read_chunk, daemon=True).start()
    return await asyncio.wrap_future(future)


async def _read_terminal_input() -> bytes:
    """After the end of the input, return Ctrl-D for ever.

    A terminal cannot be closed in one direction. Each Ctrl-D ends only one read, and is lost if the terminal
    changes its mode before that read.
    """
    if data := await _read_input():
        return data
    await asyncio.sleep(_END_OF_FILE_INTERVAL_S)
    return _END_OF_FILE_CHARACTER


def _forward_signals(
    client: StepClient, loop: asyncio.AbstractEventLoop, has_terminal: bool, is_inside_run: bool
) -> None:
    """A second SIGINT kills the step. One that arrives before the step has started ends this process."""
    interrupt_count = 0
    with contextlib.suppress(RuntimeError):  # The loop has closed.
        while information := signal.sigwaitinfo(FORWARDED_SIGNALS | {signal.SIGWINCH}):
            number = information.si_signo
            if number == signal.SIGWINCH:
                if has_terminal:
                    loop.call_soon_threadsafe(client.send_to_nodes, ResizeTerminal(_read_terminal_size()))
            elif number == signal.SIGHUP and signal.getsignal(number) == signal.SIG_IGN:
                continue  # Under nohup. The kernel queues a blocked signal even if it is ignored.
            elif not client.is_started:
                os._exit(get_shell_exit_code(-number))
            elif not is_inside_run or (information.si_pid, information.si_code) != _SUPERVISOR_SENDER:
                # Each node signals its ranks too, except with the target "main", whose signal is queued.
                interrupt_count += number == signal.SIGINT
                number = signal.SIGKILL if interrupt_count > 1 else number
                loop.call_soon_threadsafe(client.send_to_nodes, SendSignal(number))
