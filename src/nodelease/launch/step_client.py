"""Starts one step on nodes of a run, and follows it to its end."""

import asyncio
import contextlib
import io
import itertools
import os
import secrets
import signal
import socket
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable

import msgspec

from nodelease.launch.channel import Channel, connect_channel
from nodelease.launch.control import MAX_PACKET_BYTES
from nodelease.launch.environment import SOCKET_VARIABLE, get_changed_variables, is_external_process
from nodelease.launch.layout import Step
from nodelease.launch.line_buffer import LineBuffer
from nodelease.launch.messages import (
    Access,
    GetAccess,
    Input,
    InputConsumed,
    Output,
    SendSignal,
    StartStep,
    StepEnded,
    StepFailed,
    StepInput,
)
from nodelease.protocol.errors import ConflictError, InvalidInputError, NotFoundError
from nodelease.protocol.launch import RunAccess, StepResult, list_neighbor_indices
from nodelease.protocol.message import Command
from nodelease.protocol.resources import MAX_RANKS_PER_NODE

LOST_NODE_EXIT_CODE = 255  # As ssh's.
_INPUT_CHUNK_BYTES = 2**16
# Of a shared input, which often only rank 0 reads while the others wait for it. Each node buffers this much.
MAX_UNREAD_INPUT_BYTES = 2**26


async def fetch_own_access() -> RunAccess:
    """Return the access to the run that the calling process belongs to."""
    if not (name := os.environ.get(SOCKET_VARIABLE)):
        raise InvalidInputError(
            f"{SOCKET_VARIABLE} is not set, so this is no process of an urgent request or a job; "
            "from outside, use `nodelease urgent exec ID` or `nodelease job exec ID`"
        )
    try:
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
            connection.connect(f"\0{name}")
            connection.send(b"access")
            if not (packet := connection.recv(MAX_PACKET_BYTES)):
                raise ConnectionError("the run of this process has ended, or its step server cannot start")
        secret, first_address = msgspec.msgpack.decode(packet, type=tuple[bytes, str])
        with contextlib.closing(await connect_channel(first_address, secret)) as channel:
            channel.send(GetAccess())
            if not isinstance(answer := await channel.receive(), Access):
                raise ConnectionError("the run has ended there")
    except OSError as error:
        raise ConflictError(f"cannot get the addresses from the run's first node: {error}") from None
    return answer.access


def select_node_indices(access: RunAccess, node: str | None, *, all_nodes: bool) -> list[int]:
    """Return all nodes that the run still holds, `node`, or by default the first."""
    if node is not None and all_nodes:
        raise InvalidInputError(
            "$node and $all_nodes exclude each other; remove one", node=node, all_nodes=True
        )
    if all_nodes and (names := access.lost_nodes):
        raise ConflictError(
            f"the run has lost {len(names)} of its {len(access.nodes)} nodes, such as {names[0]}, so a step "
            "cannot run on all; name each remaining node instead"
        )
    if node is None:
        indices = [index for index, address in enumerate(access.addresses) if address] or [0]
        return indices if all_nodes else indices[:1]
    if node not in access.nodes:
        raise NotFoundError(
            f"$node is not a node of the run, whose first nodes are {', '.join(access.nodes[:10])}", node=node
        )
    if not access.addresses[index := access.nodes.index(node)]:
        raise ConflictError("$node has left the run, or its agent is too old to start a step", node=node)
    return [index]


def select_ranks_per_node(access: RunAccess, ranks_per_node: int | None, *, all_nodes: bool) -> int:
    if ranks_per_node is None:
        return access.ranks_per_node if all_nodes else 1
    if not 1 <= ranks_per_node <= MAX_RANKS_PER_NODE:
        raise InvalidInputError(
            f"$ranks_per_node is not between 1 and {MAX_RANKS_PER_NODE}", ranks_per_node=ranks_per_node
        )
    return ranks_per_node


async def capture_step(
    access: RunAccess, node_indices: list[int], ranks_per_node: int, command: Command, input_data: bytes
) -> StepResult:
    outputs = {1: bytearray(), 2: bytearray()}
    stream = io.BytesIO(input_data)

    async def read_input() -> bytes:
        return stream.read(_INPUT_CHUNK_BYTES)

    client = StepClient(access, node_indices, ranks_per_node, lambda key, data: outputs[key].extend(data))
    result = await client.run(command, read_input=read_input)
    result.stdout, result.stderr = bytes(outputs[1]), bytes(outputs[2])
    return result


class StepClient:
    """`write_output` gets a descriptor, 1 or 2, and data. With several ranks, the data are whole lines."""

    _request_type = StartStep

    def __init__(
        self,
        access: RunAccess,
        node_indices: list[int],
        ranks_per_node: int | list[int],
        write_output: Callable[[int, bytes], None],
    ) -> None:
        self._secret = access.secret
        self._rank_counts = (
            [ranks_per_node] * len(node_indices) if isinstance(ranks_per_node, int) else ranks_per_node
        )
        self._has_whole_lines = sum(self._rank_counts) > 1
        self._shares_input = False  # Every rank gets a copy, instead of the first.
        self._names = [access.nodes[index] for index in node_indices]
        self._addresses = [access.addresses[index] for index in node_indices]
        self._write_output = write_output
        self._channels: list[Channel] = []
        self._result = StepResult(0)
        self._unread_sizes: dict[Channel, deque[int]] = {}  # Of the chunks of each open one that gets input.
        self._unread_bytes = Counter[Channel]()
        self._input_event = asyncio.Event()
        self._is_killed = False
        self.lost_names: list[str] = []  # Of the nodes that were unreachable, or whose connection has closed.
        # By descriptor. It is written only if more output follows, so a single writer's bytes are unchanged.
        self._pending_separators: dict[int, bytes] = {}

    async def run(
        self,
        command: Command,
        *,
        read_input: Callable[[], Awaitable[bytes]] | None = None,
        terminal_size: tuple[int, int] | None = None,
        is_remote_shell: bool = False,
    ) -> StepResult:
        """The step starts on all of its nodes or on none. The first rank gets the input."""
        if not is_remote_shell and not is_external_process(self._secret):
            command = msgspec.structs.replace(
                command, environment=get_changed_variables() | command.environment
            )
        with contextlib.ExitStack() as stack:
            await self._connect_nodes(stack)
            is_external = is_external_process(self._secret)
            options = (terminal_size, is_remote_shell, is_external, self._shares_input)
            for channel, step in zip(self._channels, steps := self._create_steps(), strict=True):
                if has_input := read_input is not None and (step.node_index == 0 or self._shares_input):
                    self._unread_sizes[channel] = deque()
                channel.send(self._request_type(step, command, has_input, *options))
            if read_input is not None:
                stack.callback(asyncio.create_task(self._copy_input(read_input)).cancel)
            await asyncio.gather(*map(self._follow_node, steps, self._channels))
        if self._result.failure is not None:
            self._result.exit_code = self._result.exit_code or 1
        return self._result

    @property
    def is_started(self) -> bool:
        return bool(self._channels)

    def send_to_nodes(self, message: StepInput) -> None:
        for channel in self._channels:
            channel.send(message)

    async def _connect_nodes(self, stack: contextlib.ExitStack) -> None:
        async def connect_node(name: str, address: str) -> Channel:
            try:
                return stack.enter_context(contextlib.closing(await connect_channel(address, self._secret)))
            except OSError as error:
                self.lost_names.append(name)
                raise ConflictError(f"cannot start a step on {name}: {error}") from None

        tasks = [
            asyncio.create_task(connect_node(*item))
            for item in zip(self._names, self._addresses, strict=True)
        ]
        for task in tasks:
            stack.callback(task.cancel)
        self._channels = await asyncio.gather(*tasks)

    def _create_steps(self) -> list[Step]:
        node_list, step_id, count = self._names[0], secrets.token_hex(8), len(self._names)
        if count > 1:
            from nodelease.protocol.host_lists import format_ordered_host_list  # mpirun starts many clients.

            node_list = format_ordered_host_list(self._names)
        blocks = tuple((len(list(group)), size) for size, group in itertools.groupby(self._rank_counts))
        return [
            Step(
                step_id,
                index,
                count,
                node_list,
                self._rank_counts[index],
                {peer: self._addresses[peer] for peer in (0, *list_neighbor_indices(index, count))},
                blocks if len(blocks) > 1 else (),
            )
            for index in range(count)
        ]

    async def _copy_input(self, read_input: Callable[[], Awaitable[bytes]]) -> None:
        max_unread_bytes = MAX_UNREAD_INPUT_BYTES if self._shares_input else 0
        while self._unread_sizes:
            data = await read_input()
            for channel, sizes in self._unread_sizes.items():
                sizes.append(len(data))
                self._unread_bytes[channel] += len(data)
                channel.send(Input(data))
            if not data:
                return
            for channel in list(self._unread_sizes):
                await channel.drain()
                while self._unread_bytes[channel] > max_unread_bytes and channel in self._unread_sizes:
                    self._input_event.clear()
                    await self._input_event.wait()

    async def _follow_node(self, step: Step, channel: Channel) -> None:
        name = self._names[step.node_index]
        buffers: defaultdict[tuple[int, int], LineBuffer] = defaultdict(LineBuffer)  # By rank and descriptor.
        while not isinstance(message := await channel.receive(), StepEnded | None):
            if isinstance(message, Output):
                buffer = buffers[message.local_rank, message.descriptor]
                data = buffer.take_lines(message.data) if self._has_whole_lines else message.data
                self._write_lines(step.get_rank(message.local_rank), message.descriptor, data)
            elif isinstance(message, InputConsumed):
                self._unread_bytes[channel] -= self._unread_sizes[channel].popleft()
                self._input_event.set()
            elif isinstance(message, StepFailed):
                self._record_failure(message.cause, message.exit_code, ends_step=message.is_world)
        channel.close()  # The node goes back once its last step has ended.
        self._unread_sizes.pop(channel, None)
        self._input_event.set()
        for (local_rank, descriptor), buffer in buffers.items():
            if last_line := buffer.take_last_line():
                self._write_lines(step.get_rank(local_rank), descriptor, last_line[:-1])
                self._pending_separators[descriptor] = last_line[-1:]
        if message is not None and message.reason:
            self._result.reason = self._result.reason or f"{name}: {message.reason}"
        if message is None:
            self.lost_names.append(name)
            cause = f"the connection to {name} has closed: the run has ended, or the node is lost"
            self._record_failure(cause, LOST_NODE_EXIT_CODE, ends_step=True)

    def _write_lines(self, rank: int, descriptor: int, data: bytes) -> None:
        if data:
            self._write_output(descriptor, self._pending_separators.pop(descriptor, b"") + data)

    def _record_failure(self, cause: str, exit_code: int, *, ends_step: bool) -> None:
        """In a world, all nodes report the same cause, and only the node that it names has an exit code."""
        if self._result.failure in (None, cause):
            self._result.failure, self._result.exit_code = cause, self._result.exit_code or exit_code
        if ends_step and not self._is_killed:
            self._is_killed = True
            self.send_to_nodes(SendSignal(signal.SIGKILL))
