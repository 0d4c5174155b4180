"""The entry point that a service host runs for each pilot incarnation."""

import argparse
import contextlib
import gc
import json
import os
import socket
import sys
from pathlib import Path

from nodelease.api.server import start_api
from nodelease.config import load_site_config
from nodelease.daemon import reserve_descriptors, run_daemon
from nodelease.directory_markers import expect_site_id
from nodelease.pilot.authentication import MonitoredAuthenticator
from nodelease.pilot.service import PilotService
from nodelease.pilot.task_routes import TaskRoutes
from nodelease.pilot.task_service import TaskService
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.service_host import SPARE_OPTION
from nodelease.store.client import StoreClient
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity

# Above the objects of one block, which then die before any collection. See journal/queue-depth.md.
YOUNG_COLLECTION_THRESHOLD = 20_000
MAX_PACKET_BYTES = 4096
RESERVED_DESCRIPTOR_COUNT = 16_384  # One for each node, at 8 bytes each. See journal/urgent-pilots.md.


async def serve_pilot(config_path: Path, service_host: str, host: str, name: str, incarnation: int) -> None:
    config = RELOADER.follow_parent() or load_site_config(config_path)
    with contextlib.suppress(OSError, ValueError):  # A broken file stops no pilot of a running host.
        expect_site_id(config, config_path)
    identity = Identity("service", service_host)
    store_client = StoreClient(config, service_host)
    try:
        service = PilotService(config, identity, name, incarnation, store_client)
        authenticator = MonitoredAuthenticator(config, store_client)
        service.core.can_authenticate = authenticator.is_available
        for component in (store_client, service, authenticator):
            RELOADER.subscribe(component.apply_config)
        url_host = f"[{host}]" if ":" in host else host
        runner = await start_api(
            TaskRoutes(service, TaskService(config, service, store_client)).list_routes(),
            f"{url_host}:0",
            config.tls_directory,
            identity,
            authenticator,
        )
        try:
            await service.run(f"https://{url_host}:{runner.addresses[0][1]}")
        finally:
            await runner.cleanup()
    finally:
        await store_client.close()


def _wait_for_arguments() -> list[str]:
    """Block as a spare process until the service host has a pilot to start."""
    with socket.socket(fileno=os.dup(0)) as channel:
        packet, descriptors, _, _ = socket.recv_fds(channel, MAX_PACKET_BYTES, 2)
    if not packet:
        sys.exit()
    for source, target in zip((*descriptors, descriptors[1]), (0, 1, 2), strict=True):
        os.dup2(source, target)
    for descriptor in descriptors:
        os.close(descriptor)
    return list(json.loads(packet))


def main() -> None:
    reserve_descriptors(RESERVED_DESCRIPTOR_COUNT)
    if sys.argv[-1] == SPARE_OPTION:
        sys.argv[-1:] = _wait_for_arguments()
    parser = argparse.ArgumentParser("python -m nodelease.pilot", description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the site configuration file")
    parser.add_argument("--service-host", required=True, help="the name in the service host's certificate")
    parser.add_argument("--host", required=True, help="the host name or IP address of the task API")
    parser.add_argument("--name", required=True, help="the pilot's name")
    parser.add_argument("--incarnation", type=int, required=True)
    options = parser.parse_args()
    gc.set_threshold(YOUNG_COLLECTION_THRESHOLD)
    gc.freeze()  # No full collection scans the imported modules.
    try:
        run_daemon(
            lambda: serve_pilot(
                options.config, options.service_host, options.host, options.name, options.incarnation
            )
        )
    except NodeleaseError as error:
        print(f"pilot {options.name}: {error}", file=sys.stderr)
        sys.exit(error.exit_code)


if __name__ == "__main__":
    main()
