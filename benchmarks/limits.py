"""Input past the stated limits: the time and memory of each refusal, and one user beside a flood."""

import asyncio
import contextlib
import io
import multiprocessing
import ssl
import time
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import msgspec
from command_line import create_parser, run_main
from deep_queues import read_usage

from nodelease import Client
from nodelease.client.config import load_client_config
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.temporary_cluster import start_temporary_cluster

FLOOD_CONNECTION_COUNT = 1000
FLOOD_WARM_UP_S = 3.0
JOB = {"id": "a", "nodes": 1, "walltime_s": 1}


def list_oversized_requests() -> Iterator[tuple[str, str, bytes]]:
    """Yield (description, path, body)."""
    tasks_path, encode = "/v1/pilots/tomo/tasks", msgspec.json.encode
    yield "scheduler body of 80 MiB", "/v1/jobs", b" " * (80 * 2**20)
    yield "1,000,000 levels of nesting", "/v1/jobs", b'{"labels": {"a": ' + b"[" * 10**6
    yield "8 MiB of empty lists", "/v1/jobs", b'{"labels": [' + b"[]," * (8 * 2**20 // 3 - 9) + b"[]]}"
    yield "command of 4 MiB", "/v1/jobs", encode(JOB | {"command": {"argv": ["x" * 2**22]}})
    yield "task body of 300 MiB", tasks_path, b" " * (300 * 2**20)
    yield "100,000,000 numbers", tasks_path, b'{"key": "a", "tasks": [' + b"0," * 10**8 + b"0]}"
    array_task = {"command": ["true"], "array": [[1, 10**12, 1]]}
    yield "array of 10^12 tasks", tasks_path, encode({"key": "a", "tasks": [array_task]})
    yield "10,000,000 entries", tasks_path, encode({"key": "a", "tasks": [{"command": ["true"]}] * 10**7})


def create_session(config_path: Path, token: str | None = None) -> aiohttp.ClientSession:
    config = load_client_config(config_path)
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=config.ca_file))
    return aiohttp.ClientSession(
        connector=connector, headers={"Authorization": f"Bearer {token or config.token}"}
    )


def read_peak_mib(pid: int) -> float:
    """Return the peak resident size since the previous call."""
    peak_mib = read_usage(pid).peak_mib
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return peak_mib


async def measure_refusals(config_path: Path, servers: dict[bool, tuple[str, int]]) -> bool:
    """`servers` has the URL and pid of the pilot for True, and of the scheduler for False."""
    statuses = []
    for description, path, body in list_oversized_requests():
        url, pid = servers["/tasks" in path]
        async with create_session(config_path) as session:
            read_peak_mib(pid)
            resident_mib, started_at_s = read_peak_mib(pid), time.perf_counter()
            async with session.post(url + path, data=io.BytesIO(body)) as response:
                message = (await response.json())["message"]
            elapsed_ms = 1000 * (time.perf_counter() - started_at_s)
        statuses.append(response.status)
        growth_mib = read_peak_mib(pid) - resident_mib
        print(f"{description}: {response.status}, {elapsed_ms:.0f} ms, +{growth_mib:.0f} MiB, {message[:50]}")
    return all(400 <= status < 500 for status in statuses)


def run_flood(config_path: Path, url: str, token: str) -> None:
    async def send_queries(session: aiohttp.ClientSession) -> None:
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with session.get(f"{url}/v1/nodes") as response:
                    await response.read()

    async def send_all() -> None:
        async with create_session(config_path, token) as session:
            await asyncio.gather(*(send_queries(session) for _ in range(FLOOD_CONNECTION_COUNT)))

    asyncio.run(send_all())


def measure_calls(client: Client, description: str, duration_s: float) -> None:
    times_s, end_at_s = [], time.perf_counter() + duration_s
    while (started_at_s := time.perf_counter()) < end_at_s:
        client.get_status()
        times_s.append(time.perf_counter() - started_at_s)
        time.sleep(0.005)
    p50, p99, maximum = (1000 * compute_percentile(times_s, fraction) for fraction in (0.5, 0.99, 1.0))
    print(f"{len(times_s)} calls {description}: p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {maximum:.1f} ms")


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--duration", type=float, default=8.0, help="seconds of calls beside the flood")
    options = parser.parse_args()
    with (
        start_temporary_cluster(20, 1, replicas=1) as (cluster, _),
        Client(cluster.client_config_path, timeout_s=120) as client,
    ):
        config_path = cluster.client_config_path
        url = load_client_config(config_path).endpoints[0]
        client.start_pilot("tomo", 1)
        client.get_task_summary("tomo")
        measure_calls(client, "alone", options.duration / 2)
        arguments = (config_path, url, client.create_token("nobody")[0])
        flood = multiprocessing.get_context("spawn").Process(target=run_flood, args=arguments, daemon=True)
        flood.start()
        time.sleep(FLOOD_WARM_UP_S)
        measure_calls(
            client, f"beside {FLOOD_CONNECTION_COUNT} connections of another user", options.duration
        )
        is_flooded = flood.is_alive()
        flood.kill()
        pids = {process.role: process.pid for process in cluster.list_processes()}
        servers = {False: (url, pids["scheduler"]), True: (client.get_pilot("tomo").endpoint, pids["pilot"])}
        return asyncio.run(measure_refusals(config_path, servers)) and is_flooded


if __name__ == "__main__":
    run_main(main)
