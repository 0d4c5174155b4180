"""What a replica knows beyond the ledger: the store's members, and the expiry of certificates."""

import asyncio
import time
from pathlib import Path

from nodelease.certificates import EXPIRY_WARNING_PERIOD, STORE_ROLE, read_expiry
from nodelease.config import SiteConfig
from nodelease.store.client import StoreClient

PROBE_INTERVAL_S = 5.0
PROBE_TIMEOUT_S = 3.0


class Health:
    def __init__(self, config: SiteConfig, name: str, store_client: StoreClient) -> None:
        self._store_client = store_client
        self.store_members_up: dict[str, bool] = {}  # Empty until the first probe.
        # The replica keeps the certificates that it has started with, whatever replaces their files.
        self.certificate_expiry_times = {
            f"{role}/{name}.pem": read_expiry(Path(config.tls_directory, role, f"{name}.pem")).timestamp()
            for role in ("scheduler", STORE_ROLE)
        }

    async def run(self) -> None:
        channels = self._store_client.channels
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            statuses = await asyncio.gather(*(channel.get_status(PROBE_TIMEOUT_S) for channel in channels))
            self.store_members_up = {
                channel.member.name: status is not None and bool(status.leader)
                for channel, status in zip(channels, statuses, strict=True)
            }

    def list_warnings(self) -> list[str]:
        warnings = [
            f"store member {name} is down or cut off; `nodelease store status` has the details"
            for name, is_up in self.store_members_up.items()
            if not is_up
        ]
        for name, expiry_time in self.certificate_expiry_times.items():
            if expiry_time < time.time() + EXPIRY_WARNING_PERIOD.total_seconds():
                date = time.strftime("%Y-%m-%d", time.gmtime(expiry_time))
                warnings.append(f"the certificate {name} expires on {date}; run `nodelease site rotate`")
        return warnings
