"""Small values that are stored beside a queue's log: `FORMAT_VERSION` in one byte, then MessagePack."""

from typing import Protocol, TypeVar

import msgspec

from nodelease.protocol.errors import NodeleaseError

FORMAT_VERSION = 1

ValueT = TypeVar("ValueT")


class ValueStorage(Protocol):
    async def read_value(self, name: str) -> bytes | None: ...

    async def write_value(self, name: str, value: bytes | None) -> None: ...


async def load_value(storage: ValueStorage, name: str, value_type: type[ValueT]) -> ValueT | None:
    if (data := await storage.read_value(name)) is None:
        return None
    if data[0] != FORMAT_VERSION:
        raise NodeleaseError(f"{name=} has format version {data[0]}; this release reads {FORMAT_VERSION}")
    return msgspec.msgpack.decode(data[1:], type=value_type)


async def store_value(storage: ValueStorage, name: str, value: object | None) -> None:
    """None deletes the value."""
    data = None if value is None else bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(value)
    await storage.write_value(name, data)
