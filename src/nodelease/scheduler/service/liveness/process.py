"""The child process that sends a replica's heartbeats, so that no step and no garbage collection delays them.

Usage: python -m nodelease.scheduler.service.liveness.process SETTINGS_AS_JSON
"""

import asyncio
import logging
import math
import os
import sys
from collections import deque
from pathlib import Path

import msgspec

from nodelease.config import SchedulerReplica, SiteConfig
from nodelease.daemon import run_daemon
from nodelease.linux import bind_to_parent
from nodelease.protocol.clock import read_clock_s
from nodelease.scheduler.service.child_processes import start_child_process
from nodelease.scheduler.service.liveness.monitor import (
    HEARTBEATS_PER_TIMEOUT,
    ReplicaHeartbeat,
    StarvationDetector,
)
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import SERVICE_SERVER_NAME, ReplicaDialer
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity, create_context

MIN_REPLICA_COUNT = 3  # With fewer, `ReplicaMonitor` counts no silence.
RESTART_INTERVAL_S = 1.0
MAX_STAT_BYTES = 1024
CPU_WINDOW_S = 0.1
MIN_COMPUTING_CORES = 0.7  # The event loop may then be waiting for the GIL.

_logger = logging.getLogger(__name__)


class HeartbeatSettings(msgspec.Struct):
    replica_name: str
    replica_pid: int
    tls_directory: str
    receivers: list[SchedulerReplica]
    interval_s: float


async def supervise_heartbeat_process(config: SiteConfig, name: str) -> None:
    """Run it in the replica `name`."""
    receivers = [replica for replica in config.scheduler if replica.name != name]
    interval_s = config.timeouts.replica_timeout_s / HEARTBEATS_PER_TIMEOUT
    settings = HeartbeatSettings(name, os.getpid(), config.tls_directory, receivers, interval_s)
    while len(config.scheduler) >= MIN_REPLICA_COUNT:
        try:
            with start_child_process(__name__, settings) as process:
                while process.poll() is None:
                    await asyncio.sleep(RESTART_INTERVAL_S)
            _logger.warning("the heartbeat process ended with code %d, so it is replaced", process.returncode)
        except OSError as error:
            _logger.warning("cannot start the heartbeat process: %s", error)
            await asyncio.sleep(RESTART_INTERVAL_S)


def _read_process_usage(stat_descriptor: int) -> tuple[bytes, float]:
    """Return the state of the main thread, and the CPU time of all threads."""
    fields = os.pread(stat_descriptor, MAX_STAT_BYTES, 0).rpartition(b")")[2].split()
    return fields[0], (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def send_heartbeats(settings: HeartbeatSettings) -> None:
    RELOADER.follow_parent()
    context = create_context(
        settings.tls_directory, Identity("scheduler", settings.replica_name), is_server=False
    )
    connections: set[Connection] = set()
    handler = Handler(ReplicaHeartbeat, connections.add, lambda *_: None, connections.discard)
    stat_descriptor = os.open(f"/proc/{settings.replica_pid}/stat", os.O_RDONLY)
    samples = deque[tuple[float, float]](maxlen=1 + math.ceil(CPU_WINDOW_S / settings.interval_s))
    starvation = StarvationDetector(HEARTBEATS_PER_TIMEOUT * settings.interval_s)
    (dialer := ReplicaDialer()).set_replicas(settings.receivers)
    RELOADER.subscribe(
        lambda config: dialer.set_replicas(r for r in config.scheduler if r.name != settings.replica_name)
    )
    async with asyncio.TaskGroup() as group:
        group.create_task(dialer.run(context, handler, None, SERVICE_SERVER_NAME))
        while True:
            state, cpu_s = _read_process_usage(stat_descriptor)
            samples.append((now_s := read_clock_s(), cpu_s))
            is_busy = cpu_s - samples[0][1] > MIN_COMPUTING_CORES * (now_s - samples[0][0])
            heartbeat = ReplicaHeartbeat(state == b"R" or is_busy, starvation.record_heartbeat(now_s, cpu_s))
            for connection in connections if state not in (b"T", b"t") else ():  # Unless it is stopped.
                connection.send(heartbeat, "heartbeat")
            await asyncio.sleep(settings.interval_s)


if __name__ == "__main__":
    _settings = msgspec.json.decode(sys.argv[1], type=HeartbeatSettings)
    bind_to_parent(_settings.replica_pid)
    Path("/proc/self/comm").write_text("heartbeats")
    run_daemon(lambda: send_heartbeats(_settings))
