"""The scheduler daemon."""

import asyncio
import contextlib
import functools
from pathlib import Path

from nodelease.api.authentication import Authenticator
from nodelease.config import SchedulerReplica, SiteConfig
from nodelease.daemon import run_daemon
from nodelease.directory_markers import expect_site_id
from nodelease.protocol.errors import InvalidInputError
from nodelease.scheduler.api.dispatcher import Dispatcher
from nodelease.scheduler.api.frontend_pool import FrontendPool
from nodelease.scheduler.api.health import Health
from nodelease.scheduler.api.metrics import Metrics
from nodelease.scheduler.service.garbage_collection import run_collections
from nodelease.scheduler.service.liveness.process import supervise_heartbeat_process
from nodelease.scheduler.service.replica import Replica
from nodelease.scheduler.service.revocations import RevocationWriter
from nodelease.store.client import StoreClient
from nodelease.transport.connection import Connection
from nodelease.transport.paced_listener import (
    AGENT_PRIORITY,
    accept_connections,
    create_listening_socket,
)
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity, create_context


def run_scheduler(config: SiteConfig, name: str, config_path: Path) -> None:
    replicas = {replica.name: replica for replica in config.scheduler}
    if name not in replicas:
        raise InvalidInputError(f"{name=} is not among the configured schedulers, {list(replicas)}")
    expect_site_id(config, config_path)
    run_daemon(lambda: _serve_replica(config, replicas[name], config_path))


async def _serve_replica(config: SiteConfig, settings: SchedulerReplica, config_path: Path) -> None:
    identity = Identity("scheduler", settings.name)
    RELOADER.handle_hangups(config, config_path, identity)
    async with contextlib.AsyncExitStack() as stack:
        client = StoreClient(config, settings.name, polls_for_leader=True)
        stack.push_async_callback(client.close)
        replica = Replica(config, settings.name, client)
        context = create_context(config.tls_directory, identity, is_server=True)
        listening_socket = stack.enter_context(create_listening_socket(settings.address))
        revocations = RevocationWriter(config)
        authenticator = Authenticator(config, client)
        health = Health(replica, authenticator)
        for component in (client, replica, replica.leadership, replica.disks, authenticator, health):
            RELOADER.subscribe(component.apply_config)
        metrics = Metrics(replica, health)
        http_socket = stack.enter_context(create_listening_socket(settings.http_address))
        dispatcher = Dispatcher(replica, health, metrics, revocations)
        frontends = FrontendPool(replica, dispatcher, http_socket)
        async with asyncio.TaskGroup() as group:
            create_connection = functools.partial(Connection, replica.select_handler)
            pool = replica.handshakes
            group.create_task(replica.gateways.run(replica.count_nodes))
            group.create_task(supervise_heartbeat_process(config, settings.name))
            group.create_task(
                accept_connections(
                    listening_socket, context, create_connection, pool, AGENT_PRIORITY, replica.gateways
                )
            )
            group.create_task(frontends.run())
            group.create_task(run_collections(lambda: replica.election.leader_name == replica.name))
            group.create_task(revocations.run(authenticator.read_revoked_records))
            group.create_task(dispatcher.audit_importer.run())
            group.create_task(health.run())
            group.create_task(metrics.run())
            await replica.run()
