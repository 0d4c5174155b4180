"""Finds the end of a log of any size. Its source, which may be a running task's node, reports no size."""

from collections.abc import Awaitable, Callable

MAX_TAIL_BYTES = 2**16
GROWTH_FACTOR = 8


async def read_tail(read_chunk: Callable[[int], Awaitable[bytes]], offset: int) -> tuple[bytes, int]:
    """Return the last bytes after `offset`, and the offset of their end. Past the end, a chunk is empty."""
    data = await read_chunk(offset)
    end, full_length, step, limit = offset + len(data), len(data), 0, None  # It ends before `limit`.
    while data and (limit is None or limit > end):
        if limit is None:
            probe, step = end + step, GROWTH_FACTOR * max(step, full_length)
        else:
            probe = (end + limit) // 2 if limit - end > full_length else end
        if not (chunk := await read_chunk(probe)):
            limit = probe
            continue
        data, end = (data[-MAX_TAIL_BYTES:] if probe == end else b"") + chunk, probe + len(chunk)
        if len(chunk) < full_length:  # It has reached the end, which a running command may move on.
            break
        full_length = len(chunk)
    if len(data) < min(MAX_TAIL_BYTES, end - offset):
        start = max(offset, end - MAX_TAIL_BYTES)
        data = await read_chunk(start)
        end = start + len(data)
    return data[-MAX_TAIL_BYTES:], end
