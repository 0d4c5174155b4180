"""The step server: one process of the run's user in its containment, which serves PMI and starts steps.

The agent starts it at the first connection for the run, and passes it every such connection. It exits when
the command's ranks have ended, and so have the steps that the ranks of other nodes may wait for.
"""

import asyncio
import contextlib
import os
import resource
import signal
import socket
import sys
from collections import defaultdict
from collections.abc import Coroutine

import msgspec
from msgspec.structs import replace

from nodelease import linux
from nodelease.launch import pmi1, pmix
from nodelease.launch.channel import CONNECT_TIMEOUT_S, Channel, accept_channel
from nodelease.launch.control import (
    MAX_PACKET_BYTES,
    AgentToServer,
    NewConnection,
    NodesLeft,
    RankExited,
    ServerToAgent,
    StepsCounted,
    WorldFailed,
    WorldStarted,
)
from nodelease.launch.environment import (
    SOCKET_VARIABLE,
    TOKEN_VARIABLE,
    derive_first_pmi_id,
    derive_pmix_namespace,
)
from nodelease.launch.layout import RunContext, derive_key
from nodelease.launch.messages import Access, GetAccess, InviteToWorld, JoinWorld, StartStep
from nodelease.launch.oom_kills import SharedOomKills
from nodelease.launch.step_processes import INHERITED_DESCRIPTOR_LIMITS, StepProcesses
from nodelease.launch.world import World
from nodelease.launch.world_service import WorldService
from nodelease.protocol.launch import RunAccess

_MAX_UNIDENTIFIED_COUNT = 512  # Of PMI connections. A further one displaces the oldest.
_MAX_GREETING_BYTES = 2**16
_MAX_CAUSE_LENGTH = 500
_STEP_COUNT_DELAY_S = 1.0
_RESIDENT_SET_ERROR_KIB = 1024
# They end no process, or the server gets them without a notice.
_UNRECORDED_SIGNALS = {signal.SIGCHLD, signal.SIGCONT, signal.SIGPIPE, signal.SIGURG, signal.SIGWINCH}


def run_server() -> None:
    control = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    control.connect("\0" + os.environ.pop(SOCKET_VARIABLE))
    control.send(os.environ.pop(TOKEN_VARIABLE).encode())
    _, descriptors, _, _ = socket.recv_fds(control, MAX_PACKET_BYTES, 1)
    with open(descriptors[0], "rb") as file:
        context = msgspec.msgpack.decode(file.read(), type=RunContext)
    del os.environ["PYTHONPATH"]
    resource.setrlimit(resource.RLIMIT_NOFILE, (INHERITED_DESCRIPTOR_LIMITS[1],) * 2)

    async def serve_run() -> None:
        await StepServer(context, control).run()

    asyncio.run(serve_run())


class StepServer:
    def __init__(self, context: RunContext, control: socket.socket) -> None:
        self._context, self._control = context, control
        self._account_environment = dict(os.environ)
        self._oom_kills = SharedOomKills()
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()
        self._services: dict[str, WorldService] = {}  # By step id, until the step has ended here.
        self._steps: set[StepProcesses] = set()
        self._left_indices: set[int] = set()
        self._external_step_ids: set[str] = set()
        self._pmi1_servers: dict[str, pmi1.Pmi1Server] = {}
        self._step_started: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._pmix_server = pmix.PmixServer(context.node_name)
        self._unidentified_writers: dict[asyncio.StreamWriter, None] = {}  # Oldest first.
        self._step_ended = asyncio.Event()
        self._step_count = 0
        self._is_count_scheduled = False
        self._command_service = WorldService(
            replace(context.command_step, ranks_per_node=1) if context.is_once else context.command_step,
            context.secret,
            lambda: self._send_to_agent(WorldStarted()),
            self._handle_command_failure,
        )

    async def run(self) -> None:
        """With `is_once`, no rank but the first ever exits, so the other nodes serve until the run ends."""
        for signal_number in signal.valid_signals() - _UNRECORDED_SIGNALS:
            if callable(signal.getsignal(signal_number)):
                signal.signal(signal_number, self._handle_notice)
        async with self._tasks:
            self._loop.add_reader(self._control, self._receive_packet)
            await self._run_step(self._command_service, self._command_service.run())
            while not self._context.is_once and self._services.keys() - self._external_step_ids:
                self._step_ended.clear()
                await self._step_ended.wait()
            self._pmix_server.close()
            os._exit(0)  # The threads of libpmix may call into the interpreter during its shutdown.

    def _handle_notice(self, signal_number: int, _frame: object) -> None:
        """The supervisor signals this process first, and only if it signals processes of the steps too."""
        for step in self._steps:
            step.record_signal(signal_number)

    async def _run_step(self, service: WorldService, work: Coroutine[None, None, None]) -> None:
        step_id = service.world.step.id
        store_name = f"kvs_{derive_key(self._context.secret, f'kvs {step_id}'.encode())[:8].hex()}"
        self._services[step_id], self._pmi1_servers[step_id] = service, pmi1.Pmi1Server(service, store_name)
        self._step_started[step_id].set()
        await work
        del self._services[step_id], self._pmi1_servers[step_id]
        self._step_ended.set()

    def _change_step_count(self, change: int) -> None:
        def send_count() -> None:
            self._is_count_scheduled = False
            self._send_step_count()

        self._step_count += change
        if change < 0:  # The run may end with the step.
            self._send_step_count()
        if not self._is_count_scheduled:
            self._is_count_scheduled = True
            self._loop.call_later(_STEP_COUNT_DELAY_S, send_count)

    def _send_step_count(self) -> None:
        """The kernel counts this process's resident set as that of a new child."""
        own, steps = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
        peak_kib = steps.ru_maxrss if steps.ru_maxrss > own.ru_maxrss + _RESIDENT_SET_ERROR_KIB else 0
        message = StepsCounted(
            self._step_count, round(1000 * (steps.ru_utime + steps.ru_stime)), 1024 * peak_kib
        )
        with contextlib.suppress(OSError):  # A paused agent must not block the steps.
            self._control.send(msgspec.msgpack.encode(message), socket.MSG_DONTWAIT)

    def _send_to_agent(self, message: ServerToAgent) -> None:
        self._control.send(msgspec.msgpack.encode(message))

    def _handle_command_failure(self, world: World) -> None:
        cause = (world.cause or "")[:_MAX_CAUSE_LENGTH]
        print(f"nodelease: the MPI world has ended: {cause}", file=sys.stderr, flush=True)
        self._send_to_agent(WorldFailed(cause, world.abort_code))

    def _receive_packet(self) -> None:
        packet, descriptors, _, _ = socket.recv_fds(self._control, MAX_PACKET_BYTES, 1)
        if not packet:
            os._exit(1)
        message: AgentToServer = msgspec.msgpack.decode(packet, type=AgentToServer)
        if isinstance(message, RankExited):
            with self._command_service.update() as now_s:
                self._command_service.world.handle_exit(message.local_rank, message.exit_code, now_s)
        elif isinstance(message, NodesLeft):
            self._left_indices.update(message.node_indices)
        elif isinstance(message, NewConnection):
            connection = socket.socket(fileno=descriptors[0])
            connection.set_inheritable(False)
            handlers = {"peer": self._serve_peer, "pmi": self._serve_rank, "local": self._serve_local_client}
            self._tasks.create_task(handlers[message.kind](connection))

    async def _serve_local_client(self, connection: socket.socket) -> None:
        """Give the secret to a process of the run. The pid of one outside this PID namespace reads as 0."""
        with connection, contextlib.suppress(OSError):
            if linux.read_peer_credentials(connection).pid != 0:
                first_address = self._context.command_step.addresses.get(0, "")
                connection.send(msgspec.msgpack.encode((self._context.secret, first_address)))

    async def _serve_peer(self, connection: socket.socket) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                channel = await accept_channel(connection, self._context.secret)
        except (OSError, EOFError):
            return
        with contextlib.closing(channel):
            match request := await channel.receive():
                case StartStep() if request.step.id not in self._services:
                    step = StepProcesses(
                        self._context, self._account_environment, self._oom_kills, request, channel
                    )
                    self._change_step_count(1)
                    if request.is_external:
                        self._external_step_ids.add(request.step.id)
                    self._steps.add(step)
                    await self._run_step(step.service, step.run())
                    self._steps.remove(step)
                    self._external_step_ids.discard(request.step.id)
                    self._change_step_count(-1)
                case JoinWorld() if service := await self._wait_for_step(request.step_id):
                    await service.serve_link(request.node_index, channel)
                case InviteToWorld() if service := await self._wait_for_step(request.step_id):
                    await service.serve_invitation()
                case GetAccess():
                    await self._send_access(channel)

    async def _wait_for_step(self, step_id: str) -> WorldService | None:
        """Return None if the step has ended here. A neighbor can get its `StartStep` before this node."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._step_started[step_id].wait(), CONNECT_TIMEOUT_S)
        service = self._services.get(step_id)
        return None if service is None or service.world.is_finished else service

    async def _send_access(self, channel: Channel) -> None:
        step, node_names = self._context.command_step, self._command_service.world.node_names
        addresses = [
            "" if index in self._left_indices else step.addresses.get(index, "")
            for index in range(step.node_count)
        ]
        context = self._context
        access = RunAccess(context.secret, node_names, addresses, step.ranks_per_node, context.is_once)
        channel.send(Access(access))
        await channel.receive()

    async def _serve_rank(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        reader, writer = await asyncio.open_connection(sock=connection)
        unidentified = self._unidentified_writers
        unidentified[writer] = None
        if len(unidentified) > _MAX_UNIDENTIFIED_COUNT:  # Any local user can connect.
            del unidentified[oldest := next(iter(unidentified))]
            oldest.close()
        with contextlib.closing(writer), contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(unidentified.pop, writer, None)
            greeting = b""
            while len(greeting) < _MAX_GREETING_BYTES and (data := await reader.read(_MAX_GREETING_BYTES)):
                greeting += data
                if (session := self._find_session(greeting, reader, writer)) is not None:
                    stack.close()
                    await session
                    # Open MPI would take a close for the absence of a server, and run as a singleton.
                    while await reader.read(_MAX_GREETING_BYTES):
                        pass
                elif greeting.startswith(pmi1.GREETING) and b"\n" in greeting:
                    return

    def _find_session(
        self, greeting: bytes, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> Coroutine[None, None, None] | None:
        """Return the service of the rank that `greeting` identifies."""
        is_pmi1 = greeting.startswith(pmi1.GREETING) and greeting.endswith(b"\n")
        pmi_id = pmi1.parse_request(greeting).get("pmiid", "") if is_pmi1 else ""
        for step_id, service in self._services.items():
            step, namespace = service.world.step, derive_pmix_namespace(self._context.secret, step_id)
            local_ranks = range(step.ranks_per_node)
            if pmi_id.isdecimal() and len(pmi_id) <= 10:
                local_rank = int(pmi_id) - derive_first_pmi_id(self._context.secret, step_id)
                if local_rank in local_ranks:
                    return self._pmi1_servers[step_id].serve_rank(local_rank, reader, writer)
            elif (rank := pmix.find_rank(greeting, namespace)) is not None:
                local_rank = rank - step.get_rank(0)
                if local_rank in local_ranks:
                    return self._pmix_server.serve_rank(
                        service, namespace, local_rank, greeting, (reader, writer)
                    )
        return None
