"""The agent's handle of one keeper and its init. A containment serves one grant and is never reused."""

import asyncio
import contextlib
import os
import signal
import socket
from collections.abc import Callable

from nodelease.agent.channel import AGENT_DECODER, AgentToInit, Channel, InitToAgent
from nodelease.agent.effects import CloseContainment
from nodelease.agent.keeper import DEADLINE_FORMAT, ContainmentSettings, fork_keeper
from nodelease.agent.ownership import CLOSE_TIMEOUT_S
from nodelease.agent.succession import wait_until_readable


class Containment:
    """Commands may be sent at once; they are held back until the init is ready and its timer is armed.

    `on_end` is called once, when every process is proven dead and after the last `on_messages`.
    The caller must be a child subreaper.
    """

    def __init__(
        self,
        settings: ContainmentSettings,
        on_messages: Callable[[list[InitToAgent]], None],
        on_end: Callable[["Containment"], None],
    ) -> None:
        self.error = ""  # Why it could not be created.
        self.is_settled = asyncio.Event()  # It is ready, or `error` is set.
        self._on_messages = on_messages
        self._on_end = on_end
        self._loop = asyncio.get_running_loop()
        self._timer_socket: socket.socket | None = None  # Both are set while the init is ready.
        self._channel: Channel | None = None
        self._early_commands: list[AgentToInit] = []
        self._kill_at_s: float | None = None
        self._pidfds: list[int] = []  # The keeper's, then the init's.
        self._is_killed = False
        self.task = self._loop.create_task(self._run(settings))

    def send(self, command: AgentToInit) -> None:
        if isinstance(command, CloseContainment):
            self._loop.call_later(CLOSE_TIMEOUT_S, self.kill)
        if self._channel is None:
            self._early_commands.append(command)
        else:
            self._channel.enqueue(command)
            self._flush_commands()

    def set_kill_timer(self, kill_at_s: float) -> None:
        self._kill_at_s = kill_at_s
        if self._timer_socket is not None:
            try:
                self._timer_socket.send(DEADLINE_FORMAT.pack(kill_at_s), socket.MSG_NOSIGNAL)
            except BlockingIOError:
                self.kill()  # The keeper has been stopped for hundreds of updates.
            except ConnectionError:
                pass

    def kill(self) -> None:
        """Destroy the containment without the init's cooperation."""
        self._is_killed = True
        for pidfd in self._pidfds:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(pidfd, signal.SIGKILL)

    async def _run(self, settings: ContainmentSettings) -> None:
        with contextlib.ExitStack() as stack:
            try:
                timer_socket, init_socket = await self._start_processes(settings, stack)
            except OSError as error:
                self.error = f"cannot create a PID namespace: {error}"
                self.is_settled.set()
            else:
                await self._serve_init(timer_socket, init_socket)
            self._on_end(self)
            self.kill()
            while self._pidfds:  # The init becomes our child when the keeper has exited.
                await wait_until_readable(self._pidfds[0])
                pidfd = self._pidfds.pop(0)
                with contextlib.suppress(ChildProcessError):
                    os.waitid(os.P_PIDFD, pidfd, os.WEXITED)
                os.close(pidfd)

    async def _start_processes(
        self, settings: ContainmentSettings, stack: contextlib.ExitStack
    ) -> tuple[socket.socket, socket.socket]:
        timer_socket, keeper_end = map(stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
        init_socket, init_end = map(stack.enter_context, socket.socketpair())
        with keeper_end, init_end:
            self._pidfds.append(os.pidfd_open(fork_keeper(settings, keeper_end, init_end)))
        if self._is_killed:
            self.kill()
        await wait_until_readable(timer_socket.fileno())
        answer = timer_socket.recv(1024).decode()
        if not answer.isdecimal():
            raise OSError(answer or "the keeper was killed")
        self._pidfds.append(os.pidfd_open(int(answer)))
        timer_socket.setblocking(False)
        return timer_socket, init_socket

    async def _serve_init(self, timer_socket: socket.socket, init_socket: socket.socket) -> None:
        self._timer_socket, self._channel = timer_socket, Channel(init_socket, AGENT_DECODER)
        self.is_settled.set()
        if self._kill_at_s is not None:
            self.set_kill_timer(self._kill_at_s)
        for command in self._early_commands:
            self._channel.enqueue(command)
        self._flush_commands()
        self._loop.add_reader(init_socket.fileno(), self.receive_messages)
        try:
            # The proof: the kernel lets an init exit only after every other process of its namespace.
            await wait_until_readable(self._pidfds[1])
            self.receive_messages()
        finally:
            self._timer_socket = self._channel = None
            self._loop.remove_reader(init_socket.fileno())
            self._loop.remove_writer(init_socket.fileno())

    def _flush_commands(self) -> None:
        if self._channel is None:
            return
        if self._channel.flush():
            self._loop.remove_writer(self._channel.socket.fileno())
        else:
            self._loop.add_writer(self._channel.socket.fileno(), self._flush_commands)

    def receive_messages(self) -> None:
        if self._channel is not None:
            messages = self._channel.receive()
            if self._channel.is_at_end:
                self._loop.remove_reader(self._channel.socket.fileno())
            if messages:
                self._on_messages(messages)
