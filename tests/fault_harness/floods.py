"""Load on the scheduler leader of a test's own cluster, from a separate process.

Usage: python -m tests.fault_harness.floods KIND STATE_DIRECTORY [NODE...]
"""

import asyncio
import contextlib
import itertools
import signal
import ssl
import subprocess
import sys
import tomllib
import uuid

import aiohttp

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import AgentHello, NodeDescription, NodeReport, SchedulerToAgent
from nodelease.transport.endpoints import split_address
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity, create_context
from tests.cluster.support import inject_fault

FLOOD_KINDS = ["heartbeats", "queries", "submissions", "unread_responses"]
CONNECTION_COUNT = 400
REPORT_BATCH_SIZE = 2000


@contextlib.contextmanager
def run_floods(cluster, kinds, nodes):
    """For "heartbeats", the agents of `nodes` are replaced by ones that report a fault without pause."""
    with contextlib.ExitStack() as stack:
        if "heartbeats" in kinds:
            agents = [process for process in cluster.list_processes() if process.name in nodes]
            stack.enter_context(inject_fault(cluster, agents, signal.SIGKILL))
        floods = []
        for kind in kinds:
            command = [sys.executable, "-m", __name__, kind, cluster.state_directory, *nodes]
            floods.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(floods[-1].kill)
        for flood in floods:
            assert flood.stdout.readline() == b"started\n"
        yield
        assert [flood.poll() for flood in floods] == [None] * len(floods), "a flood ended early"


async def send_reports(config, node):
    hello = AgentHello("flood", NodeDescription("127.0.0.1:1", slots=1))
    link = LeaderLink(hello, SchedulerToAgent, lambda _: None)
    context = create_context(config.tls_directory, Identity("agent", node), is_server=False)
    async with asyncio.TaskGroup() as group:
        group.create_task(link.run(config.scheduler, context))
        while True:
            for _ in range(REPORT_BATCH_SIZE):
                link.send(NodeReport(0, "faulty", read_clock_s(), detail="flood"))
            await asyncio.sleep(0.01)


async def send_requests(session, requests):
    for method, path, body in requests:
        with contextlib.suppress(aiohttp.ClientError):
            async with session.request(method, path, json=body, allow_redirects=False) as response:
                await response.read()
                assert response.status != 307, "the leader was deposed during the flood"
                assert response.status in (200, 429, 503), response


async def send_without_reading(address, context, token):
    _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
    writer.transport.pause_reading()
    writer.write(
        f"GET /v1/nodes HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode() * 1000
    )
    await asyncio.Event().wait()


async def run_flood(kind, state_directory, *nodes):
    cluster = LocalCluster(state_directory)
    config = load_site_config(cluster.site_config_path)
    settings = tomllib.loads(cluster.client_config_path.read_text())
    with Client(cluster.client_config_path) as client:
        status = client.get_status()
    [address] = [replica.http_address for replica in config.scheduler if replica.name == status.leader]
    context = ssl.create_default_context(cafile=settings["ca_file"])
    queries = itertools.cycle(
        [("GET", f"/v1/{path}", None) for path in ("nodes", "status", "pilots", "events")]
    )
    # Each job needs every node, so none starts.
    job = {"nodes": status.node_count, "walltime_s": 60, "priority": -1, "command": {"argv": ["true"]}}
    async with (
        aiohttp.ClientSession(
            f"https://{address}",
            connector=aiohttp.TCPConnector(limit=0, ssl=context),
            headers={"Authorization": f"Bearer {settings['token']}"},
        ) as session,
        asyncio.TaskGroup() as group,
    ):
        for node in nodes if kind == "heartbeats" else ():
            group.create_task(send_reports(config, node))
        for _ in range(CONNECTION_COUNT if kind in ("queries", "submissions") else 0):
            submissions = (("POST", "/v1/jobs", {**job, "id": uuid.uuid4().hex}) for _ in itertools.count())
            group.create_task(send_requests(session, queries if kind == "queries" else submissions))
        for _ in range(CONNECTION_COUNT // 10 if kind == "unread_responses" else 0):
            group.create_task(send_without_reading(address, context, settings["token"]))
        await asyncio.sleep(2)
        print("started", flush=True)


if __name__ == "__main__":
    asyncio.run(run_flood(*sys.argv[1:]))
