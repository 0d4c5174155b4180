"""A process of model agents that reach replicas and pilots over shared links, and that logs its own lag."""

import asyncio
import contextlib
import gc
import random
from collections.abc import Sequence
from pathlib import Path

from model_agents import ModelAgent, RecordWriter, exit_on_exception, finish_tasks
from socketless_site.shared_links import LINK_GREETING, SharedLink

from nodelease.agent.fence import PilotCommand
from nodelease.config import SchedulerReplica, load_site_config
from nodelease.daemon import run_daemon
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import SchedulerToAgent
from nodelease.transport.endpoints import CONNECT_TIMEOUT_S, MAX_BACKOFF_S, connect_socket
from nodelease.transport.tls import Identity

AGENTS_PER_LINK = 250  # A replica gives each link to one gateway.
CONNECTIONS_PER_SECOND = 5000  # Of all processes to one replica: several times what handshakes would allow.
LAG_INTERVAL_S = 0.02
LAG_FILE_PATTERN = "lags.*"


async def connect_agents(agents: Sequence[ModelAgent], replica: SchedulerReplica, delay_s: float) -> None:
    """Keep one link open. Each attempt follows `delay_s`, which staggers the links."""
    loop, peer = asyncio.get_running_loop(), Identity("scheduler", replica.name)
    while True:
        await asyncio.sleep(delay_s)
        with (
            contextlib.suppress(OSError),
            await connect_socket(replica.address, CONNECT_TIMEOUT_S) as tcp_socket,
        ):
            await loop.sock_sendall(tcp_socket, LINK_GREETING)
            if await loop.sock_recv(tcp_socket, 1):
                link = SharedLink(SchedulerToAgent)
                await loop.create_connection(lambda link=link: link.connection, sock=tcp_socket.dup())
                for agent in agents:
                    link.open_channel(agent.name, peer, agent.scheduler_handler)
                await link.connection.closed.wait()
        await asyncio.sleep(random.uniform(0.0, MAX_BACKOFF_S))


async def log_lags(path: Path) -> None:
    """Append the time and the lateness of a periodic timer. A message would have waited as long."""
    with path.open("w", buffering=1) as lag_file:
        while True:
            due_at_s = read_clock_s() + LAG_INTERVAL_S
            await asyncio.sleep(LAG_INTERVAL_S)
            lag_file.write(f"{due_at_s:.3f} {max(read_clock_s() - due_at_s, 0.0):.4f}\n")


def read_lags(directory: Path) -> list[tuple[float, float]]:
    lines = (line for path in directory.glob(LAG_FILE_PATTERN) for line in path.read_text().split("\n")[:-1])
    return [(float(time_text), float(lag_text)) for time_text, lag_text in map(str.split, lines)]


def run_socketless_agents(
    site_config_path: Path, names: Sequence[str], slots: int, evidence_directory: Path, total_count: int
) -> None:
    """Serve the nodes `names`, of `total_count` in all processes, until SIGTERM."""
    config, writer = load_site_config(site_config_path), RecordWriter(evidence_directory)
    agents: dict[str, ModelAgent] = {}

    def create_pilot_link() -> asyncio.Protocol:
        pilot = Identity("service", "")
        return SharedLink(PilotCommand, lambda name: (pilot, agents[name].pilot_handler)).connection

    async def serve_agents() -> None:
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(exit_on_exception)
        server = await loop.create_server(create_pilot_link, "127.0.0.1", 0, backlog=4096)
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        agents.update((name, ModelAgent(config, name, address, slots, writer)) for name in names)
        models = list(agents.values())
        async with asyncio.TaskGroup() as group:
            group.create_task(finish_tasks(writer, models))
            group.create_task(log_lags(evidence_directory / LAG_FILE_PATTERN.replace("*", names[0])))
            for index in range(0, len(models), AGENTS_PER_LINK):
                delay_s = (index + random.uniform(0, AGENTS_PER_LINK)) / len(models)
                delay_s *= total_count / CONNECTIONS_PER_SECOND
                for replica in config.scheduler:
                    group.create_task(
                        connect_agents(models[index : index + AGENTS_PER_LINK], replica, delay_s)
                    )

    gc.disable()  # A collection would stop thousands of agents together.
    run_daemon(serve_agents)
