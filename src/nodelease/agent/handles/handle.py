"""The agent's handle of one containment, which serves one grant."""

import asyncio
import math
import secrets
from collections.abc import Callable, Iterator

from nodelease.agent.containment.channel import (
    AGENT_DECODER,
    CONTAINMENT_ID_LENGTH,
    AgentToSupervisor,
    Channel,
    CheckExits,
    ContainmentCreated,
    ContainmentEmptied,
    SupervisorToAgent,
)
from nodelease.agent.containment.close_timeout import iterate_commands, iterate_extensions
from nodelease.agent.containment.process_table import read_child_faults, read_cpu_time_s, read_thread_states
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.deadlines import CLOSE_TIMEOUT_S, MAX_CLOSE_EXTENSION_COUNT
from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.handles.supervisor_handle import SupervisorHandle
from nodelease.agent.teardown.manager import TeardownManager


class Containment:
    """Commands may be sent at once. Nothing starts before the keeper has applied the first `set_kill_timer`.

    `get_supervisor` may raise OSError. `on_end` is called once, when every command is proven dead and after
    the last `on_messages`. The caller then calls `release`.
    """

    def __init__(
        self,
        settings: ContainmentSettings,
        get_supervisor: Callable[[], SupervisorHandle],
        on_messages: Callable[[list[SupervisorToAgent]], None],
        on_end: Callable[["Containment"], None],
    ) -> None:
        self.error = ""  # Why it could not be created.
        self.is_settled = asyncio.Event()  # It is ready, or `error` is set.
        self.on_timer_applied: Callable[[], None] = lambda: None  # When `is_timer_applied` becomes true.
        self._settings, self._get_supervisor, self._on_end = settings, get_supervisor, on_end
        self._teardown = TeardownManager(
            settings.teardown, lambda: self.supervisor_pid, self._send_now, on_messages
        )
        self._loop = asyncio.get_running_loop()
        self._ids: list[str] = []  # The last one is in use.
        self._supervisor: SupervisorHandle | None = None  # Until the end.
        self._channel: Channel | None = None
        self._is_open = self._is_created = self._is_flush_scheduled = False
        self.is_emptied = False  # The supervisor has outlived it, and has sent all of its messages.
        self._is_channel_ended = asyncio.Event()
        # What was sent while no command can have started, for another supervisor. None after that time.
        self._repeatable_commands: list[AgentToSupervisor] | None = []
        self._kill_times_s: tuple[float, float, float] | None = None
        self._arming_number = 0  # The `sent_number` of the first deadline.
        self._first_child_faults = b""
        self._close_timer: asyncio.TimerHandle | None = None
        self._connect()
        self.task = self._loop.create_task(self._run())

    @property
    def supervisor_pid(self) -> int:
        return 0 if self._supervisor is None else self._supervisor.pid

    @property
    def teardown_ms(self) -> int:
        return self._teardown.predicted_ms

    def is_timer_applied(self) -> bool:
        """Return whether no former time of a run's `set_kill_timer` can still kill a command.

        If not, `on_timer_applied` follows.
        """
        supervisor = self._supervisor
        if supervisor is None or supervisor.sent_number in (
            self._arming_number,
            supervisor.read_applied_number(),
        ):
            return True
        if supervisor.pid and not supervisor.is_killed:
            self._loop.add_reader(supervisor.keeper_socket.fileno(), self._receive_answer, supervisor)
        return False

    def is_stopped_and_unused(self) -> bool:
        """Return whether the kernel shows that the supervisor is stopped, and has started no rank."""
        pid = self.supervisor_pid
        return (
            read_thread_states(pid) == {b"T"}
            and not any(iterate_commands(pid))
            and read_child_faults(pid) == self._first_child_faults
        )

    def send(self, command: AgentToSupervisor) -> None:
        if isinstance(command, OpenContainment):
            self._is_open = True
            if not command.queue_id:
                self._first_child_faults = read_child_faults(self.supervisor_pid) or b"0"
        self._teardown.submit_command(command)
        if isinstance(command, CloseContainment) and self._close_timer is None:
            cpu_time_s = read_cpu_time_s(self.supervisor_pid)
            self._close_timer = self._loop.call_later(CLOSE_TIMEOUT_S, self._time_out_close, cpu_time_s, None)

    def set_kill_timer(self, kill_at_s: float, extension_end_s: float, return_at_s: float = math.inf) -> None:
        """The arguments are those of `KillTimers.set_deadlines` and `KillTimers.set_return_time`."""
        self._kill_times_s = (kill_at_s, extension_end_s, return_at_s)
        if self._supervisor is not None:
            self._supervisor.set_deadline(self._ids[-1], *self._kill_times_s)
            self._arming_number = self._arming_number or self._supervisor.sent_number
            if self._supervisor.read_applied_number() >= self._arming_number:
                self._repeatable_commands = None

    def kill(self) -> None:
        """Destroy the containment and its supervisor without the latter's cooperation."""
        self._repeatable_commands = None
        if self._supervisor is not None:
            self._supervisor.kill()

    def receive_messages(self) -> None:
        if (channel := self._channel) is None or self._is_channel_ended.is_set():
            return
        messages = channel.receive()
        if messages and isinstance(messages[0], ContainmentCreated):
            self.error = messages.pop(0).error
            self._is_created = not self.error
            if self._is_created:
                self.is_settled.set()
        if messages and isinstance(messages[-1], ContainmentEmptied):
            del messages[-1]
            self.is_emptied = True
        if self.is_emptied or channel.is_at_end:
            self._end_channel()
        if messages:
            self._repeatable_commands = None
            self._teardown.submit_messages(messages)

    def release(self) -> None:
        """Let the supervisor free the namespaces, and delete the files and the cgroups."""
        self._close_channel()
        while self._ids:
            self._settings.namespaces.storage.delete_files(containment_id := self._ids.pop())
            if self._settings.cgroups is not None:
                self._settings.cgroups.remove_containment(containment_id)

    def _connect(self) -> None:
        self._ids.append(secrets.token_hex(CONTAINMENT_ID_LENGTH // 2))
        self.error, self._is_created, self._arming_number = "", False, 0
        self._is_channel_ended.clear()
        try:
            supervisor = self._get_supervisor()
            self._channel = Channel(supervisor.request_containment(self._ids[-1]), AGENT_DECODER)
        except OSError as error:
            self.error = str(error)
            self._is_channel_ended.set()
            return
        self._supervisor = supervisor
        self._loop.add_reader(self._channel.socket.fileno(), self.receive_messages)

    async def _run(self) -> None:
        await self._wait_until_empty()
        if self._is_open and not self.is_emptied and (commands := self._repeatable_commands) is not None:
            # The timer of the previous grant can kill a supervisor that this one has already been sent to.
            self._close_channel()
            self._connect()
            self._first_child_faults = b"0"
            if self._kill_times_s is not None:
                self.set_kill_timer(*self._kill_times_s)
            self._repeatable_commands = None
            for command in commands:
                self._send_now(command)
            await self._wait_until_empty()
        if not self._is_created:
            self.error = f"cannot create a PID namespace: {self.error or 'the supervisor has ended'}"
        self.is_settled.set()
        if self._close_timer is not None:
            self._close_timer.cancel()
        await self._teardown.close()
        self._on_end(self)

    async def _wait_until_empty(self) -> None:
        await self._is_channel_ended.wait()
        if (supervisor := self._supervisor) is None:
            return
        await supervisor.is_settled.wait()
        # The failure of a spare leaves the supervisor to the open containment.
        if not self.is_emptied and (self._is_open or supervisor.error):
            supervisor.kill()
            await asyncio.shield(supervisor.task)
            self.error = self.error or supervisor.error
            if 0 < self._arming_number <= supervisor.read_applied_number() and self._is_created:
                self._repeatable_commands = None
        self._supervisor = None

    def _end_channel(self) -> None:
        if self._channel is not None and not self._is_channel_ended.is_set():
            self._loop.remove_reader(self._channel.socket.fileno())
            self._loop.remove_writer(self._channel.socket.fileno())
        self._is_channel_ended.set()

    def _close_channel(self) -> None:
        self._end_channel()
        if self._channel is not None:
            self._channel.socket.close()
            self._channel = None

    def _time_out_close(self, first_cpu_time_s: float, extensions: Iterator[float] | None) -> None:
        self.receive_messages()  # This agent may have been stopped.
        if self.is_emptied:
            return
        extensions = extensions or iterate_extensions(
            self.supervisor_pid, self._settings.daemon_tag, first_cpu_time_s, MAX_CLOSE_EXTENSION_COUNT
        )
        if not self._is_created or (delay_s := next(extensions, None)) is None:
            self.kill()
        else:
            self._close_timer = self._loop.call_later(delay_s, self._time_out_close, 0.0, extensions)

    def _send_now(self, command: AgentToSupervisor) -> None:
        if self._repeatable_commands is not None:
            self._repeatable_commands.append(command)
        if self._channel is None:
            return
        self._channel.enqueue(command)
        if isinstance(command, KillAttempt):
            # The supervisor starts no attempt whose cancellation it reads together with its start.
            self._loop.call_soon(self._flush_and_resume)
        elif isinstance(command, SignalProcesses | CloseContainment) or (
            isinstance(command, StartProcess) and command.start_by_s is not None
        ):
            self._flush_and_resume()
        elif not isinstance(command, OpenContainment | CheckExits | StartProcess):
            self._flush_commands()
        elif not self._is_flush_scheduled:
            # A Grant with its command, or the launches of one frame, wake the supervisor once.
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_commands)

    def _flush_and_resume(self) -> None:
        self._flush_commands()
        if self._supervisor is not None:
            self._supervisor.resume()  # Only it can start a rank, or tell which attempts have exited.

    def _flush_commands(self) -> None:
        self._is_flush_scheduled = False
        if self._channel is None or self._is_channel_ended.is_set():
            return
        if self._channel.flush():
            self._loop.remove_writer(self._channel.socket.fileno())
        else:
            self._loop.add_writer(self._channel.socket.fileno(), self._flush_commands)

    def _receive_answer(self, supervisor: SupervisorHandle) -> None:
        self._loop.remove_reader(supervisor.keeper_socket.fileno())
        if self._supervisor is supervisor and self.is_timer_applied():
            self.on_timer_applied()
