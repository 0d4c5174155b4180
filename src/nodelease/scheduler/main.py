"""The scheduler daemon."""

import asyncio
import contextlib
import functools
from typing import cast

from aiohttp import web

from nodelease.api.authentication import Authenticator
from nodelease.api.server import create_api_context, create_runner
from nodelease.config import SchedulerReplica, SiteConfig
from nodelease.daemon import run_daemon
from nodelease.protocol.errors import InvalidInputError
from nodelease.scheduler.api.admission import LightCallAdmission
from nodelease.scheduler.api.dashboard_routes import DashboardRoutes
from nodelease.scheduler.api.health import Health
from nodelease.scheduler.api.leader_relay import LeaderRelay
from nodelease.scheduler.api.metrics import Metrics
from nodelease.scheduler.api.routes import SchedulerRoutes
from nodelease.scheduler.service.garbage_collection import run_collections
from nodelease.scheduler.service.liveness.process import supervise_heartbeat_process
from nodelease.scheduler.service.replica import Replica
from nodelease.scheduler.service.revocations import RevocationWriter
from nodelease.store.client import StoreClient
from nodelease.transport.connection import Connection
from nodelease.transport.paced_listener import (
    AGENT_PRIORITY,
    CLIENT_PRIORITY,
    accept_connections,
    create_listening_socket,
)
from nodelease.transport.tls import Identity, create_context


def run_scheduler(config: SiteConfig, name: str) -> None:
    replicas = {replica.name: replica for replica in config.scheduler}
    if name not in replicas:
        raise InvalidInputError(f"{name=} is not among the configured schedulers, {list(replicas)}")
    run_daemon(lambda: _serve_replica(config, replicas[name]))


async def _serve_replica(config: SiteConfig, settings: SchedulerReplica) -> None:
    identity = Identity("scheduler", settings.name)
    async with contextlib.AsyncExitStack() as stack:
        client = StoreClient(config, settings.name, polls_for_leader=True)
        stack.push_async_callback(client.close)
        replica = Replica(config, settings.name, client)
        context = create_context(config.tls_directory, identity, is_server=True)
        listening_socket = stack.enter_context(create_listening_socket(settings.address))
        revocations = RevocationWriter(config)
        authenticator = Authenticator(config, client, revocations.save_record)
        dashboard = DashboardRoutes(replica, authenticator)
        stack.push_async_callback(dashboard.close)
        health = Health(replica, authenticator)
        metrics = Metrics(replica, health)
        api = SchedulerRoutes(replica, health)
        routes = api.list_routes() + dashboard.list_routes() + metrics.list_routes()
        http_socket = stack.enter_context(create_listening_socket(settings.http_address))
        http_context = create_api_context(config.tls_directory, identity)
        relay = LeaderRelay(replica)
        stack.push_async_callback(relay.close)
        runner = await create_runner(
            routes, authenticator, middlewares=[LightCallAdmission().admit_call, relay.relay_call]
        )
        stack.push_async_callback(runner.cleanup)
        async with asyncio.TaskGroup() as group:
            create_connection = functools.partial(Connection, replica.select_handler)
            pool, http_server = replica.handshakes, cast(web.Server, runner.server)
            pass_socket = replica.gateways.pass_socket if config.gateway.process_count else None
            group.create_task(replica.gateways.run())
            group.create_task(supervise_heartbeat_process(config, settings.name))
            group.create_task(
                accept_connections(
                    listening_socket, context, create_connection, pool, AGENT_PRIORITY, pass_socket
                )
            )
            group.create_task(
                accept_connections(http_socket, http_context, http_server, pool, CLIENT_PRIORITY)
            )
            group.create_task(run_collections(lambda: replica.election.leader_name == replica.name))
            group.create_task(revocations.run(authenticator))
            group.create_task(health.run())
            group.create_task(metrics.run())
            await replica.run()
