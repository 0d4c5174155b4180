"""The scheduler daemon."""

import asyncio
import contextlib

from nodelease.api.authentication import Authenticator
from nodelease.api.dashboard_routes import DashboardRoutes
from nodelease.api.scheduler_routes import SchedulerRoutes
from nodelease.api.server import start_api
from nodelease.config import SchedulerReplica, SiteConfig
from nodelease.daemon import run_daemon
from nodelease.protocol.errors import InvalidInputError
from nodelease.scheduler.replica import Replica
from nodelease.store.client import StoreClient
from nodelease.transport.paced_listener import accept_connections, create_listening_socket
from nodelease.transport.tls import Identity, create_context


def run_scheduler(config: SiteConfig, name: str) -> None:
    replicas = {replica.name: replica for replica in config.scheduler}
    if name not in replicas:
        raise InvalidInputError(f"{name=} is not among the configured schedulers, {list(replicas)}")
    run_daemon(lambda: _serve(config, replicas[name]))


async def _serve(config: SiteConfig, settings: SchedulerReplica) -> None:
    identity = Identity("scheduler", settings.name)
    async with contextlib.AsyncExitStack() as stack:
        client = StoreClient(config, settings.name)
        stack.push_async_callback(client.close)
        replica = Replica(config, settings.name, client)
        context = create_context(config.tls_directory, identity, is_server=True)
        listening_socket = stack.enter_context(create_listening_socket(settings.address))
        dashboard = DashboardRoutes(replica, client)
        stack.push_async_callback(dashboard.close)
        routes = SchedulerRoutes(replica).list_routes() + dashboard.list_routes()
        authenticator = Authenticator(config, client)
        runner = await start_api(routes, settings.http_address, config.tls_directory, identity, authenticator)
        stack.push_async_callback(runner.cleanup)
        async with asyncio.TaskGroup() as group:
            group.create_task(accept_connections(listening_socket, context, replica.peers.select_handler))
            await replica.run()
