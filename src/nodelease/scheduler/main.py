"""The scheduler daemon."""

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
from nodelease.transport.endpoints import start_listener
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
        listener = await start_listener(settings.address, context, replica.peers.select_handler)
        stack.callback(listener.close)
        dashboard = DashboardRoutes(replica, client)
        stack.push_async_callback(dashboard.close)
        routes = SchedulerRoutes(replica).list_routes() + dashboard.list_routes()
        authenticator = Authenticator(config, client)
        runner = await start_api(routes, settings.http_address, config.tls_directory, identity, authenticator)
        stack.push_async_callback(runner.cleanup)
        await replica.run()
