"""The entry point that a service host runs for each pilot incarnation."""

import argparse
import gc
import sys
from pathlib import Path

from nodelease.api.authentication import Authenticator
from nodelease.api.server import start_api
from nodelease.config import SiteConfig, load_site_config
from nodelease.daemon import run_daemon
from nodelease.pilot.service import PilotService
from nodelease.pilot.task_routes import TaskRoutes
from nodelease.pilot.task_service import TaskService
from nodelease.protocol.errors import NodeleaseError
from nodelease.store.client import StoreClient
from nodelease.transport.tls import Identity

# Above the objects of one block, which then die before any collection. See journal/queue-depth.md.
YOUNG_COLLECTION_THRESHOLD = 20_000


async def serve_pilot(config: SiteConfig, service_host: str, host: str, name: str, incarnation: int) -> None:
    identity = Identity("service", service_host)
    store_client = StoreClient(config, service_host)
    try:
        service = PilotService(config, identity, name, incarnation, store_client)
        url_host = f"[{host}]" if ":" in host else host
        runner = await start_api(
            TaskRoutes(service, TaskService(config, service, store_client)).list_routes(),
            f"{url_host}:0",
            config.tls_directory,
            identity,
            Authenticator(config, store_client),
        )
        try:
            await service.run(f"https://{url_host}:{runner.addresses[0][1]}")
        finally:
            await runner.cleanup()
    finally:
        await store_client.close()


def main() -> None:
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
        config = load_site_config(options.config)
        run_daemon(
            lambda: serve_pilot(config, options.service_host, options.host, options.name, options.incarnation)
        )
    except NodeleaseError as error:
        print(f"pilot {options.name}: {error}", file=sys.stderr)
        sys.exit(error.exit_code)


if __name__ == "__main__":
    main()
