"""Whether a process has less CPU time than it needs."""

import asyncio
import time
from typing import NamedTuple

from nodelease.protocol.clock import read_clock_s
from nodelease.transport.tls_layer import HandshakePool

LOAD_INTERVAL_S = 0.2
MAX_LOOP_DELAY_S = 0.1
MAX_CPU_FRACTION = 0.5


class Load(NamedTuple):
    is_delayed: bool  # The event loop has run a timer late.
    is_short_of_cpu: bool


async def measure_load(handshakes: HandshakePool) -> Load:
    """Return the load of the next `LOAD_INTERVAL_S`."""
    started_at_s, cpu_s = read_clock_s(), time.process_time()
    await asyncio.sleep(LOAD_INTERVAL_S)
    elapsed_s = read_clock_s() - started_at_s
    is_delayed = elapsed_s > LOAD_INTERVAL_S + MAX_LOOP_DELAY_S
    is_computing = time.process_time() - cpu_s > MAX_CPU_FRACTION * elapsed_s
    return Load(is_delayed, is_delayed or is_computing or handshakes.is_backlogged)
