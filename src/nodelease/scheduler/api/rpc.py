"""Calls of typed `async` methods across a socket pair. A `NodeleaseError` is raised again in the caller."""

import asyncio
import functools
import itertools
import logging
import socket
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, NamedTuple, TypeVar, cast, get_type_hints

import msgspec

from nodelease.api.server import create_error_body
from nodelease.protocol.errors import ERROR_TYPES, InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.message import Message
from nodelease.protocol.resources import ErrorBody
from nodelease.transport.connection import Connection, Handler, LocalConnection
from nodelease.transport.tls import Identity

MAX_FRAME_BYTES = 2**32  # Several lists of all nodes can share a frame.

InterfaceT = TypeVar("InterfaceT")

_logger = logging.getLogger(__name__)


class Invocation(Message):
    id: int
    interface_name: str
    method_name: str
    arguments: msgspec.Raw


class Result(Message):
    id: int
    value: msgspec.Raw


class Failure(Message):
    id: int
    error: ErrorBody


class _Decoders(NamedTuple):
    arguments: msgspec.msgpack.Decoder[Any]
    result: msgspec.msgpack.Decoder[Any]


@functools.cache
def _get_decoders(method: Callable[..., Any]) -> _Decoders:
    types = get_type_hints(method)
    result_decoder = msgspec.msgpack.Decoder(types.pop("return"))
    return _Decoders(msgspec.msgpack.Decoder(cast(Any, tuple)[tuple(types.values())]), result_decoder)


class _Link:
    def __init__(self, peer_role: str, message_type: Any) -> None:
        handler = Handler(
            message_type,
            lambda _: None,
            self._handle_message,
            self._handle_close,
            max_frame_bytes=MAX_FRAME_BYTES,
        )
        self.connection = LocalConnection(Identity(peer_role, ""), handler)

    async def open(self, link_socket: socket.socket) -> None:
        await asyncio.get_running_loop().create_connection(lambda: self.connection, sock=link_socket)

    def _send(self, message: Message) -> None:
        self.connection.send(message)
        self.connection.flush()  # Otherwise a step of the leader could run first.

    def _handle_message(self, _: Connection, message: Any) -> None:
        raise NotImplementedError

    def _handle_close(self, _: Connection) -> None:
        pass


class RpcServer(_Link):
    """A method runs to its end even if the link closes."""

    def __init__(self, implementations: Mapping[type, object]) -> None:
        """`implementations` maps each interface to the object that serves it."""
        super().__init__("api", Invocation)
        self.invocation_count = 0
        self._interfaces = {key.__name__: (key, value) for key, value in implementations.items()}
        self._tasks: set[asyncio.Task[None]] = set()

    def _handle_message(self, _: Connection, message: Invocation) -> None:
        self.invocation_count += 1
        self._tasks.add(task := asyncio.create_task(self._run_method(message)))
        task.add_done_callback(self._tasks.discard)

    async def _run_method(self, invocation: Invocation) -> None:
        (interface, implementation), name = (
            self._interfaces[invocation.interface_name],
            invocation.method_name,
        )
        try:
            arguments = _get_decoders(getattr(interface, name)).arguments.decode(invocation.arguments)
            value = await getattr(implementation, name)(*arguments)
            self._send(Result(invocation.id, msgspec.Raw(msgspec.msgpack.encode(value))))
        except NodeleaseError as error:
            self._send(Failure(invocation.id, create_error_body(error)))
        except Exception as error:
            _logger.exception("unhandled exception in %s", name)
            message = f"the call raised {type(error).__name__}; see the server's log"
            self._send(Failure(invocation.id, ErrorBody(NodeleaseError.code, message)))


class RpcClient(_Link):
    def __init__(self) -> None:
        super().__init__("replica", Result | Failure)
        self._ids = itertools.count()
        self._waiters: dict[int, asyncio.Future[Result | Failure | None]] = {}

    def create_proxy(self, interface: Callable[..., InterfaceT]) -> InterfaceT:
        """Return an object with the methods of `interface`. They take all their arguments by position."""
        return cast(InterfaceT, _Proxy(functools.partial(self._invoke_method, interface)))

    async def _invoke_method(self, interface: Any, name: str, *arguments: object) -> Any:
        try:
            encoded_arguments = msgspec.Raw(msgspec.msgpack.encode(arguments))
        except UnicodeEncodeError as error:
            raise InvalidInputError(f"the parameter {error.object[:64]!r} is not UTF-8") from None
        answer = None
        if not self.connection.closed.is_set():
            waiter = self._waiters[id := next(self._ids)] = asyncio.get_running_loop().create_future()
            try:
                self._send(Invocation(id, interface.__name__, name, encoded_arguments))
                answer = await waiter
            finally:
                del self._waiters[id]
        if answer is None:
            raise UnavailableError("the replica has closed the link to its API process")
        if isinstance(answer, Failure):
            body = answer.error
            raise ERROR_TYPES[body.error](body.template or body.message, **body.parameters)
        return _get_decoders(getattr(interface, name)).result.decode(answer.value)

    def _handle_message(self, _: Connection, message: Result | Failure) -> None:
        if (waiter := self._waiters.get(message.id)) and not waiter.done():
            waiter.set_result(message)

    def _handle_close(self, _: Connection) -> None:
        for waiter in self._waiters.values():
            if not waiter.done():
                waiter.set_result(None)


class _Proxy:
    def __init__(self, invoke_method: Callable[..., Awaitable[Any]]) -> None:
        self._invoke_method = invoke_method

    def __getattr__(self, name: str) -> Callable[..., Awaitable[Any]]:
        return functools.partial(self._invoke_method, name)
