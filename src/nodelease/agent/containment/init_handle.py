"""The agent's handle of one init. A containment serves one grant; only its keeper is reused."""

import asyncio
import socket
from collections.abc import Callable, Iterator

from nodelease.agent.containment.channel import (
    AGENT_DECODER,
    AgentToInit,
    Channel,
    CheckExits,
    InitToAgent,
    StrictModeEntered,
)
from nodelease.agent.containment.close_timeout import iterate_extensions
from nodelease.agent.containment.emptiness import is_namespace_empty
from nodelease.agent.containment.keeper_handle import KeeperHandle
from nodelease.agent.containment.process_table import has_reaped_child, read_cpu_time_s, read_thread_states
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.ownership import CLOSE_TIMEOUT_S, MAX_CLOSE_EXTENSION_COUNT, MAX_DEFERRAL_S
from nodelease.agent.teardown.manager import TeardownManager
from nodelease.linux import list_children


class Containment:
    """Commands may be sent at once; they are held back until the init is ready and its timer is armed.

    `on_end` is called once, when every command is proven dead and after the last `on_messages`.
    The caller must be a child subreaper. `keeper` is one from `take_keeper`.
    """

    def __init__(
        self,
        settings: ContainmentSettings,
        on_messages: Callable[[list[InitToAgent]], None],
        on_end: Callable[["Containment"], None],
        keeper: KeeperHandle | None = None,
    ) -> None:
        self.error = ""  # Why it could not be created.
        self.is_settled = asyncio.Event()  # It is ready, or `error` is set.
        self._teardown = TeardownManager(
            settings.teardown, lambda: self.init_pid, self._send_now, on_messages
        )
        self.on_timer_applied: Callable[[], None] = lambda: None  # When `is_timer_applied` becomes true.
        self._on_end = on_end
        self._loop = asyncio.get_running_loop()
        self._keeper = keeper
        self._channel: Channel | None = None  # Set while the init is ready.
        self._early_commands: list[AgentToInit] = []
        self._kill_times_s: tuple[float, float] | None = None
        self._settings = settings
        self._is_empty = asyncio.Event()
        self._is_closing = False
        self._is_killed = False
        self._is_keeper_released = asyncio.Event()  # It has died, or `take_keeper` has returned it.
        self.task = self._loop.create_task(self._run())

    @property
    def init_pid(self) -> int:
        return 0 if self._keeper is None else self._keeper.init_pid

    @property
    def teardown_ms(self) -> int:
        return self._teardown.predicted_ms

    @property
    def is_timer_applied(self) -> bool:
        """Whether no former time of `set_kill_timer` can still kill a command."""
        return self._keeper is None or not self._keeper.unapplied_deadline_count

    @property
    def is_stopped_and_unused(self) -> bool:
        """Whether the kernel shows that the init is stopped, and has never had a child."""
        pid = self.init_pid
        return read_thread_states(pid) == {b"T"} and not list_children(pid) and not has_reaped_child(pid)

    def send(self, command: AgentToInit) -> None:
        self._teardown.submit_command(command)
        if isinstance(command, CloseContainment):
            self._is_closing = True
            extensions = iterate_extensions(
                self.init_pid,
                self._settings.daemon_tag,
                read_cpu_time_s(self.init_pid),
                MAX_CLOSE_EXTENSION_COUNT,
            )
            self._loop.call_later(CLOSE_TIMEOUT_S, self._time_out_close, extensions)

    def _time_out_close(self, extensions: Iterator[float]) -> None:
        if self._channel is None or (delay_s := next(extensions, None)) is None:
            self.kill()
        else:
            self._loop.call_later(delay_s, self._time_out_close, extensions)

    def _send_now(self, command: AgentToInit) -> None:
        if self._channel is None:
            self._early_commands.append(command)
            return
        self._channel.enqueue(command)
        if isinstance(command, KillAttempt):
            # The init starts none of the attempts whose cancellations it reads together with their starts.
            self._loop.call_soon(self._flush_and_resume_init)
        elif isinstance(command, SignalProcesses | CloseContainment):
            self._flush_and_resume_init()
        elif isinstance(command, OpenContainment | CheckExits) or (
            isinstance(command, StartProcess) and command.start_by_s is None
        ):
            # A Grant with its command, or the launches of one frame, wake the init once.
            self._loop.call_soon(self._flush_commands)
        else:
            self._flush_commands()

    def _flush_and_resume_init(self) -> None:
        self._flush_commands()
        if self._channel is not None and self._keeper is not None:
            self._keeper.resume_init()  # Only the init can tell which attempts have already exited.

    def set_kill_timer(self, kill_at_s: float, extension_end_s: float) -> None:
        """The arguments are those of `InitTimer.set_deadlines`."""
        self._kill_times_s = (kill_at_s, extension_end_s)
        if self._channel is not None and self._keeper is not None:
            self._keeper.set_deadline(*self._kill_times_s)

    def kill(self) -> None:
        """Destroy the containment and its keeper without the init's cooperation."""
        self._is_killed = True
        if self._keeper is not None:
            self._keeper.kill()

    def take_keeper(self) -> KeeperHandle | None:
        """After `on_end`, give up the keeper. Otherwise it dies `CLOSE_TIMEOUT_S` after the close."""
        keeper, self._keeper = self._keeper, None
        if keeper is not None:
            self._loop.remove_reader(keeper.pidfd)
        self._is_keeper_released.set()
        return keeper

    async def _run(self) -> None:
        try:
            init_socket, init_pidfd = await self._create_init()
        except OSError as error:
            self.error = f"cannot create a PID namespace: {error}"
            self.is_settled.set()
        else:
            with init_socket:
                await self._serve_init(init_socket, init_pidfd)
        await self._teardown.close()
        if self.error or not self._is_closing:
            self.kill()
        if self._keeper is not None:
            self._loop.add_reader(self._keeper.pidfd, self._is_keeper_released.set)
        self._on_end(self)
        if self._keeper is not None:
            await self._is_keeper_released.wait()
        if (keeper := self.take_keeper()) is not None:
            await keeper.close()

    async def _create_init(self) -> tuple[socket.socket, int]:
        if self._keeper is not None:
            # A reused keeper fails if its timer has fired or if it is unprivileged, and it may be stopped.
            timer = self._loop.call_later(CLOSE_TIMEOUT_S, self._keeper.kill)
            try:
                return await self._keeper.create_init()
            except OSError:
                keeper, self._keeper = self._keeper, None
            finally:
                timer.cancel()
            await keeper.close()
        self._keeper = KeeperHandle(self._settings)
        if self._is_killed:
            self.kill()
        return await self._keeper.create_init()

    async def _serve_init(self, init_socket: socket.socket, init_pidfd: int) -> None:
        self._channel = Channel(init_socket, AGENT_DECODER)
        self.is_settled.set()
        if self._kill_times_s is not None:
            self.set_kill_timer(*self._kill_times_s)
        for command in self._early_commands:
            self._channel.enqueue(command)
        self._flush_commands()
        self._loop.add_reader(init_socket.fileno(), self.receive_messages)
        # The kernel lets an init exit only after every other process of its namespace.
        self._loop.add_reader(init_pidfd, self._is_empty.set)
        keeper = self._keeper
        assert keeper is not None
        self._loop.add_reader(keeper.fileno(), self._receive_acknowledgement, keeper)
        try:
            await self._is_empty.wait()
            self.receive_messages()
        finally:
            self._channel = None
            self._loop.remove_reader(keeper.fileno())
            self._loop.remove_reader(init_pidfd)
            self._loop.remove_reader(init_socket.fileno())
            self._loop.remove_writer(init_socket.fileno())

    def _receive_acknowledgement(self, keeper: KeeperHandle) -> None:
        if not keeper.receive_acknowledgement():
            self._loop.remove_reader(keeper.fileno())
        elif self.is_timer_applied:
            self.on_timer_applied()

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
            if messages and isinstance(messages[-1], StrictModeEntered):
                del messages[-1]
                self._handle_strict_mode()
            if messages:
                self._teardown.submit_messages(messages)

    def _handle_strict_mode(self) -> None:
        keeper = self._keeper
        if keeper is None or self._settings.requires_init_exit or not is_namespace_empty(keeper.init_pid):
            self._kill_init()
        else:
            self._is_empty.set()
            self._loop.call_later(MAX_DEFERRAL_S, self._kill_init)  # The next spare may come first.

    def _kill_init(self) -> None:
        if self._keeper is not None:
            self._keeper.kill_init()
