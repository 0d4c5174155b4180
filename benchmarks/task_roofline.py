"""The limits of the task path on this machine: process starts, messages and commits, each alone."""

import asyncio
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop
from command_line import create_parser
from throughput import create_command

from nodelease.config import SiteConfig, load_site_config
from nodelease.protocol.attempts import AttemptId, AttemptsEnded, Authority, Launch, Outcome
from nodelease.protocol.message import Command
from nodelease.store.client import StoreClient
from nodelease.store.writer import acquire_writer
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import maintain_connection, start_listener
from nodelease.transport.tls import Identity, create_context
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.temporary_cluster import start_temporary_cluster

AGENT, SERVICE = Identity("agent", "node0001"), Identity("service", "service1")
COMMIT_BYTES = 16 * 2**10  # About the compressed records of 1,000 tasks.


def count_spawns(directory: str, duration_s: float) -> int:
    command, environment = create_command(Path(directory), 0), {"NODELEASE_NODE": str(os.getpid())}
    spawn_count, end_s = 0, time.monotonic() + duration_s
    while time.monotonic() < end_s:
        if os.waitpid(os.posix_spawn(command[0], command, environment), 0)[1]:
            raise RuntimeError(f"{command=} failed")
        spawn_count += 1
    return spawn_count


def measure_spawn_rate(process_count: int, duration_s: float) -> float:
    """Return the commands of throughput.py that `process_count` loops start and reap in a second."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ProcessPoolExecutor(process_count) as pool:
        futures = [pool.submit(count_spawns, directory, duration_s) for _ in range(process_count)]
        return sum(future.result() for future in futures) / duration_s


async def measure_message_cost(config: SiteConfig, duration_s: float) -> float:
    """Return the CPU seconds that one side spends on a `Launch` and its outcome, each in its own frame."""
    launch = Launch(Authority(1, bytes(16), 1, 1), AttemptId(1, 1), Command(create_command(Path("/"), 0)))
    answer = AttemptsEnded([Outcome(AttemptId(1, 1), 1, "exited", 0, 0.001)])
    send_times_s = []

    def send_launch(connection: Connection, *_: object) -> None:
        send_times_s.append(time.process_time())
        connection.send(launch)

    agent = Handler(Launch, lambda _: None, lambda connection, _: connection.send(answer), lambda _: None)
    server_context = create_context(config.tls_directory, AGENT, is_server=True)
    async with await start_listener("127.0.0.1:0", server_context, lambda _: agent) as listener:
        address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        context = create_context(config.tls_directory, SERVICE, is_server=False)
        pilot = Handler(AttemptsEnded, send_launch, send_launch, lambda _: None)
        task = asyncio.create_task(maintain_connection(address, context, AGENT, pilot))
        await asyncio.sleep(duration_s)
        task.cancel()
    return (send_times_s[-1] - send_times_s[0]) / (len(send_times_s) - 1) / 2


async def measure_commit_times(config: SiteConfig, duration_s: float) -> list[float]:
    client = StoreClient(config, SERVICE.name)
    try:
        writer = await acquire_writer(client, "queues/roofline/writer", 1)
        times_s, end_s = [], time.monotonic() + duration_s
        while (started_at_s := time.monotonic()) < end_s:
            await writer.commit({"queues/roofline/batch": os.urandom(COMMIT_BYTES)})
            times_s.append(time.monotonic() - started_at_s)
        return times_s
    finally:
        await client.close()


def print_roofline() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--duration", type=float, default=3.0, help="seconds of each measurement")
    duration_s = parser.parse_args().duration
    core_count = len(os.sched_getaffinity(0))
    for process_count in sorted({1, max(1, core_count // 4), core_count, 2 * core_count}):
        rate = measure_spawn_rate(process_count, duration_s)
        print(f"process starts from {process_count} loops: {rate:.0f}/s")
    with start_temporary_cluster(1, 1) as (cluster, _):
        config = load_site_config(cluster.site_config_path)
        cost_s = uvloop.run(measure_message_cost(config, duration_s))
        print(f"messages of one task: {1e6 * cost_s:.0f} microseconds on each side, {1 / cost_s:.0f}/s")
        times_s = uvloop.run(measure_commit_times(config, duration_s))
        p50_ms, p99_ms = (1e3 * compute_percentile(times_s, fraction) for fraction in (0.5, 0.99))
        print(f"commits of {COMMIT_BYTES} bytes: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms")


if __name__ == "__main__":
    print_roofline()
