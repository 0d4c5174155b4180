"""Every replica reads the revoked certificates from the store, and refuses them with its gateways."""

import asyncio
import contextlib
import hashlib

import msgspec

from nodelease.config import SiteConfig
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.revocations import (
    CERTIFICATE_REVOCATION_DIRECTORY_NAME,
    CERTIFICATE_REVOCATION_PREFIX,
    CertificateRevocation,
    compute_validity_limits,
    decode_revocations,
)
from nodelease.scheduler.service.revocations import RevocationWriter
from nodelease.store.client import StoreClient
from nodelease.transport.reloading import RELOADER

POLL_INTERVAL_S = 1.0
FIRST_RETRY_INTERVAL_S = 0.05  # The replica's first campaign waits for that read.


class CertificateRevocations:
    def __init__(self, config: SiteConfig, store_client: StoreClient) -> None:
        self._store_client = store_client
        self._writer = RevocationWriter(config, CERTIFICATE_REVOCATION_DIRECTORY_NAME, "certificate")
        self._values: dict[str, bytes] = {}  # By the end of the key. None is ever changed or deleted.
        self.is_loaded = asyncio.Event()

    async def run(self) -> None:
        async def get_values() -> dict[str, bytes]:
            return self._values

        async with asyncio.TaskGroup() as group:
            group.create_task(self._writer.run(get_values))
            while True:
                with contextlib.suppress(UnavailableError):
                    await self.list_revocations()
                    self.is_loaded.set()
                await asyncio.sleep(POLL_INTERVAL_S if self.is_loaded.is_set() else FIRST_RETRY_INTERVAL_S)

    async def list_revocations(self) -> list[CertificateRevocation]:
        """Read them from the store, and apply them. The oldest is the first."""
        stored = await self._store_client.get_prefix(CERTIFICATE_REVOCATION_PREFIX)
        self._values = self._values | {key.rpartition("/")[2]: value for key, value in stored.items()}
        revocations = decode_revocations(self._values.values())
        RELOADER.set_revoked_certificates(compute_validity_limits(revocations))
        return revocations

    async def add_revocation(self, revocation: CertificateRevocation) -> None:
        value = msgspec.json.encode(revocation)
        digest = hashlib.sha256(value).hexdigest()
        await self._store_client.put_if_absent(CERTIFICATE_REVOCATION_PREFIX + digest, value)
        await self.list_revocations()
        await self._writer.save_record(digest, value)
