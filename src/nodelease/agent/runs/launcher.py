"""Starts a run's ranks, and its step server on demand.

The agent holds the listening sockets, so a command that needs no step server starts none. It passes each
accepted connection to the server, and reads only the run's tag from it.
"""

import asyncio
import contextlib
import functools
import hmac
import logging
import os
import secrets
import socket
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from nodelease import linux
from nodelease.agent.containment.channel import (
    AgentToSupervisor,
    AttemptEnded,
    CheckExits,
    MainProcessExited,
    RankStarted,
    SupervisorToAgent,
)
from nodelease.agent.effects import StartProcess
from nodelease.agent.output.staging import UnsavedFiles
from nodelease.agent.runs.ranks import RankGroup
from nodelease.agent.site.gpus import select_device_variables
from nodelease.launch import control
from nodelease.launch.control import AgentToServer, ConnectionKind, ContextFile, NewConnection
from nodelease.launch.environment import (
    OPEN_MPI_HOSTFILE_SUFFIX,
    SOCKET_VARIABLE,
    TOKEN_VARIABLE,
    create_device_defaults,
    create_run_variables,
)
from nodelease.launch.layout import COMMAND_STEP_ID, RunContext, Step, expand_node_list, read_cores
from nodelease.protocol.attempts import Outcome
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.node import Grant, NodeDescription, NodeReport
from nodelease.protocol.packed_lists import unpack_host_list

MAX_HELD_CONNECTION_COUNT = 64  # For each listener. The others wait in the kernel's backlog.
MAX_IDLE_PEER_COUNT = 32  # Of the held ones, without a header so far. A further one displaces one.
MAX_QUEUED_PACKET_COUNT = 400
HEADER_TIMEOUT_S = 5.0
# At a time. A server sends two packets and one `StepsCounted` a second, but it runs as the user.
_MAX_RECEIVED_PACKET_COUNT = 64
_ENDED_TAG_COUNT = 256
_BACKLOG = 4096
# Not 127.0.0.1: it is the source of every loopback connection, and those can hold all its ephemeral ports.
_PMI_HOST = "127.0.0.2"
_NODE_VARIABLES = [f"NODELEASE_{name}" for name in ("NODE", "OWNER", "EPOCH", "NODE_COUNT", "NODELIST")]

_logger = logging.getLogger(__name__)


class LaunchListeners:
    def __init__(self, address: str, run_directory: Path) -> None:
        """The launch port is a free one on the host of `address`."""
        family, _, _, _, host_address = socket.getaddrinfo(split_address(address)[0], 0)[0]
        self.local_name = f"nodelease-{secrets.token_hex(8)}"
        local = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        local.bind(f"\0{self.local_name}")
        local.listen(_BACKLOG)
        self.sockets: dict[ConnectionKind, socket.socket] = {
            "peer": socket.create_server(host_address, family=family, backlog=_BACKLOG),
            "pmi": socket.create_server((_PMI_HOST, 0), backlog=_BACKLOG),
            "local": local,
        }
        self.launch_port: int = self.sockets["peer"].getsockname()[1]
        self.pmi_port: int = self.sockets["pmi"].getsockname()[1]
        self.hostfile_path = str(run_directory.absolute() / "hostfile")


class Launcher:
    """`get_grant` returns the Grant that is in force."""

    def __init__(
        self,
        node_name: str,
        node: NodeDescription,
        listeners: LaunchListeners,
        get_grant: Callable[[], Grant | None],
        send_to_supervisor: Callable[[AgentToSupervisor], None],
        request_report: Callable[[], None],
    ) -> None:
        self._node_name, self._node, self._listeners = node_name, node, listeners
        self._get_grant, self._request_report = get_grant, request_report
        self._send_to_supervisor = send_to_supervisor
        self.mpi_program = ""  # The latest whose program check has found an MPI library.
        self._device_defaults = create_device_defaults(select_device_variables(node.gpus, os.environ))
        self._read_cores = functools.cache(read_cores)
        self._group: RankGroup | None = None  # Of the latest Grant with a command.
        self._tags: deque[bytes] = deque(maxlen=_ENDED_TAG_COUNT)  # The last one is that of `_group`.
        self._token = ""  # By which the step server identifies itself.
        self._server: socket.socket | None = None
        self._packets: deque[tuple[AgentToServer, int | None]] = deque()  # For the server, with a descriptor.
        self._packets_sent = asyncio.Event()
        # Oldest first, with the uid of a local connection.
        self._idle_timeouts: dict[ConnectionKind, dict[asyncio.Timeout, int | None]] = defaultdict(dict)
        self._sent_exit_count = 0
        self._reported_state = (False, "", False)
        self._has_warning = False  # The walltime of `_group` has a notice period.
        self._sent_addresses: dict[int, str] = {}  # The latest of which the step server has been told.
        self._unsaved_log: UnsavedFiles | None = None  # Up to the latest exit of a process of `_group`.

    @functools.cached_property
    def _loop(self) -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    async def serve(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for kind, listener in self._listeners.sockets.items():
                tasks.create_task(self._accept_connections(kind, listener, tasks))

    def start_command(self, start: StartProcess) -> bool:
        """Return whether the node has ranks, whose start the supervisor reports."""
        if (grant := self._get_grant()) is None or (rank := grant.rank_command) is None:
            raise RuntimeError(f"the fence starts {start.attempt_id} without an active Grant's command")
        secret = rank.secret or secrets.token_bytes(16)  # A scheduler of 0.3.1 sends none.
        step = Step(
            COMMAND_STEP_ID,
            rank.rank,
            rank.node_count,
            unpack_host_list(rank.node_list),
            rank.ranks_per_node,
            rank.peer_addresses,
        )
        variables = {
            name: value for name in _NODE_VARIABLES if (value := start.command.environment.get(name))
        }
        variables |= create_run_variables(secret, step, self._listeners.hostfile_path, is_once=rank.is_once)
        variables |= self._device_defaults
        variables[SOCKET_VARIABLE] = self._listeners.local_name
        variables["NODELEASE_RESTART_COUNT"] = str(rank.restart_count)
        variables["NODELEASE_END_TIME"] = str(int(time.time() + grant.end_by_s - read_clock_s()))
        context = RunContext(
            self._node_name,
            secret,
            step,
            start.command,
            variables,
            rank.is_once,
            self._listeners.pmi_port,
            self._read_cores() if step.ranks_per_node > 1 else [],
            self._node.list_gpu_devices(),
            self._node.gpu_variable,
            _PMI_HOST,
        )
        self._write_hostfiles(step, is_once=rank.is_once)
        self._group = group = RankGroup(context, grant.epoch)
        self._tags.append(control.derive_run_tag(secret))
        self._reported_state, self._unsaved_log = (False, "", False), None
        self._has_warning = grant.notice_s > 0
        group.start_ranks(start.start_by_s)
        if rank.is_once or (step.rank_count > 1 and start.command.argv[:1] == (self.mpi_program,)):
            self._start_server(group)  # Otherwise its start would only begin in MPI_Init.
        self._apply_changes(group)
        return group.has_ranks

    def fold_messages(self, messages: list[SupervisorToAgent]) -> list[SupervisorToAgent]:
        """Return the supervisor's messages as if the run had one process on the node."""
        if (group := self._group) is None or group.is_ended:
            return messages
        self._receive_packets()
        folded_messages: list[SupervisorToAgent] = []
        for message in messages:
            if isinstance(message, AttemptEnded):
                has_waiting_rank = any(packet == NewConnection("pmi") for packet, _ in self._packets)
                is_server = message.outcome.attempt_id == group.server_id
                self._unsaved_log = message.unsaved or self._unsaved_log
                outcome = group.handle_outcome(
                    message.outcome,
                    is_granted=self._get_grant() is not None,
                    has_waiting_rank=has_waiting_rank,
                )
                if outcome is not None:
                    folded_messages.append(self._create_ending(outcome))
                if outcome is not None or (is_server and not has_waiting_rank):
                    self._close_server()
            elif isinstance(message, RankStarted):
                folded_messages += group.handle_rank_start(message)
            elif isinstance(message, MainProcessExited):
                group.handle_main_exit(message.attempt_id)
            else:
                folded_messages.append(message)
                # The supervisor has answered the close, and the step server may take long to die.
                if isinstance(message, CheckExits) and self._get_grant() is None:
                    folded_messages += self._conclude_group(group)
        self._apply_changes(group)
        return folded_messages

    def conclude_ranks(self, spooled_endings: Sequence[AttemptEnded] = ()) -> list[AttemptEnded]:
        """The containment ends. Return the command's end if only its step server has outlived the ranks."""
        if (group := self._group) is None or group.is_ended:
            return []
        messages = self.fold_messages(
            [end for end in spooled_endings if group.is_running(end.outcome.attempt_id)]
        )
        return [message for message in messages if isinstance(message, AttemptEnded)] + self._conclude_group(
            group
        )

    def _conclude_group(self, group: RankGroup) -> list[AttemptEnded]:
        return [] if (outcome := group.conclude_ranks()) is None else [self._create_ending(outcome)]

    def _create_ending(self, outcome: Outcome) -> AttemptEnded:
        return AttemptEnded(outcome, self._unsaved_log if outcome.kind in ("exited", "reclaimed") else None)

    def handle_containment_end(self) -> None:
        if self._group is not None:
            self._group.is_ended = True
        self._close_server()

    def complete_report(self, report: NodeReport) -> None:
        if (group := self._group) is None:
            return
        if group.epoch == report.command_epoch and not group.has_open_ranks:
            report.log_bytes = 0 if self._unsaved_log is None else self._unsaved_log.copies[0][1]
            report.usage = group.compute_usage()
        if group.epoch == report.epoch:
            self._reported_state = self._get_state(group)
            report.is_world, report.failure, report.has_only_leftovers = self._reported_state
            report.step_count = group.step_count  # A change waits for the next heartbeat.
            if group.failed_at_s is None and (report.failure or report.exit_code or report.end_reason):
                group.failed_at_s = report.clock_s
            report.failed_at_s = group.failed_at_s

    def _write_hostfiles(self, step: Step, *, is_once: bool) -> None:
        """Hydra and Dask read one line for each rank. Open MPI gives a name without `slots` all its cores."""
        path, names = self._listeners.hostfile_path, expand_node_list(step.node_list)
        lines = names if step.ranks_per_node == 1 else [n for n in names for _ in range(step.ranks_per_node)]
        _write_hostfile(path, "\n".join([*lines, ""]))
        if is_once:
            text = "".join(f"{name} slots={step.ranks_per_node}\n" for name in names)
            _write_hostfile(path + OPEN_MPI_HOSTFILE_SUFFIX, text)

    def _get_open_group(self) -> RankGroup | None:
        """Return the group if it may start further processes."""
        group, grant = self._group, self._get_grant()
        return group if group and grant and grant.epoch == group.epoch and not group.is_ended else None

    def _apply_changes(self, group: RankGroup) -> None:
        commands, group.commands = group.commands, []
        for command in commands:
            self._send_to_supervisor(command)
        if group.server_id is not None:
            self._packets += ((message, None) for message in group.exits[self._sent_exit_count :])
            self._sent_exit_count = len(group.exits)
            self._send_packets()
        if self._get_state(group) != self._reported_state:
            self._loop.call_soon(self._report_change, group)

    def _get_state(self, group: RankGroup) -> tuple[bool, str, bool]:
        """Return the fields of a report whose change is sent at once."""
        has_only_leftovers = self._has_warning and group.have_main_processes_exited and not group.is_ended
        return group.is_world, group.failure, has_only_leftovers

    def _report_change(self, group: RankGroup) -> None:
        if self._get_state(group) != self._reported_state:
            self._request_report()

    async def _accept_connections(
        self, kind: ConnectionKind, listener: socket.socket, tasks: asyncio.TaskGroup
    ) -> None:
        listener.setblocking(False)
        semaphore = asyncio.Semaphore(MAX_HELD_CONNECTION_COUNT)
        while await semaphore.acquire():
            try:
                connection, _ = await self._loop.sock_accept(listener)
            except OSError as error:
                _logger.warning("cannot accept a connection for a run: %s", error)
                self._loop.call_later(HEADER_TIMEOUT_S, semaphore.release)
            else:
                task = tasks.create_task(self._route_connection(kind, connection))
                task.add_done_callback(lambda _: semaphore.release())

    async def _route_connection(self, kind: ConnectionKind, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            header = b"" if kind == "pmi" else await self._receive_header(kind, connection)
            group = self._get_open_group()
            if kind == "peer" and (refusal := self._find_refusal(header)):
                connection.send(refusal)
            elif self._token and hmac.compare_digest(header, self._token.encode()):
                self._attach_server(connection.dup())
            elif group is not None and (kind != "local" or len(self._packets) < MAX_QUEUED_PACKET_COUNT):
                self._pass_connection(group, kind, os.dup(connection.fileno()))
                connection.close()
                while self._packets and kind != "local":  # The server itself needs a local connection.
                    self._packets_sent.clear()
                    await self._packets_sent.wait()

    async def _receive_header(self, kind: ConnectionKind, connection: socket.socket) -> bytes:
        """A peer that has sent nothing in time gets an empty header, whose refusal makes a client retry."""
        timeouts = self._idle_timeouts[kind]
        if len(waiting := [each for each in timeouts if not each.expired()]) >= MAX_IDLE_PEER_COUNT:
            # The oldest of the user with the most, so that no user displaces another's step server.
            counts = Counter(timeouts[each] for each in waiting)
            max(waiting, key=lambda each: counts[timeouts[each]]).reschedule(self._loop.time())
        timeout = asyncio.timeout(HEADER_TIMEOUT_S)
        timeouts[timeout] = linux.read_peer_credentials(connection).uid if kind == "local" else None
        try:
            async with timeout:
                return await self._loop.sock_recv(connection, control.MAX_PACKET_BYTES)
        except TimeoutError:
            if kind == "local":
                raise
            return b""
        finally:
            del timeouts[timeout]

    def _find_refusal(self, tag: bytes) -> bytes | None:
        """Return the answer to a peer that has sent `tag`, unless its run may start further processes."""
        if self._get_open_group() is not None and tag == self._tags[-1]:
            return None
        return control.ENDED_RUN if tag in self._tags else control.UNKNOWN_RUN

    def _pass_connection(self, group: RankGroup, kind: ConnectionKind, descriptor: int) -> None:
        self._start_server(group)
        rank = grant.rank_command if (grant := self._get_grant()) else None
        if rank and rank.peer_addresses is not self._sent_addresses:
            self._sent_addresses, count = rank.peer_addresses, control.MAX_LEFT_NODE_COUNT
            indices = [index for index, address in rank.peer_addresses.items() if not address]
            self._packets += (
                (control.NodesLeft(indices[i : i + count]), None) for i in range(0, len(indices), count)
            )
        self._packets.append((NewConnection(kind), descriptor))
        self._apply_changes(group)

    def _start_server(self, group: RankGroup) -> None:
        if group.server_id is None:
            self._token, self._sent_exit_count = secrets.token_hex(16), 0
            group.start_server({SOCKET_VARIABLE: self._listeners.local_name, TOKEN_VARIABLE: self._token})

    def _attach_server(self, server: socket.socket) -> None:
        assert self._group is not None
        self._server, self._token = server, ""
        context = msgspec.structs.replace(self._group.context, cores=self._read_cores())
        with open(descriptor := linux.create_memory_file("context"), "wb", closefd=False) as file:
            file.write(msgspec.msgpack.encode(context))
            file.seek(0)
        self._packets.appendleft((ContextFile(), descriptor))
        self._loop.add_reader(server.fileno(), self._receive_packets)
        self._send_packets()

    def _send_packets(self) -> None:
        if (server := self._server) is None:
            return
        self._loop.remove_writer(server.fileno())
        while self._packets:
            message, descriptor = self._packets[0]
            try:
                socket.send_fds(server, [msgspec.msgpack.encode(message)], [descriptor] if descriptor else [])
            except BlockingIOError:
                self._loop.add_writer(server.fileno(), self._send_packets)
                return
            except OSError:
                return  # The supervisor reports the server's end.
            self._discard_packet()
        self._packets_sent.set()

    def _discard_packet(self) -> None:
        if (descriptor := self._packets.popleft()[1]) is not None:
            os.close(descriptor)

    def _receive_packets(self) -> None:
        if (server := self._server) is None or (group := self._group) is None:
            return
        try:
            for _ in range(_MAX_RECEIVED_PACKET_COUNT):
                packet = server.recv(control.MAX_PACKET_BYTES)
                message = msgspec.msgpack.decode(packet, type=control.ServerToAgent)
                if self._get_grant() is not None:  # After a Revoke, each rank keeps its notice period.
                    group.handle_server_message(message)
        except BlockingIOError:
            pass
        except (OSError, ValueError, msgspec.DecodeError):  # Also the end of the connection.
            self._loop.remove_reader(server.fileno())
        self._apply_changes(group)

    def _close_server(self) -> None:
        self._token = ""
        if self._server is not None:
            self._loop.remove_reader(self._server.fileno())
            self._loop.remove_writer(self._server.fileno())
            self._server.close()
            self._server = None
        while self._packets:
            self._discard_packet()
        self._packets_sent.set()


def _write_hostfile(path: str, text: str) -> None:
    try:
        # Without O_TRUNC, after which ext4 would write the file back at its close.
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW), "wb") as file:
            os.fchmod(file.fileno(), 0o644)
            file.write(text.encode())
            file.truncate()
    except OSError as error:
        _logger.warning("cannot write %s: %s", path, error)
        with contextlib.suppress(OSError):
            os.unlink(path)  # It names the nodes of an earlier run.
